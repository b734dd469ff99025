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


class Pages(AsyncIterator[FeedPage]):
    """Stays where it was if a wait for a page is given up, or fails."""

    def __init__(self, routes: Routes, cursor: str, wanted: feed_pb.FeedFilter) -> None:
        self._routes = routes
        self._request = feed_pb.FeedRequest(cursor=cursor, filter=wanted)
        self._route: Route | None = None
        self._failed: Route | None = None
        self._took_s = 0.0

    async def __anext__(self) -> FeedPage:
        request = self._request
        page = await self.peek()
        if request is not self._request:
            raise RuntimeError("only one task at a time may read a feed")
        return self.take(page)

    def take(self, page: FeedPage) -> FeedPage:
        self._request = feed_pb.FeedRequest(cursor=page.cursor, filter=self._request.filter)
        return page

    async def peek(self) -> FeedPage:
        """The next page, which comes again until it is taken."""
        routes = self._routes
        routes.check_owner()
        while routes.open:
            # It is forgotten meanwhile, so that a caller who gives up leaves a hung sequencer too.
            route, self._route = self._route, None
            if route := route if route and route.is_usable else routes.pick(None, (), self._failed):
                self._failed = route
                if page := await self._read(route):
                    self._route, self._failed = route, None
                    return page
            elif routes.history_changed:
                raise failure(routes.history_changed)
            await asyncio.sleep(RETRY_PAUSE_S)
        raise refusal("closed", "the client has been closed")

    async def _read(self, route: Route) -> FeedPage | None:
        # A slow link must also carry the rest of a page that was given up.
        timeout_s = min(max(4 * self._took_s, PAGE_TIMEOUT_S), MAX_PAGE_TIMEOUT_S)
        asked, checked = monotonic(), self._routes.mark.text
        try:
            page = await route.node.read_feed(self._request, timeout_s, checked)
        except grpc.aio.AioRpcError as error:
            if error.code() == grpc.StatusCode.DEADLINE_EXCEEDED:
                self._took_s = timeout_s
            if code := REFUSALS.get(error.code()):
                raise refusal(code, error.details() or "") from None
            return None
        except (asyncio.CancelledError, grpc.aio.UsageError):
            if is_cancelled():
                raise
            return None
        self._routes.mark.hear(page.history, checked)
        if page.transactions:
            self._routes.mark.see(page.transactions[-1].position)
        self._took_s = monotonic() - asked
        return FeedPage([transaction(it) for it in page.transactions], page.cursor)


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
