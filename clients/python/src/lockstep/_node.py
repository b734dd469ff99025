"""Reaching nodes: TLS, the token, and finding the cluster from any of them."""

import asyncio
import copy
import os
import re
from collections.abc import AsyncIterable, AsyncIterator, Callable
from contextlib import asynccontextmanager, suppress
from operator import methodcaller
from pathlib import Path
from typing import TypeAlias, TypeVar

import grpc
from google.protobuf.message import Message

from . import _fork
from ._answer import failure, verdict
from ._names import resolve
from ._tap import tap
from .v1 import feed_pb2 as feed_pb
from .v1 import lockstep_pb2 as pb
from .v1 import watch_pb2 as watch_pb

MAX_MESSAGE_BYTES = 32 << 20
DESCRIBE_TIMEOUT_S = 5
# Nodes take longer than this to restart.
STATE_INTERVAL_S = 0.125
NODE_HEADER = "lockstep-node"
FORWARD_HEADER = "lockstep-forward"
WATCH = "/lockstep.v1.Watches/Watch"
CLOSED = "the connection was closed"
UNANSWERED = (grpc.StatusCode.DEADLINE_EXCEEDED, grpc.StatusCode.UNAVAILABLE)
OPTIONS = (
    ("grpc.max_receive_message_length", MAX_MESSAGE_BYTES),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 500),
    ("grpc.keepalive_time_ms", 10_000),
    # Or a new client would inherit an old one's wait before reconnecting.
    ("grpc.use_local_subchannel_pool", 1),
    # The variables for web proxies are not meant for a database, and the other clients ignore them.
    ("grpc.enable_http_proxy", 0),
)

Reply = TypeVar("Reply", bound=Message)
WatchCall: TypeAlias = "grpc.aio.StreamStreamCall[watch_pb.WatchRequests, watch_pb.WatchUpdates]"


class Access:
    """What a secure cluster asks of a client. The token is never sent without TLS."""

    def __init__(self, ca: str | Path | None, token: str | None) -> None:
        ca, token = ca or os.environ.get("LOCKSTEP_CA"), token or os.environ.get("LOCKSTEP_TOKEN")
        self._ca = Path(ca).absolute() if ca else None
        self._pem = self._ca.read_bytes() if self._ca else b""
        token = (token or "").removeprefix("\ufeff").strip()
        self.metadata = (("authorization", f"Bearer {token}"),) if token and ca else ()
        # The one address at which every node is called, if their own are out of reach.
        self.via: str | None = None

    def through(self, endpoint: str | None) -> "Access":
        way = copy.copy(self)
        way.via = endpoint
        return way

    def read_ca(self) -> bytes | None:
        """What the file holds now, or last held. None is for an open cluster."""
        if not self._ca:
            return None
        with suppress(OSError):
            self._pem = self._ca.read_bytes() or self._pem
        # PEM is ASCII. Other bytes are byte order marks, or the zeros of UTF-16.
        return re.sub(rb"[^\n -~]", b"", self._pem)


