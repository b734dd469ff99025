"""The client for programs that do not use asyncio.

It runs the asyncio client in a thread of its own, which also follows the cluster between calls.
"""

import asyncio
import os
import weakref
from collections.abc import Callable, Coroutine, Iterator
from contextlib import suppress
from functools import update_wrapper
from pathlib import Path
from queue import SimpleQueue
from threading import Lock, Thread, current_thread
from typing import Any, Concatenate, ParamSpec, Protocol, Self, TypeVar

from . import _fork
from ._answer import refusal
from ._client import Client, connect
from ._operation import Data

Arguments = ParamSpec("Arguments")
Result = TypeVar("Result")


class Worker:
    """A thread that runs an event loop.

    Callers take no lock, since a signal's handler may use the client in the middle of a call.
    """

    def __init__(self) -> None:
        self._loop, self._pid, self._is_open = asyncio.new_event_loop(), os.getpid(), True
        self._waiting: set[SimpleQueue[Any]] = set()
        self._thread = Thread(target=self._work, name="lockstep", daemon=True)
        self._thread.start()

    def _work(self) -> None:
        self._loop.run_forever()
        # Other threads are waiting for these calls, which end now that the client is closed.
        while calls := asyncio.all_tasks(self._loop):
            self._loop.run_until_complete(asyncio.wait(calls))
        self._loop.run_until_complete(self._loop.shutdown_asyncgens())
        self._loop.close()
        for ended in self._waiting.copy():
            ended.put(None)

    def _post(self, callback: Callable[[], object]) -> None:
        with suppress(RuntimeError):  # The loop has closed.
            self._loop.call_soon_threadsafe(callback)

    def run(self, call: Callable[[], Coroutine[Any, Any, Result]]) -> Result:
        async def make() -> Result:
            return await call()

        def start() -> None:
            started.append(self._loop.create_task(make()))
            started[0].add_done_callback(end)

        def end(task: asyncio.Task[Result]) -> None:
            # Freeing a task runs a callback, in which the exception of a signal would be lost.
            started.clear()
            error = asyncio.CancelledError() if task.cancelled() else task.exception()
            ended.put(error or (task.result(),))

        _fork.check()
        started: list[asyncio.Task[Result]] = []
        ended: SimpleQueue[tuple[Result] | BaseException | None] = SimpleQueue()
        outcome = None
        try:
            self._waiting.add(ended)
            if self._is_open:
                self._post(start)
                outcome = ended.get()
        finally:
            self._waiting.discard(ended)
            if outcome is None:  # After Ctrl-C, no further copy is sent.
                self._post(lambda: [it.cancel() for it in started])
        if isinstance(outcome, tuple):
            return outcome[0]
        raise outcome or refusal("closed", "the client has been closed")

    def stop(self, client: Client | None) -> None:
        async def finish() -> None:
            if client:
                await client.close()
            self._loop.stop()

        if os.getpid() != self._pid:
            return
        self._is_open = False
        asyncio.run_coroutine_threadsafe(finish(), self._loop)
        if current_thread() is not self._thread:
            self._thread.join()


def waited_for(
    method: Callable[Concatenate[Client, Arguments], Coroutine[Any, Any, Result]],
) -> Callable[Concatenate["BlockingClient", Arguments], Result]:
    def call(self: "BlockingClient", /, *args: Arguments.args, **named: Arguments.kwargs) -> Result:
        return self._worker.run(lambda: method(self._client, *args, **named))

    update_wrapper(call, method)
    return call


class Peekable(Protocol[Result]):
    async def peek(self) -> Result: ...
    def take(self, peeked: Result, /) -> Result: ...


def iterated(
    method: Callable[Concatenate[Client, Arguments], Peekable[Result]],
) -> Callable[Concatenate["BlockingClient", Arguments], Iterator[Result]]:
    def call(
        self: "BlockingClient", /, *args: Arguments.args, **named: Arguments.kwargs
    ) -> Iterator[Result]:
        def step() -> Result:
            # It moves on in the caller's thread, so a wait that a signal ends loses nothing.
            with turn:
                return source.take(self._worker.run(source.peek))

        source, turn = method(self._client, *args, **named), Lock()
        return iter(step, None)

    update_wrapper(call, method)
    return call


def connect_blocking(
    endpoints: str,
    *,
    ca: str | Path | None = None,
    token: str | None = None,
    zone: int | None = None,
) -> "BlockingClient":
    """Like `connect`, for a program that does not use asyncio."""
    _fork.check()
    worker = Worker()
    try:
        client = worker.run(lambda: connect(endpoints, ca=ca, token=token, zone=zone))
        return BlockingClient(worker, client)
    except BaseException:
        worker.stop(None)
        raise


class BlockingClient:
    """Has the methods of `Client`, and waits for each. Many threads may use it at once."""

    def __init__(self, worker: Worker, client: Client) -> None:
        """Use `connect_blocking`."""
        self._worker, self._client = worker, client
        self._close = weakref.finalize(self, worker.stop, client)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Closes the connections. Requests that are still in flight end as unknown."""
        self._close()

    def new_id(self, key: Data) -> bytes:
        """As `Client.new_id`."""
        return self._client.new_id(key)

    execute = waited_for(Client.execute)
    save = waited_for(Client.save)
    get = waited_for(Client.get)
    delete_prefix = waited_for(Client.delete_prefix)
    look_up = waited_for(Client.look_up)
    watch = iterated(Client.watch)
    feed = iterated(Client.feed)
    modules = waited_for(Client.modules)
    deploy = waited_for(Client.deploy)
    roll_back = waited_for(Client.roll_back)
    disable = waited_for(Client.disable)
    enable = waited_for(Client.enable)
    describe = waited_for(Client.describe)
    status = waited_for(Client.status)
    state_hash = waited_for(Client.state_hash)
    tokens = waited_for(Client.tokens)
    create_token = waited_for(Client.create_token)
    revoke_token = waited_for(Client.revoke_token)
    set_token_weight = waited_for(Client.set_token_weight)
