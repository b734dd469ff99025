"""Which sequencer gets a request.

A new request goes to the leader of its home lane, where its result will turn up. Any other
sequencer gives the same answer a little later, so if that leader is not fit, the request goes to
the lane leader that owes the fewest answers. Leaders are known from statuses, and sooner from the
answers of a sequencer that has handed over.

A sequencer that owes answers and has sent nothing at all for a while is quiet, and is a last resort
until it speaks again.
"""

import asyncio
import random
from collections.abc import Collection, Coroutine
from contextlib import suppress
from dataclasses import dataclass
from time import monotonic

import grpc

from . import _fork
from ._answer import Error, is_expired, is_outcome, verdict
from ._identity import (
    STATUS_TIMEOUT_S,
    SUCCEEDED,
    Met,
    Stranger,
    are_successors,
    is_restored,
    own_status,
)
from ._ids import Moment, RecentTime, fresh_id, now
from ._mark import Mark, branch_of
from ._node import Access, Node, addressee_of, describe, unavailable
from ._one_address import beats, is_listed
from ._outbox import Outbox
from ._placement import first_key, home_lane, home_partition
from ._replicas import Replicas
from ._throttle import CallClass, Throttles
from ._witnesses import Witnesses
from .v1 import lockstep_pb2 as pb

# A sequencer is quiet after twice the usual wait, within these bounds.
QUIET_MIN_S = 0.02
QUIET_MAX_S = 1.0
# More would only lengthen the turns of the event loop. The rest wait, at no cost, for room.
MAX_IN_FLIGHT = 512
STATUS_INTERVAL_S = 0.5
# An idle client asks less often. crates/client/src/pace.rs has the reasons.
TROUBLED_INTERVAL_S = 2.0
IDLE_INTERVAL_S = 4.0
IDLE_WINDOW_DIVISOR = 16
SEEK_INTERVAL_S = 0.5
# Every partition may be down, and those that are up may own no slots.
MAX_AVOIDED = 8
MAX_DRAWS = 100


@dataclass(eq=False)
class Route:
    info: pb.Node
    node: Node
    outbox: Outbox
    met: Met | Stranger = Met.NOBODY
    is_known: bool = False
    """Whether it has said who it is over the present connection. Only then is it used."""
    leader: bool = False
    behind: bool = False
    quiet: bool = False
    silent_since: float = 0
    """When it last answered, or began to owe."""

    @property
    def is_usable(self) -> bool:
        """A call that fails leaves doubt, so none is made without a connection."""
        return self.is_known and self.node.connected

    def cost(self, home: int | None, last: "Route | None") -> tuple[object, ...]:
        """Whatever ailed the last route tried may ail its lane, or its zone."""
        shared = last and (self.info.lane == last.info.lane, self.info.zone == last.info.zone)
        elsewhere = not last and self.info.lane != home
        return (self.quiet, self.behind, shared, not self.leader, elsewhere, self.outbox.owed)


