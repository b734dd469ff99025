"""Noticing a fork that grpcio cannot survive.

While a channel exists, grpcio has threads, and a forked child has none of them. Any use of grpcio
there hangs or crashes, even with new channels. So the client raises an error instead.
"""

import gc
import os
from weakref import WeakSet

open_nodes: WeakSet[object] = WeakSet()
closed_channels: WeakSet[object] = WeakSet()
# Those that existed at the fork. They are kept, since freeing one would call grpcio too.
_inherited: list[object] = []


def check() -> None:
    if _inherited:
        raise RuntimeError(
            "this process was forked while a Lockstep client was open, which grpcio cannot "
            "survive: fork before connecting or after closing, or start workers with "
            "multiprocessing.get_context('spawn')"
        )


def _free_closed() -> None:
    """grpcio stops its threads only once its last channel has been freed."""
    if closed_channels and not open_nodes:
        gc.collect()


# grpcio's own handlers for a fork can crash the child before it gets that error.
os.environ.setdefault("GRPC_ENABLE_FORK_SUPPORT", "0")
if hasattr(os, "register_at_fork"):
    os.register_at_fork(
        before=_free_closed,
        after_in_child=lambda: _inherited.extend([*open_nodes, *closed_channels]),
    )
