"""Taking reads of bounded age straight to the replicas.

A read goes to its partition's replica in the client's zone, and if that one is behind or silent, to
the next. Such a replica rests for a while, so that only a few reads wait for it. Whatever no
replica answers goes to a sequencer, as do reads of several partitions and those whose replica is
still being dialled.
"""

import asyncio
import os
import random
from collections.abc import Callable, Coroutine
from time import monotonic

import grpc

from ._identity import STATUS_TIMEOUT_S
from ._ids import Moment
from ._mark import Mark
from ._node import Access, Node, addressee_of
from ._outbox import Outbox
from ._placement import only_partition
from .v1 import lockstep_pb2 as pb

ZONES = 3
REST_S = 2.0
# A replica may keep a read this long while it answers others.
REPLICA_TIMEOUT_S = 0.1
# With these the replica itself is at fault.
AILMENTS = {"replica_behind", "not_serving", "disconnected"}

Spawn = Callable[[Coroutine[None, None, None]], object]


def choose_zone(zone: int | None) -> int:
    """Draws one if none is given, so that clients spread over the replicas."""
    text = os.environ.get("LOCKSTEP_ZONE", "").strip() if zone is None else str(zone)
    if text not in ("", *map(str, range(ZONES))):
        raise ValueError(f"`{text}` is no zone: give 0, 1 or 2")
    return int(text) if text else random.randrange(ZONES)


class Replica:
    def __init__(self, node: Node, mark: Mark) -> None:
        self.node, self._mark = node, mark
        self._outbox = Outbox(node, mark, self._hear)
        self.is_ready = self.is_dialling = False
        self.rests_until = self._heard_at = 0.0

    def _hear(self, answer: pb.Answer, _: Moment) -> None:
        self._heard_at = monotonic()
        self._mark.see(answer.position)

    def rest(self) -> None:
        self.rests_until = monotonic() + REST_S

    async def dial(self) -> None:
        try:
            await self.node.status(STATUS_TIMEOUT_S)
            self.is_ready = self._outbox.may_batch = True
        except (grpc.aio.AioRpcError, grpc.aio.UsageError):
            self.rest()
        finally:
            self.is_dialling = False

    async def ask(self, request: pb.Request, quiet_after_s: float) -> pb.Answer | None:
        """None if the replica has gone quiet."""
        copy, due = self._outbox.send(request), monotonic() + quiet_after_s
        try:
            while not copy.done() and (wait_s := due - monotonic()) > 0:
                await asyncio.wait([copy], timeout=wait_s)
                # After a stall of this process, answers may be waiting unread: the silence is ours.
                is_stalled = monotonic() - due > quiet_after_s / 2
                due = (monotonic() if is_stalled else self._heard_at) + quiet_after_s
            return copy.result() if copy.done() else None
        finally:
            copy.cancel()


class Replicas:
    def __init__(self, access: Access, mark: Mark, zone: int, spawn: Spawn) -> None:
        self._access, self._mark, self.zone, self._spawn = access, mark, zone, spawn
        self._cluster = pb.Cluster()
        # By partition and zone.
        self._listed: dict[tuple[int, int], pb.Node] = {}
        self._dialled: dict[tuple[int, int], Replica] = {}

    def follow(self, cluster: pb.Cluster) -> None:
        """Keeps the connections to the replicas that are still where they were."""
        former, is_same = self._listed, cluster.identity == self._cluster.identity
        self._cluster = cluster
        self._listed = {(it.partition, it.zone): it for it in cluster.nodes if is_replica(it)}
        for place in list(self._dialled):
            if not is_same or self._listed.get(place) != former[place]:
                self._spawn(self._dialled.pop(place).node.close())

    def take(self, way: Access) -> None:
        """Has each replica dialled by this way when it is next needed."""
        self._access = way
        while self._dialled:
            self._spawn(self._dialled.popitem()[1].node.close())

    @property
    def takes_bounds(self) -> bool:
        """Whether the cluster is past the last release, and so has watches too."""
        return self._cluster.bounded_reads

    async def close(self) -> None:
        self._listed, dialled, self._dialled = {}, self._dialled.values(), {}
        await asyncio.gather(*(replica.node.close() for replica in dialled))

    async def read(
        self, request: pb.Request, deadline: float, quiet_after_s: float
    ) -> pb.Answer | None:
        """Completes the bounds of a read. Gives None if a sequencer is to answer."""
        if not self.takes_bounds:
            # A cluster of the last release gives a strict answer, which keeps every bound.
            request.read.ClearField("max_age_ms")
            return None
        request.read.min_epoch = self._mark.seen
        partition = only_partition(request.read, self._cluster)
        for step in range(ZONES):
            if partition is None or (left_s := deadline - monotonic()) <= 0:
                break
            if not (replica := self._find((partition, (self.zone + step) % ZONES))):
                continue
            if not replica.is_ready:
                break
            copy = pb.Request(timeout_ms=max(1, int(1000 * min(left_s, REPLICA_TIMEOUT_S))))
            copy.MergeFrom(request)
            answer = await replica.ask(copy, min(quiet_after_s, left_s))
            if answer is None or answer.reason.code in AILMENTS:
                replica.is_ready = False
                replica.rest()
            elif answer.status == pb.STATUS_COMMITTED:
                return answer
            elif answer.reason.code != "overloaded":
                break  # Its siblings would say the same.
        return None

    def _find(self, place: tuple[int, int]) -> Replica | None:
        """Begins to dial the replica if it is not ready. Gives None for one that rests."""
        if not (info := self._listed.get(place)):
            return None
        if not (replica := self._dialled.get(place)):
            node = Node(info.address, self._access, addressee_of(info.name, self._cluster))
            replica = self._dialled[place] = Replica(node, self._mark)
        if monotonic() < replica.rests_until:
            return None
        if not replica.is_ready and not replica.is_dialling:
            replica.is_dialling = True
            self._spawn(replica.dial())
        return replica


def is_replica(node: pb.Node) -> bool:
    return node.HasField("partition")
