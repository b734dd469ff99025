"""Noticing a fork that grpcio cannot survive.

While a channel exists, grpcio has threads, and a forked child has none of them. Any use of grpcio
there hangs or crashes, even with new channels. So the client raises an error instead.
"""

import gc
import os
import time
from contextlib import suppress
from pathlib import Path
from weakref import WeakSet

GRPC_THREADS = (b"event_engine", b"lifeguard", b"grpc")
# The threads never end if the program has channels of its own.
MAX_SHUTDOWN_S = 5.0
SHUTDOWN_POLL_S = 0.001

open_nodes: WeakSet[object] = WeakSet()
_closed_channels: WeakSet[object] = WeakSet()
# Those that existed at the fork. They are kept, since freeing one would call grpcio too.
_inherited: list[object] = []
_may_have_threads = False


def check() -> None:
    if _inherited:
        raise RuntimeError(
            "this process was forked while a Lockstep client was open, which grpcio cannot "
            "survive: fork before connecting or after closing, or start workers with "
            "multiprocessing.get_context('spawn')"
        )


def note_closed(channel: object) -> None:
    global _may_have_threads
    _may_have_threads = True
    _closed_channels.add(channel)


def _has_grpc_threads() -> bool:
    for thread in Path("/proc/self/task").glob("*"):
        with suppress(OSError):
            if (thread / "comm").read_bytes().startswith(GRPC_THREADS):
                return True
    return False


def _free_closed() -> None:
    """grpcio stops its threads once its last channel has been freed, and does not wait for that.

    A child that is forked meanwhile waits for ever for the shutdown to end.
    """
    global _may_have_threads
    if open_nodes:
        return
    if _may_have_threads:
        gc.collect()
    if _may_have_threads and not _closed_channels:
        _may_have_threads, deadline = False, time.monotonic() + MAX_SHUTDOWN_S
        while _has_grpc_threads() and time.monotonic() < deadline:
            time.sleep(SHUTDOWN_POLL_S)


# grpcio's own handlers for a fork can crash the child before it gets that error.
os.environ.setdefault("GRPC_ENABLE_FORK_SUPPORT", "0")
if hasattr(os, "register_at_fork"):
    os.register_at_fork(
        before=_free_closed,
        after_in_child=lambda: _inherited.extend([*open_nodes, *_closed_channels]),
    )
