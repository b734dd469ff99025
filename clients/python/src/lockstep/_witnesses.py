"""Keeps a client away from a copy of its cluster that answers at a sequencer's address.

Such a copy can have the cluster's identity, but is on another branch of the history. So if the
marks in the sequencers' statuses differ in their branch, each sequencer is shown the others', and
says whether they outvote it.
"""

import asyncio
from collections.abc import Collection

from ._identity import STATUS_TIMEOUT_S
from ._mark import EPOCH_DIGITS
from ._node import Node
from .v1 import lockstep_pb2 as pb

MAX_WITNESSES = 8
# How long a new client waits for the first statuses, if over a third of the sequencers are silent.
PATIENCE_S = 1.0


class Witnesses:
    def __init__(self) -> None:
        # The last mark of each sequencer that has been tried, or an empty one.
        self._marks: dict[str, str] = {}
        self._are_enough = asyncio.Event()

    def note(self, name: str, mark: str, sequencers: Collection[str]) -> None:
        self._marks[name] = mark or self._marks.get(name, "")
        self._marks = {it: self._marks[it] for it in sorted(sequencers) if it in self._marks}
        heard = sum(map(bool, self._marks.values()))
        if len(self._marks) == len(sequencers) or 3 * heard >= 2 * len(sequencers):
            self._are_enough.set()

    async def check(self, node: Node, name: str, mark: str) -> None:
        """Raises as a call does, unless the sequencer that has given this mark may be used."""
        if not mark:
            return
        if not self._are_enough.is_set():
            asyncio.get_running_loop().call_later(PATIENCE_S, self._are_enough.set)
            await self._are_enough.wait()
        others = [it for other, it in self._marks.items() if it and other != name][:MAX_WITNESSES]
        if any(it[EPOCH_DIGITS:] != mark[EPOCH_DIGITS:] for it in others):
            brief, shown = pb.StatusRequest(time_only=True), ",".join(others)
            await node.call(
                "Lockstep/GetStatus", brief, pb.NodeStatus, STATUS_TIMEOUT_S, witnesses=shown
            )
