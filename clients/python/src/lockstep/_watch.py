"""Watches. All of a client's share one call to a sequencer, which follows the replicas.
The call has a connection of its own, on which any byte is a sign of life.

If that call fails, or a watch is not read, the watch is added again and so gets a fresh copy.
"""

import asyncio
import random
import weakref
from collections import deque
from collections.abc import AsyncIterator, MutableMapping
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import count, islice

import grpc

from ._answer import failure, refusal
from ._node import Node, WatchCall, is_cancelled
from ._routes import Route, Routes
from .v1 import lockstep_pb2 as pb
from .v1 import watch_pb2 as watch_pb

# A sequencer is left after so many silent beats. They do not pass while the event loop is stalled.
BEAT_S = 0.25
MAX_SILENT_BEATS = 8
RETRY_PAUSE_S = 0.1
MAX_UNREAD_BYTES = 256 << 10
MAX_PREFIX_BYTES = 1024
MESSAGE_REQUESTS = 1024
REFUSALS = {
    grpc.StatusCode.PERMISSION_DENIED: "forbidden",
    grpc.StatusCode.UNAUTHENTICATED: "unauthenticated",
    grpc.StatusCode.FAILED_PRECONDITION: "history_changed",
}


@dataclass(frozen=True)
class WatchUpdate:
    """Brings the rows under a watched prefix to the end of an epoch."""

    epoch: int
    fresh: bool
    """Whether `rows` are all the rows, so that those from before must be forgotten."""
    stale: bool
    """Whether contact has been lost. Such an update is empty, and the next is fresh."""
    rows: dict[bytes, bytes]
    deleted: list[bytes]

    def apply_to(self, rows: MutableMapping[bytes, bytes]) -> None:
        if self.fresh:
            rows.clear()
        rows.update(self.rows)
        for key in self.deleted:
            rows.pop(key, None)


@dataclass(eq=False)
class Inbox:
    prefix: bytes
    id: int = 0
    """0 unless the sequencer has the watch, or is about to."""
    is_live: bool = False
    unread: deque[tuple[WatchUpdate, int]] = field(default_factory=deque)
    """Each with the bytes that had come by then."""
    received_bytes: int = 0
    taken_bytes: int = 0
    end: pb.Reason | None = None
    changed: asyncio.Event = field(default_factory=asyncio.Event)

    def put(self, update: WatchUpdate, size_bytes: int) -> None:
        # One fresh copy is not counted, or the change behind a large one would cost another.
        if not update.fresh or any(it.fresh for it, _ in self.unread):
            self.received_bytes += size_bytes
        self.unread.append((update, self.received_bytes))
        self.is_live = not update.stale
        self.changed.set()

    def lose_contact(self) -> None:
        if self.is_live:
            self.put(WatchUpdate(0, fresh=False, stale=True, rows={}, deleted=[]), 0)


