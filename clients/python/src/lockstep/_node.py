"""Reaching nodes: TLS, the token, and finding the cluster from any of them."""

import asyncio
import os
from pathlib import Path

import grpc

from ._answer import failure, verdict
from .v1 import lockstep_pb2 as pb

MAX_MESSAGE_BYTES = 32 << 20
DESCRIBE_TIMEOUT_S = 5
OPTIONS = (
    ("grpc.max_receive_message_length", MAX_MESSAGE_BYTES),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 1000),
    ("grpc.keepalive_time_ms", 10_000),
    # Or a new client would inherit an old one's wait before reconnecting.
    ("grpc.use_local_subchannel_pool", 1),
)


class Access:
    """What a secure cluster asks of a client. The token is never sent without TLS."""

    def __init__(self, ca: str | Path | None, token: str | None) -> None:
        ca, token = ca or os.environ.get("LOCKSTEP_CA"), token or os.environ.get("LOCKSTEP_TOKEN")
        self.tls = grpc.ssl_channel_credentials(Path(ca).read_bytes()) if ca else None
        self.metadata = (("authorization", f"Bearer {token.strip()}"),) if token and ca else ()


class Node:
    """A connection to one node. Its calls raise `grpc.aio.AioRpcError`."""

    def __init__(self, address: str, access: Access) -> None:
        self._metadata = access.metadata
        self._channel = channel = (
            grpc.aio.secure_channel(address, access.tls, OPTIONS)
            if access.tls
            else grpc.aio.insecure_channel(address, OPTIONS)
        )
        service = "/lockstep.v1.Lockstep"
        self._execute = channel.unary_unary(
            f"{service}/Execute", pb.Request.SerializeToString, pb.Answer.FromString
        )
        self._describe = channel.unary_unary(
            f"{service}/Describe", pb.DescribeRequest.SerializeToString, pb.Cluster.FromString
        )
        self._status = channel.unary_unary(
            f"{service}/GetStatus", pb.StatusRequest.SerializeToString, pb.NodeStatus.FromString
        )

    @property
    def connected(self) -> bool:
        return self._channel.get_state(try_to_connect=True) == grpc.ChannelConnectivity.READY

    async def execute(self, request: pb.Request) -> pb.Answer:
        return await self._execute(request, metadata=self._metadata)

    async def describe(self, timeout_s: float) -> pb.Cluster:
        request = pb.DescribeRequest()
        return await self._describe(request, timeout=timeout_s, metadata=self._metadata)

    async def status(self, timeout_s: float) -> pb.NodeStatus:
        request = pb.StatusRequest()
        return await self._status(request, timeout=timeout_s, metadata=self._metadata)

    async def close(self) -> None:
        await self._channel.close(None)


def answer_for(error: grpc.aio.AioRpcError) -> pb.Answer:
    """Interprets a failed call. Only one that was turned away at the door had no effect."""
    message = error.details() or error.code().name
    if error.code() == grpc.StatusCode.UNAUTHENTICATED:
        return verdict(pb.STATUS_REFUSED, "unauthenticated", message, retryable=False)
    return verdict(pb.STATUS_UNKNOWN, "disconnected", message)


async def describe(endpoints: str, access: Access) -> pb.Cluster:
    """Asks all the endpoints at once, and believes the first to answer."""

    async def ask(address: str) -> pb.Cluster | pb.Answer:
        node = Node(address.strip(), access)
        try:
            return await node.describe(DESCRIBE_TIMEOUT_S)
        except grpc.aio.AioRpcError as error:
            return answer_for(error)
        finally:
            await node.close()

    asked = [asyncio.create_task(ask(address)) for address in endpoints.split(",")]
    failures: dict[pb.Status, pb.Answer] = {}
    try:
        for next_reply in asyncio.as_completed(asked):
            if isinstance(reply := await next_reply, pb.Cluster):
                return reply
            failures[reply.status] = reply
    finally:
        for task in asked:
            task.cancel()
    if refusal := failures.get(pb.STATUS_REFUSED):
        raise failure(refusal)
    message = f"cannot reach a cluster at {endpoints}: {failures[pb.STATUS_UNKNOWN].reason.message}"
    raise failure(verdict(pb.STATUS_REFUSED, "unreachable", message))