class Node:
    """A connection to one node. Its calls raise `grpc.aio.AioRpcError`."""

    def __init__(self, address: str, access: Access, addressee: str | None = None) -> None:
        via = access.via if addressee and not addressee.startswith("@") else None
        self.address, self._is_forwarded = bare(via or address), bool(via)
        self._access = access
        self._channel: grpc.aio.Channel | None = None
        # What the channel was made for: the places, and the CA.
        self._basis: tuple[set[str], bytes | None] | None = None
        self._has_answered = self.is_closed = False
        # Whom the calls are for. Any other node refuses them.
        named = [(NODE_HEADER, addressee)] if addressee else []
        named += [(FORWARD_HEADER, "1")] if via else []
        self._metadata = (*access.metadata, *named)
        _fork.open_nodes.add(self)

    async def _locate(self, timeout_s: float) -> None:
        """Resolves the name and reads the CA again, unless the last poll was answered."""
        has_answered, self._has_answered = self._has_answered, False
        if has_answered:
            return
        try:
            async with asyncio.timeout(timeout_s):
                places = await resolve(self.address)
        except (OSError, ValueError) as error:
            if self._channel:
                return  # The node may still be where it was.
            raise unavailable(str(error) or "the resolver gave no answer") from None
        ca = self._access.read_ca()
        if (set(places), ca) != self._basis and not self.is_closed:
            old, self._basis = self._channel, (set(places), ca)
            self._open("ipv6:" + ",".join(places), ca)
            if old:
                await old.close(None)

    def _open(self, target: str, ca: bytes | None) -> None:
        # The authority is also the name that the node's certificate must have.
        options = (*OPTIONS, ("grpc.default_authority", self.address))
        self._channel = channel = (
            grpc.aio.secure_channel(target, grpc.ssl_channel_credentials(ca), options)
            if ca is not None
            else grpc.aio.insecure_channel(target, options)
        )
        service = "/lockstep.v1.Lockstep"
        self._execute = channel.unary_unary(
            f"{service}/Execute", pb.Request.SerializeToString, pb.Answer.FromString
        )
        self._pipeline = channel.unary_stream(
            f"{service}/Pipeline", pb.Requests.SerializeToString, pb.Answers.FromString
        )

    @property
    def connected(self) -> bool:
        state = self._channel and self._channel.get_state(try_to_connect=True)
        return state == grpc.ChannelConnectivity.READY

    async def changes_within(self, timeout_s: float) -> bool:
        """Waits until the connection is made or lost."""
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                was_connected = self.connected
                while self.connected == was_connected:
                    await asyncio.sleep(STATE_INTERVAL_S)
                return True
        return False

    def _open_channel(self) -> grpc.aio.Channel:
        if not self._channel:
            raise grpc.aio.UsageError(CLOSED)
        return self._channel

    def _naming(self, attempt: bytes) -> tuple[tuple[str, str], ...]:
        return (*self._metadata, ("lockstep-attempt", attempt.hex())) if attempt else self._metadata

    async def execute(self, request: pb.Request, history: str) -> pb.Answer:
        self._open_channel()
        metadata = (*self._naming(request.attempt), ("lockstep-history", history))
        return await self._execute(request, metadata=metadata)

    def pipeline(self, requests: pb.Requests, history: str) -> AsyncIterable[pb.Answers]:
        self._open_channel()
        metadata = (*self._metadata, ("lockstep-history", history))
        return self._pipeline(requests, metadata=metadata)

    async def call(
        self,
        method: str,
        request: Message,
        reply: type[Reply],
        timeout_s: float,
        attempt: bytes = b"",
        history: str = "",
        witnesses: str = "",
        is_brief: bool = False,
    ) -> Reply:
        if not self._channel:
            await self._locate(timeout_s)
        call = self._open_channel().unary_unary(
            f"/lockstep.v1.{method}", type(request).SerializeToString, reply.FromString
        )
        marks = ("lockstep-history", history), ("lockstep-witnesses", witnesses)
        metadata = (*self._naming(attempt), *marks, *[("lockstep-brief", "1")] * is_brief)
        try:
            return await call(request, timeout=timeout_s, metadata=metadata)
        except BaseException as error:
            # The frames of its traceback hold the channel, for as long as anyone keeps the error.
            # So do those of a cancellation, which a `TimeoutError` keeps as its cause.
            raise error.with_traceback(None) from None
        finally:
            del call

    async def describe(self, timeout_s: float) -> pb.Cluster:
        return await self.call("Lockstep/Describe", pb.DescribeRequest(), pb.Cluster, timeout_s)

    async def status(self, timeout_s: float) -> pb.NodeStatus:
        """Only what is needed to choose among nodes."""
        await self._locate(timeout_s)
        request = pb.StatusRequest()
        try:
            status = await self.call(
                "Lockstep/GetStatus", request, pb.NodeStatus, timeout_s, is_brief=True
            )
        except grpc.aio.AioRpcError as error:
            # The node that forwards may be silent, cut off or of another cluster, so dial again.
            if self._is_forwarded and error.code() in UNANSWERED:
                self._basis = None
            raise error.with_traceback(None) from None
        self._has_answered = True
        return status

    async def read_feed(
        self, request: feed_pb.FeedRequest, timeout_s: float, history: str
    ) -> feed_pb.FeedPage:
        return await self.call(
            "Feed/ReadFeed", request, feed_pb.FeedPage, timeout_s, history=history
        )

    @asynccontextmanager
    async def watch(self, history: str, heard: Callable[[], None]) -> AsyncIterator[WatchCall]:
        """The one call of a new node, which ends with it. `heard` is called as bytes come."""
        serialize: Callable[[watch_pb.WatchRequests], bytes] = methodcaller("SerializeToString")
        try:
            async with tap(self.address, heard) as place:
                self._open(f"ipv4:{place}", self._access.read_ca())
                yield self._open_channel().stream_stream(
                    WATCH, serialize, watch_pb.WatchUpdates.FromString
                )(metadata=(*self._metadata, ("lockstep-history", history)))
        finally:
            await self.close()

    async def check_watching(self, history: str, timeout_s: float) -> None:
        """Raises what a call for watches is refused with. It sends no watch, and ends its side."""
        metadata = (*self._metadata, ("lockstep-history", history))
        start: grpc.aio.UnaryStreamMultiCallable[bytes, bytes]
        start = self._open_channel().unary_stream(WATCH)
        call = start(b"", timeout=timeout_s, metadata=metadata)
        try:
            await call.read()
        finally:
            call.cancel()

    async def close(self) -> None:
        self.is_closed = True
        # An error that the program keeps may keep this node, and a fork must find no channel.
        channel, self._channel = self._channel, None
        _fork.open_nodes.discard(self)
        if channel:
            _fork.note_closed(channel)
            del self._execute, self._pipeline
            await channel.close(None)