class Hub:
    def __init__(self, routes: Routes) -> None:
        self.routes, self._ids = routes, count(1)
        self._inboxes: dict[int, Inbox] = {}
        # A prefix to add, or a cancellation.
        self._unsent: dict[int, bytes | None] = {}
        self._has_unsent = asyncio.Event()
        self._is_running = False
        self._silent_beats = 0

    def add(self, inbox: Inbox) -> None:
        inbox.id = next(self._ids)
        self._inboxes[inbox.id], self._unsent[inbox.id] = inbox, inbox.prefix
        self._has_unsent.set()
        if not self._is_running:
            self._is_running = True
            self.routes.spawn(self._run()).add_done_callback(self._stop)

    def cancel(self, inbox: Inbox) -> None:
        if self._inboxes.pop(inbox.id, None) and self._unsent.pop(inbox.id, None) is None:
            self._unsent[inbox.id] = None
            self._has_unsent.set()
        inbox.id = 0

    def end(self, inbox: Inbox, why: pb.Reason) -> None:
        self.cancel(inbox)
        inbox.end = why
        inbox.changed.set()

    def _end_all(self, code: str, message: str) -> None:
        for inbox in list(self._inboxes.values()):
            self.end(inbox, pb.Reason(code=code, message=message))

    def _stop(self, task: asyncio.Task[None]) -> None:
        if task.cancelled() or task.exception():
            self._is_running = False
            self._end_all("closed", "the client has been closed")

    async def _run(self) -> None:
        failed = None
        while self._inboxes:
            if lost := self.routes.history_changed:
                self._end_all(lost.reason.code, lost.reason.message)
            elif route := self._pick(failed):
                failed, checked = route, self.routes.mark.text
                node = self.routes.dial(route.info)
                async with node.watch(checked, self._end_silence) as call:
                    await self._keep(node, call, checked)
            # Also without a call: a watch that had fallen behind is added again while it is live.
            for inbox in self._inboxes.values():
                inbox.lose_contact()
            await asyncio.sleep(RETRY_PAUSE_S)
        self._is_running = False

    def _pick(self, failed: Route | None) -> Route | None:
        def cost(route: Route) -> tuple[object, ...]:
            is_far = route.info.zone != self.routes.replicas.zone
            return (route.behind, route is failed, is_far, route.leader, random.random())

        return min((it for it in self.routes.sequencers() if it.is_usable), key=cost, default=None)

    def _end_silence(self) -> None:
        self._silent_beats = 0

    async def _keep(self, node: Node, call: WatchCall, checked: str) -> None:
        """Ends when the call fails, or has no watches left."""
        self._unsent = {id: inbox.prefix for id, inbox in self._inboxes.items()}
        self._silent_beats = 0
        sides = [
            asyncio.create_task(it) for it in (self._send(call), self._receive(node, call, checked))
        ]
        try:
            while self._inboxes and self._silent_beats < MAX_SILENT_BEATS and not sides[1].done():
                self._silent_beats += 1
                await asyncio.wait(sides[1:], timeout=BEAT_S)
        finally:
            call.cancel()
            for side in sides:
                side.cancel()
            await asyncio.gather(*sides, return_exceptions=True)

    async def _send(self, call: WatchCall) -> None:
        while True:
            self._has_unsent.clear()
            message = watch_pb.WatchRequests()
            for id in list(islice(self._unsent, MESSAGE_REQUESTS)):
                if (prefix := self._unsent.pop(id)) is None:
                    message.requests.add(id=id, cancel=True)
                else:
                    message.requests.add(id=id, prefix=prefix)
            await (call.write(message) if message.requests else self._has_unsent.wait())

    async def _hear_all(self, node: Node, call: WatchCall, checked: str) -> None:
        try:
            async for message in call:
                if not self.routes.mark.hear(message.history, checked):
                    return
                for update in message.updates:
                    self._hear(update)
        except grpc.aio.AioRpcError as error:
            if error.code() != grpc.StatusCode.CANCELLED:
                raise
            # HAProxy resets a refused call whose requests are open, and grpcio drops the reason.
            await node.check_watching(checked, BEAT_S * MAX_SILENT_BEATS)

    async def _receive(self, node: Node, call: WatchCall, checked: str) -> None:
        try:
            await self._hear_all(node, call, checked)
        except grpc.aio.AioRpcError as error:
            # In a cluster that has watches, one node may still run the last release.
            is_unknown = error.code() == grpc.StatusCode.UNIMPLEMENTED
            if is_unknown and not self.routes.replicas.takes_bounds:
                self._end_all("invalid", "upgrade the cluster to watch")
            elif code := REFUSALS.get(error.code()):
                self._end_all(code, error.details() or code)
        except asyncio.CancelledError:
            if is_cancelled():
                raise

    def _hear(self, it: watch_pb.WatchUpdate) -> None:
        self.routes.mark.seen = max(self.routes.mark.seen, it.epoch)
        for inbox in filter(None, map(self._inboxes.get, it.ids)):
            if it.HasField("ended"):
                self.end(inbox, it.ended)
            elif it.stale:
                inbox.lose_contact()
            elif inbox.received_bytes - inbox.taken_bytes >= MAX_UNREAD_BYTES:
                self.cancel(inbox)
            else:
                rows = {row.key: row.value for row in it.rows}
                update = WatchUpdate(it.epoch, it.fresh, it.stale, rows, list(it.deleted))
                inbox.put(update, it.ByteSize())


class Watch(AsyncIterator[WatchUpdate]):
    """It begins with the first wait for an update, and lasts until it is closed or dropped."""

    def __init__(self, hub: Hub, prefix: bytes) -> None:
        self._hub, self._inbox = hub, Inbox(prefix)
        weakref.finalize(self, cancel_soon, hub, self._inbox).atexit = False
        if len(prefix) > MAX_PREFIX_BYTES:
            message = f"a prefix can have at most {MAX_PREFIX_BYTES} bytes"
            self._inbox.end = pb.Reason(code="invalid", message=message)

    async def __anext__(self) -> WatchUpdate:
        return self.take(await self.peek())

    async def aclose(self) -> None:
        self._inbox.unread.clear()
        self._hub.end(self._inbox, pb.Reason())

    def take(self, update: WatchUpdate) -> WatchUpdate:
        _, self._inbox.taken_bytes = self._inbox.unread.popleft()
        return update

    async def peek(self) -> WatchUpdate:
        """The next update, which comes again until it is taken."""
        inbox, routes = self._inbox, self._hub.routes
        routes.check_owner()
        while not inbox.unread:
            if inbox.end is not None and not inbox.end.code:
                raise StopAsyncIteration
            if inbox.end is not None:
                raise failure(pb.Answer(status=pb.STATUS_REFUSED, reason=inbox.end))
            if not routes.open:
                raise refusal("closed", "the client has been closed")
            if not inbox.id:
                self._hub.add(inbox)
            inbox.changed.clear()
            await inbox.changed.wait()
        return inbox.unread[0][0]


def cancel_soon(hub: Hub, inbox: Inbox) -> None:
    with suppress(RuntimeError):  # The loop has closed.
        hub.routes.loop.call_soon_threadsafe(hub.cancel, inbox)