class Routes:
    def __init__(self, cluster: pb.Cluster, access: Access, endpoints: str, zone: int) -> None:
        self._cluster, self._has_met_own = cluster, False
        self.access, self.loop = access, asyncio.get_running_loop()
        self._partitions, self._lanes = cluster.partitions, cluster.lanes
        self._owners, self._shape_version = list(cluster.slot_owners), cluster.shape_version
        self._all: dict[str, Route] = {}
        self._watchers: set[asyncio.Task[None]] = set()
        # How many replacements of machines have been followed.
        self._replacements = 0
        # A moving average of the time from sending a copy to its outcome.
        self._usual_wait_s = 0.0
        self._used_at = 0.0
        # The branch on which a sequencer has last served at its own address.
        self._direct_branch = ""
        self._witnesses = Witnesses()
        self.mark = Mark(cluster.history)
        self.replicas = Replicas(access, self.mark, zone, self.spawn)
        # Once the mark's history is known to be lost, the answer to every further request.
        self.history_changed: pb.Answer | None = None
        self.room = asyncio.Semaphore(MAX_IN_FLIGHT)
        self.time = RecentTime(cluster.request_ttl_s)
        self.throttles = Throttles()
        self.open = True
        self._follow(cluster)
        self.spawn(self._seek(endpoints))

    def check_owner(self) -> None:
        _fork.check()
        if asyncio.get_running_loop() is not self.loop:
            raise RuntimeError(
                "this client belongs to another event loop: connect once in each asyncio.run(), "
                "and once in each thread"
            )

    def _follow(self, cluster: pb.Cluster) -> None:
        """Connects to each sequencer that is new or has moved, and drops those that are retired."""
        if is_restored(self._cluster, cluster.founding):
            self._cluster, self._shape_version, self._all = cluster, -1, {}
        # Only a node of 0.2.0 answers a call that is for another cluster.
        is_foreign = not cluster.identity and cluster.id != self._cluster.id
        if is_foreign or cluster.shape_version < self._shape_version:
            return
        self.replicas.follow(cluster)
        self._replacements = sum(info.replacements for info in cluster.nodes)
        if cluster.shape_version > self._shape_version:
            self._partitions, self._owners = cluster.partitions, list(cluster.slot_owners)
            self._lanes, self._shape_version = cluster.lanes, cluster.shape_version
            names = {info.name for info in cluster.nodes}
            self._all = {name: route for name, route in self._all.items() if name in names}
        # Ties go to the first, so clients that are mostly idle would all choose the same lane.
        for info in random.sample(list(cluster.nodes), len(cluster.nodes)):
            old = self._all.get(info.name)
            if info.HasField("lane") and (not old or old.info.replacements < info.replacements):
                self._connect(info)

    def dial(self, info: pb.Node) -> Node:
        """A new connection to the node, by the present way."""
        return Node(info.address, self.access, addressee_of(info.name, self._cluster))

    def _connect(self, info: pb.Node) -> None:
        """Replaces a sequencer's route."""

        def hear(answer: pb.Answer, sent: Moment) -> None:
            self._hear(route, answer, sent)

        node = self.dial(info)
        self._all[info.name] = route = Route(info, node, Outbox(node, self.mark, hear))
        self.spawn(self._watch(route))

    def spawn(self, work: Coroutine[None, None, None]) -> asyncio.Task[None]:
        """The task is cancelled when the client closes."""
        self._watchers.add(watcher := asyncio.create_task(work))
        watcher.add_done_callback(self._watchers.discard)
        return watcher

    async def _seek(self, endpoints: str) -> None:
        """Asks the endpoints for the sequencers, and tries every other way, while none serves."""
        direct = self.access.through(None)

        async def ask(endpoint: str) -> None:
            with suppress(Error):
                cluster, via = await describe(endpoint, direct, addressee_of("", self._cluster))
                self._follow(cluster)
                # It may lead to a copy of the cluster, whose nodes would be all the witnesses.
                is_own = self._direct_branch in ("", branch_of(cluster.history))
                if is_own and not is_listed(via, cluster):
                    await self._try(direct.through(via))

        while True:
            await asyncio.sleep(SEEK_INTERVAL_S)
            # No round waits for the one before it, which a silent address may hold up.
            if self._is_lost():
                for work in self._try(direct), *map(ask, endpoints.split(",")):
                    self.spawn(work)

    def _is_lost(self) -> bool:
        return self.open and not any(it.is_usable and not it.behind for it in self._all.values())

    async def _try(self, other: Access) -> None:
        present, unheard = self.access, [it.info for it in self.sequencers() if it.met != Met.OWN]
        is_better = other.via != present.via and await beats(other, present, self._cluster, unheard)
        if is_better and self.access is present and self._is_lost():
            # By this way, strangers may answer sooner than the cluster does.
            self.access, self._has_met_own = other, False
            self.replicas.take(other)
            for route in self.sequencers():
                self._connect(route.info)

    async def _watch(self, route: Route) -> None:
        try:
            while self._all.get(route.info.name) is route:
                await self._poll(route)
                route.outbox.may_batch = not route.behind
                route.is_known &= route.node.connected
                await self._rest(route)
        finally:
            await route.node.close()

    async def _rest(self, route: Route) -> None:
        began = monotonic()
        while not await route.node.changes_within(STATUS_INTERVAL_S):
            is_troubled = any(it.behind for it in self._all.values())
            idle_s = TROUBLED_INTERVAL_S if is_troubled else IDLE_INTERVAL_S
            idle_s = min(idle_s, self._cluster.request_ttl_s / IDLE_WINDOW_DIVISOR)
            if route.behind or self._used_at >= began or monotonic() - began >= idle_s:
                return
        route.is_known = False

    async def _poll(self, route: Route) -> None:
        try:
            asked = now()
            status = await self._status(route)
            await self.check_witnesses(route, status)
            route.leader, route.behind = status.lane_leader, not status.serving
            route.quiet, route.is_known = False, True
            route.outbox.take_ticket(status.ticket)
            if status.serving:
                self.time.hear(status.log_time_ms, asked)
            if status.serving and not self.access.via:
                self._direct_branch = branch_of(status.mark)
            is_resized = status.shape_version > self._shape_version
            is_new = is_resized or is_restored(self._cluster, status.founding)
            if is_new or status.replacements > self._replacements:
                self._follow(await route.node.describe(STATUS_TIMEOUT_S))
        except grpc.aio.AioRpcError as error:
            route.leader, route.behind = False, True
            # A node that refuses the token is to tell the requests so.
            route.is_known |= error.code() == grpc.StatusCode.UNAUTHENTICATED
            route.is_known &= error.code() != grpc.StatusCode.UNAVAILABLE

    async def _status(self, route: Route) -> pb.NodeStatus:
        """That of the route's own sequencer."""
        node, name = route.node, route.info.name
        try:
            is_confirmed = route.is_known and route.met is Met.OWN
            status = await own_status(node, name, self._cluster.id, is_confirmed)
        except grpc.aio.AioRpcError:
            self._meet(route, Met.NOBODY)
            raise
        self._meet(route, status if isinstance(status, Stranger) else Met.OWN)
        if not isinstance(status, Stranger):
            return status
        raise unavailable("a node of another cluster answers at its address")

    async def check_witnesses(self, route: Route, status: pb.NodeStatus) -> None:
        await self._witnesses.check(route.node, route.info.name, status, self._all)

    def _meet(self, route: Route, met: Met | Stranger) -> None:
        route.met = met
        self._has_met_own |= met is Met.OWN
        if self._has_met_own and are_successors([it.met for it in self._all.values()]):
            self.history_changed = verdict(
                pb.STATUS_REFUSED, "history_changed", SUCCEEDED, retryable=False
            )

    @property
    def quiet_after_s(self) -> float:
        return min(max(2 * self._usual_wait_s, QUIET_MIN_S), QUIET_MAX_S)

    def sequencers(self) -> list[Route]:
        return list(self._all.values())

    def home_lane(self, request: pb.Request) -> int | None:
        return home_lane(request, self._partitions, self._lanes, self._owners)

    def class_of(self, request: pb.Request) -> CallClass:
        return request.call.procedure, home_partition(request, self._partitions, self._owners)

    def _home(self, request: pb.Request) -> int | None:
        return home_partition(request, self._partitions, self._owners)

    def avoid(self, request: pb.Request, answer: pb.Answer, avoided: list[int]) -> bool:
        """Whether another id may succeed, because chance put this one on the refusing partition."""
        is_refused = answer.status == pb.STATUS_REFUSED and answer.reason.HasField("partition")
        if not is_refused or first_key(request) or answer.reason.partition != self._home(request):
            return False
        avoided.append(answer.reason.partition)
        return len(avoided) < min(MAX_AVOIDED, self._partitions)

    def draw_id(self, request: pb.Request, avoided: Collection[int]) -> None:
        for _ in range(MAX_DRAWS):
            request.id = fresh_id(first_key(request), self.time.get())
            if not avoided or self._home(request) not in avoided:
                return

    def pick(self, home: int | None, out: Collection[Route], last: Route | None) -> Route | None:
        """The route for the next copy. While others are out, only one that may rescue it."""
        self._used_at = monotonic()
        for route in out:
            route.quiet |= monotonic() - route.silent_since >= self.quiet_after_s
        if not all(route.quiet or route.behind for route in out):
            return None
        ranked = sorted(self._all.values(), key=lambda route: route.cost(home, last))
        best = next((route for route in ranked if route not in out and route.is_usable), None)
        return None if out and best and (best.quiet or best.behind) else best

    def send(self, route: Route, copy: pb.Request) -> asyncio.Future[pb.Answer]:
        if not route.outbox.owed:
            route.silent_since = monotonic()
        return route.outbox.send(copy)

    def _hear(self, route: Route, answer: pb.Answer, sent: Moment) -> None:
        route.silent_since, route.quiet = monotonic(), False
        self.mark.see(answer.position)
        if answer.reason.code == "history_changed":
            self.history_changed = answer
        # Only a sequencer that has just had the request ordered is sure to know the present time.
        if answer.HasField("position") or is_expired(answer):
            self.time.hear(answer.log_time_ms, sent)
        route.behind |= answer.reason.code == "draining"
        if answer.HasField("leader_zone"):
            for other in self._all.values():
                if other.info.lane == route.info.lane:
                    other.leader = other.info.zone == answer.leader_zone
        if is_outcome(answer):
            # One straggler must not make the client slow to notice the next.
            wait_s = min(monotonic() - sent.monotonic, 2 * self.quiet_after_s)
            self._usual_wait_s += (wait_s - self._usual_wait_s) / 16

    async def close(self) -> None:
        self.check_owner()
        # Nothing may keep a closed node, or a later fork would find its channel.
        self.open, routes, self._all = False, self._all.values(), {}
        for watcher in self._watchers:
            watcher.cancel()
        closing = (route.node.close() for route in routes)
        await asyncio.gather(
            *self._watchers, *closing, self.replicas.close(), return_exceptions=True
        )