def bare(address: str) -> str:
    """TLS follows from the CA alone, and not from a scheme."""
    return address.strip().rpartition("://")[2].removesuffix("/")


def addressee_of(name: str, cluster: pb.Cluster) -> str:
    return f"{name}@{cluster.identity or cluster.id.encode().hex()}"


def unavailable(why: str) -> grpc.aio.AioRpcError:
    none = grpc.aio.Metadata()
    return grpc.aio.AioRpcError(grpc.StatusCode.UNAVAILABLE, none, none, why)


def trailer(error: grpc.aio.AioRpcError, name: str) -> str:
    return str((error.trailing_metadata() or grpc.aio.Metadata()).get(name) or "")


def is_cancelled() -> bool:
    """Closing a channel cancels its calls, which must not pass for this task's cancellation."""
    return bool((task := asyncio.current_task()) and task.cancelling())


def answer_for(error: grpc.aio.AioRpcError) -> pb.Answer:
    """Interprets a failed call. Only one that was turned away at the door had no effect."""
    message = error.details() or error.code().name
    if error.code() == grpc.StatusCode.UNAUTHENTICATED:
        return verdict(pb.STATUS_REFUSED, "unauthenticated", message, retryable=False)
    # Only a refusal at the door comes with this advice.
    wait_ms = trailer(error, "grpc-retry-pushback-ms")
    if error.code() == grpc.StatusCode.RESOURCE_EXHAUSTED and wait_ms.isdecimal():
        refusal = verdict(pb.STATUS_REFUSED, "overloaded", message)
        refusal.reason.retry_after_ms = int(wait_ms)
        return refusal
    return verdict(pb.STATUS_UNKNOWN, "disconnected", message)


async def describe(
    endpoints: str, access: Access, addressee: str | None = None
) -> tuple[pb.Cluster, str]:
    """Asks all the endpoints at once, and believes the first to answer. Also gives that one."""
    if "https://" in endpoints and access.read_ca() is None:
        message = "an https:// endpoint needs the cluster's CA: set LOCKSTEP_CA"
        raise failure(verdict(pb.STATUS_REFUSED, "invalid", message, retryable=False))

    async def ask(address: str) -> tuple[pb.Cluster, str] | pb.Answer:
        node = Node(address, access, addressee)
        try:
            return await node.describe(DESCRIBE_TIMEOUT_S), bare(address)
        except grpc.aio.AioRpcError as error:
            return answer_for(error)
        finally:
            await node.close()

    asked = [asyncio.create_task(ask(address)) for address in endpoints.split(",")]
    failures: dict[pb.Status, pb.Answer] = {}
    try:
        for next_reply in asyncio.as_completed(asked):
            if isinstance(reply := await next_reply, tuple):
                return reply
            failures[reply.status] = reply
    finally:
        for task in asked:
            task.cancel()
        await asyncio.wait(asked)
    if refusal := failures.get(pb.STATUS_REFUSED):
        raise failure(refusal)
    message = f"cannot reach a cluster at {endpoints}: {failures[pb.STATUS_UNKNOWN].reason.message}"
    raise failure(verdict(pb.STATUS_REFUSED, "unreachable", message))
