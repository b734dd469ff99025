"""The way to the nodes: at their own addresses, or through an endpoint, such as a load balancer, a
tunnel or a published port.

Through an endpoint each call still names its node, and whichever node gets it passes it on. That
costs a hop, so a client begins direct if it can. It keeps a way only while a sequencer serves by
it. Otherwise it takes any other way by which a sequencer answers that does not by this one.
"""

import asyncio
import random
from collections.abc import Callable, Coroutine, Sequence

import grpc

from ._node import Access, Node, addressee_of
from .v1 import lockstep_pb2 as pb

PROBE_TIMEOUT_S = 3
# How long the present way is given, before another is tried and again once that has worked.
HEAD_START_S = 0.5
PROBED_NODES = 3


def is_listed(address: str, cluster: pb.Cluster) -> bool:
    return any(it.address == address for it in cluster.nodes)


async def first_way(direct: Access, endpoint: str, cluster: pb.Cluster) -> Access:
    """How to reach the nodes of the cluster that `endpoint` has described."""
    if is_listed(endpoint, cluster):
        return direct
    forwarded, nodes = direct.through(endpoint), [it for it in cluster.nodes if it.HasField("lane")]
    if await any_of_a_few(nodes, lambda it: reaches(direct, cluster, it, HEAD_START_S)):
        return direct
    return forwarded if await beats(forwarded, direct, cluster, nodes) else direct


async def beats(
    other: Access, present: Access, cluster: pb.Cluster, nodes: Sequence[pb.Node]
) -> bool:
    """Whether one of the nodes answers by the other way, and even then not by the present one."""

    async def needs_other(info: pb.Node) -> bool:
        has_answered = await reaches(other, cluster, info, PROBE_TIMEOUT_S)
        return has_answered and not await reaches(present, cluster, info, HEAD_START_S)

    return await any_of_a_few(nodes, needs_other)


async def reaches(way: Access, cluster: pb.Cluster, info: pb.Node, timeout_s: float) -> bool:
    node = Node(info.address, way, addressee_of(info.name, cluster))
    try:
        await node.describe(timeout_s)
    except grpc.aio.AioRpcError:
        return False
    finally:
        await node.close()
    return True


async def any_of_a_few(
    nodes: Sequence[pb.Node], holds: Callable[[pb.Node], Coroutine[None, None, bool]]
) -> bool:
    """Puts the question to a few random nodes at once."""
    few = random.sample(nodes, min(len(nodes), PROBED_NODES))
    asked = [asyncio.create_task(holds(it)) for it in few]
    try:
        for answer in asyncio.as_completed(asked):
            if await answer:
                return True
        return False
    finally:
        for task in asked:
            task.cancel()
        await asyncio.gather(*asked, return_exceptions=True)
