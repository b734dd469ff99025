"""Reading the change feed."""

import asyncio
from collections.abc import AsyncIterator
from dataclasses import dataclass
from time import monotonic

import grpc

from ._answer import Position, failure, position, refusal
from ._node import is_cancelled
from ._routes import Route, Routes
from .v1 import feed_pb2 as feed_pb

# A sequencer itself waits for a second if there is nothing new, and longer for a silent partition.
PAGE_TIMEOUT_S = 8.0
MAX_PAGE_TIMEOUT_S = 600.0
RETRY_PAUSE_S = 0.05
REFUSALS = {
    grpc.StatusCode.OUT_OF_RANGE: "changes_gone",
    grpc.StatusCode.FAILED_PRECONDITION: "history_changed",
    grpc.StatusCode.INVALID_ARGUMENT: "invalid",
    grpc.StatusCode.PERMISSION_DENIED: "forbidden",
    grpc.StatusCode.UNAUTHENTICATED: "unauthenticated",
}


@dataclass(frozen=True)
class FeedWrite:
    """A value is None where the key does not exist. A deposit has only its amount."""

    key: bytes
    before: bytes | None
    after: bytes | None
    deposit: int | None


@dataclass(frozen=True)
class FeedTransaction:
    """A committed transaction."""

    position: Position
    id: bytes | None
    time_ms: int
    procedure: str
    """MODULE.PROCEDURE. This and the next three are empty for an update."""
    module_version: int
    args: list[bytes]
    result: bytes
    writes: list[FeedWrite]
    timer: bool
    """Whether a timer made the call."""


@dataclass(frozen=True)
class FeedPage:
    transactions: list[FeedTransaction]
    cursor: str
    """Where the next page begins. Store it with what you made of this one."""


async def pages(routes: Routes, request: feed_pb.FeedRequest) -> AsyncIterator[FeedPage]:
    route: Route | None = None
    failed: Route | None = None
    took_s = 0.0
    routes.check_owner()
    while routes.open:
        if route := route if route and route.is_usable else routes.pick(None, (), failed):
            # A slow link must also carry the rest of a page that was given up.
            timeout_s = min(max(4 * took_s, PAGE_TIMEOUT_S), MAX_PAGE_TIMEOUT_S)
            asked, checked = monotonic(), routes.mark.text
            try:
                page = await route.node.read_feed(request, timeout_s, checked)
            except grpc.aio.AioRpcError as error:
                if error.code() == grpc.StatusCode.DEADLINE_EXCEEDED:
                    took_s = timeout_s
                if code := REFUSALS.get(error.code()):
                    raise refusal(code, error.details() or "") from None
            except (asyncio.CancelledError, grpc.aio.UsageError):
                if is_cancelled():
                    raise
            else:
                routes.mark.hear(page.history, checked)
                request.cursor, took_s = page.cursor, monotonic() - asked
                yield FeedPage([transaction(it) for it in page.transactions], page.cursor)
                continue
        elif routes.history_changed:
            raise failure(routes.history_changed)
        route, failed = None, route
        await asyncio.sleep(RETRY_PAUSE_S)
    raise refusal("closed", "the client has been closed")


def transaction(it: feed_pb.FeedTransaction) -> FeedTransaction:
    return FeedTransaction(
        position(it.position),
        it.id or None,
        it.time_ms,
        it.procedure,
        it.module_version,
        list(it.args),
        it.result,
        [write(row) for row in it.writes],
        it.timer,
    )


def write(it: feed_pb.FeedWrite) -> FeedWrite:
    return FeedWrite(
        it.key,
        it.before if it.HasField("before") else None,
        it.after if it.HasField("after") else None,
        int(it.deposit) if it.HasField("deposit") else None,
    )
