"""Which sequencer gets a request."""

import asyncio
import json
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import grpc
import pytest

import lockstep
from lockstep._placement import home_lane
from lockstep.v1 import lockstep_pb2 as pb

VECTORS = json.loads((Path(__file__).parents[2] / "placement.json").read_bytes())


@pytest.mark.parametrize("vector", VECTORS, ids=lambda vector: vector["name"])
def test_requests_are_placed_as_the_shared_vectors_say(vector: dict[str, Any]) -> None:
    fields = dict(vector["request"])
    op, id = fields.pop("op"), fields.pop("id", "").encode()
    lists: dict[str, Any] = {name: [key.encode() for key in keys] for name, keys in fields.items()}
    if op == "update":
        lists = {name: [{"key": key} for key in keys] for name, keys in lists.items()}
    operation: dict[str, Any] = {op: lists}
    request = pb.Request(id=id, **operation)
    assert home_lane(request, vector["partitions"], vector["lanes"]) == vector["lane"]


@dataclass
class Sequencer:
    """Commits with its own name as the result.

    Its status always says that lane L is led from zone L, so only answers can tell of a handover.
    """

    cluster: pb.Cluster
    info: pb.Node
    leader_zone: int | None = None
    refuses: bool = False

    async def execute(self, request: bytes, context: Any) -> bytes:
        name = self.info.name.encode()
        answer = pb.Answer(status=pb.STATUS_COMMITTED, result=name, leader_zone=self.leader_zone)
        if self.refuses:
            reason = pb.Reason(code="no_leader", retryable=True)
            answer = pb.Answer(status=pb.STATUS_REFUSED, reason=reason)
        return answer.SerializeToString()

    async def describe(self, request: bytes, context: Any) -> bytes:
        return self.cluster.SerializeToString()

    async def status(self, request: bytes, context: Any) -> bytes:
        leads = self.info.lane == self.info.zone
        return pb.NodeStatus(serving=True, lane_leader=leads).SerializeToString()

    async def serve(self) -> grpc.aio.Server:
        calls = {"Execute": self.execute, "Describe": self.describe, "GetStatus": self.status}
        handlers: dict[str, grpc.RpcMethodHandler[bytes, bytes]] = {
            name: grpc.unary_unary_rpc_method_handler(call) for name, call in calls.items()
        }
        server = grpc.aio.server(
            handlers=[grpc.method_handlers_generic_handler("lockstep.v1.Lockstep", handlers)]
        )
        self.info.address = f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}"
        await server.start()
        return server


@asynccontextmanager
async def two_lanes() -> AsyncIterator[tuple[lockstep.Client, dict[str, Sequencer]]]:
    """Lane 0 feeds {ann}, and lane 1 feeds {bob}."""
    nodes = [pb.Node(name=f"seq-{i // 3}-{i % 3}", lane=i // 3, zone=i % 3) for i in range(6)]
    cluster = pb.Cluster(partitions=2, lanes=2, nodes=nodes)
    sequencers = {info.name: Sequencer(cluster, info) for info in cluster.nodes}
    servers = [await sequencer.serve() for sequencer in sequencers.values()]
    try:
        async with await lockstep.connect(cluster.nodes[0].address) as client:
            yield client, sequencers
    finally:
        for server in servers:
            await server.stop(None)


async def answered_by(client: lockstep.Client, key: str) -> str:
    return (await client.execute(lockstep.Call("shop.pay", writes=[key]))).result.decode()


async def until_routed_to(client: lockstep.Client, for_ann: str, for_bob: str) -> None:
    """Waits for a long run of requests that all reach these sequencers.

    A run can end honestly: a client hedges around a sequencer that a busy machine has stalled.
    """
    run = 0
    for _ in range(5000):
        names = [await answered_by(client, key) for key in ("{ann}", "{bob}")]
        if (run := run + 1 if names == [for_ann, for_bob] else 0) == 30:
            return
    pytest.fail(f"requests do not go to {for_ann} and {for_bob}")


def test_requests_go_to_the_leader_of_their_home_lane_and_follow_a_handover() -> None:
    async def story() -> None:
        async with two_lanes() as (client, sequencers):
            await until_routed_to(client, "seq-0-0", "seq-1-1")
            sequencers["seq-0-0"].leader_zone = 2
            await until_routed_to(client, "seq-0-2", "seq-1-1")

    asyncio.run(story())


def test_another_lane_takes_what_the_home_lane_cannot() -> None:
    async def story() -> None:
        async with two_lanes() as (client, sequencers):
            for sequencer in sequencers.values():
                sequencer.refuses = sequencer.info.lane == 0
            assert (await answered_by(client, "{ann}")).startswith("seq-1-")

    asyncio.run(story())
