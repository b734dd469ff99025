"""A bound on the requests in flight. asyncio's semaphore scans its waiters at every release."""

import asyncio
from collections import OrderedDict


class Room:
    def __init__(self, places: int) -> None:
        self._free = places
        self._waiting: OrderedDict[asyncio.Future[bool], None] = OrderedDict()

    async def enter(self, timeout_s: float) -> bool:
        """Whether a place came free in time. If one did, call `leave` afterwards."""
        if self._free:
            self._free -= 1
            return True
        loop = asyncio.get_running_loop()
        admitted: asyncio.Future[bool] = loop.create_future()
        self._waiting[admitted] = None
        timer = loop.call_later(timeout_s, decide, admitted, False)
        try:
            return await admitted
        except asyncio.CancelledError:
            if not admitted.cancelled() and admitted.result():
                self.leave()
            raise
        finally:
            timer.cancel()
            self._waiting.pop(admitted, None)

    def leave(self) -> None:
        while self._waiting:
            if decide(self._waiting.popitem(last=False)[0], True):
                return
        self._free += 1


def decide(admitted: asyncio.Future[bool], has_place: bool) -> bool:
    if admitted.done():
        return False
    admitted.set_result(has_place)
    return True
