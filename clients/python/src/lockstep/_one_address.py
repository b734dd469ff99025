"""Reaching every node through the endpoint: a load balancer, a tunnel or a published port.

Each call still names its node, and whichever node gets it passes it on. That costs a hop, so a
client does so only if, as it connects, a few sequencers answer that way and not directly.
"""

import asyncio
import copy

import grpc

from ._node import Access, Node, addressee_of
from .v1 import lockstep_pb2 as pb

PROBE_TIMEOUT_S = 3
# How long the nodes' own addresses are tried alone, and again once the endpoint has worked.
HEAD_START_S = 0.5


async def choose_way(direct: Access, endpoint: str, cluster: pb.Cluster) -> Access:
    """How to reach the nodes of the cluster that `endpoint` has described."""
    if any(it.address == endpoint for it in cluster.nodes):
        return direct
    forwarded = copy.copy(direct)
    forwarded.via = endpoint
    probe = asyncio.create_task(any_answers(direct, cluster, PROBE_TIMEOUT_S + 2 * HEAD_START_S))

    async def is_direct() -> bool:
        await asyncio.wait([probe], timeout=HEAD_START_S)
        return probe.done() and probe.result()

    try:
        if await is_direct() or not await any_answers(forwarded, cluster, PROBE_TIMEOUT_S):
            return direct
        return direct if await is_direct() else forwarded
    finally:
        probe.cancel()
        await asyncio.wait([probe])


async def any_answers(access: Access, cluster: pb.Cluster, timeout_s: float) -> bool:
    """Asks a sequencer in each zone, and of different lanes if there are several."""

    async def ask(info: pb.Node) -> bool:
        node = Node(info.address, access, addressee_of(info.name, cluster))
        try:
            await node.describe(timeout_s)
        except grpc.aio.AioRpcError:
            return False
        finally:
            await node.close()
        return True

    sequencers = [it for it in cluster.nodes if it.HasField("lane")]
    asked = [asyncio.create_task(ask(it)) for it in (sequencers * 3)[:9:4]]
    try:
        for has_answered in asyncio.as_completed(asked):
            if await has_answered:
                return True
        return False
    finally:
        for task in asked:
            task.cancel()
        await asyncio.gather(*asked, return_exceptions=True)
