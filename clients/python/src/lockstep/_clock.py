"""Asking for the log's time, after a write's call has begun and before its first copy.

A first copy that has an old date and gets no answer leaves its call unknown for good. No clock here
can tell that a date is old, since a paused machine's clocks may all stand still. So a write waits
for an inquiry that is younger than itself. All that wait share one.

An inquiry asks the sequencer that answered the last. If that is slow, it asks the others in turn.
"""

import asyncio
from collections.abc import Coroutine
from time import monotonic

import grpc

from ._node import answer_for
from ._routes import STATUS_TIMEOUT_S, Route, Routes
from .v1 import lockstep_pb2 as pb

# After this long without the time, another sequencer is asked too.
PATIENCE_S = 0.03
CONNECT_POLL_S = 0.005

# The time, or the refusal of a token that most sequencers deny, or nothing.
Word = int | pb.Answer | None


class Clock:
    def __init__(self, routes: Routes) -> None:
        self._routes = routes
        self._tasks: set[asyncio.Task[None]] = set()
        self._turn = asyncio.Lock()
        # The inquiry that has not begun, if any call waits for one.
        self._next: asyncio.Future[Word] | None = None
        self._favourite: Route | None = None

    async def ask(self, deadline: float) -> Word:
        """Gives only a time that was asked for after this call."""
        while self._routes.open and monotonic() < deadline:
            if not (inquiry := self._next):
                inquiry = self._next = asyncio.Future()
                self._start(self._inquire(inquiry))
            await asyncio.wait([inquiry], timeout=deadline - monotonic())
            if inquiry.done() and inquiry.result() is not None:
                return inquiry.result()
        return None

    async def close(self) -> None:
        """Call it once the routes are closed, which ends every question."""
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def _start(self, work: Coroutine[None, None, None]) -> None:
        self._tasks.add(task := asyncio.create_task(work))
        task.add_done_callback(self._tasks.discard)

    async def _inquire(self, inquiry: asyncio.Future[Word]) -> None:
        async with self._turn:
            self._next, end = None, monotonic() + STATUS_TIMEOUT_S
            while not inquiry.done() and self._routes.open and monotonic() < end:
                if route := self._pick():
                    route.asked_time, route.owes_time = monotonic(), True
                    self._start(self._question(route, inquiry))
                await asyncio.wait([inquiry], timeout=PATIENCE_S if route else CONNECT_POLL_S)
            if not inquiry.done():
                inquiry.set_result(None)

    def _pick(self) -> Route | None:
        ranked = sorted(
            self._routes.all, key=lambda it: (it.behind, it is not self._favourite, it.asked_time)
        )
        return next((it for it in ranked if not it.owes_time and it.node.connected), None)

    async def _question(self, route: Route, inquiry: asyncio.Future[Word]) -> None:
        word: Word = None
        try:
            status = await route.node.status(STATUS_TIMEOUT_S, time_only=True)
            word = status.log_time_ms if status.serving else None
        except grpc.aio.AioRpcError as error:
            route.denies_token = error.code() == grpc.StatusCode.UNAUTHENTICATED
            denials = sum(it.denies_token for it in self._routes.all)
            if route.denies_token and 2 * denials > len(self._routes.all):
                word = answer_for(error)
        except grpc.aio.UsageError:
            pass  # The channel has been closed.
        finally:
            route.owes_time = False
        if word is None and self._favourite is route:
            self._favourite = None
        elif word is not None and not inquiry.done():
            self._favourite = route
            inquiry.set_result(word)
