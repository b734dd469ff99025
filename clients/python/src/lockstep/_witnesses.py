"""Keeps a client away from a copy of its cluster that answers at a sequencer's address.

Such a copy can have the cluster's identity, but is on another branch of the history. So a client
sends nothing until most of the epoch log's members have given marks of one branch. From then on, if
the marks in the sequencers' statuses differ in their branch, each sequencer is shown the others',
and says whether they outvote it.
"""

import asyncio
from collections.abc import Collection

from ._identity import STATUS_TIMEOUT_S
from ._mark import branch_of
from ._node import Node, unavailable
from .v1 import lockstep_pb2 as pb

MAX_WITNESSES = 8
# The epoch log has three members if there is one lane, and otherwise five.
MAX_MEMBERS = 5
# How long a status waits for those of the other sequencers, before it is asked for again.
MAJORITY_WAIT_S = 0.5


class Witnesses:
    def __init__(self) -> None:
        # Each sequencer's last mark, and whether it then was a member. Those of 0.2.0 are empty.
        self._heard: dict[str, tuple[str, bool]] = {}
        self._agreed = asyncio.Event()

    def _note(self, name: str, status: pb.NodeStatus, sequencers: Collection[str]) -> None:
        self._heard[name] = status.mark, status.epoch_voter
        self._heard = {it: self._heard[it] for it in sorted(sequencers) if it in self._heard}
        votes = [branch_of(mark) for mark, is_member in self._heard.values() if is_member]
        # A member of 0.2.0 agrees with every branch.
        most = max((sum(it in ("", branch) for it in votes) for branch in votes), default=0)
        if 2 * most > min(len(sequencers), MAX_MEMBERS):
            self._agreed.set()

    async def check(
        self, node: Node, name: str, status: pb.NodeStatus, sequencers: Collection[str]
    ) -> None:
        """Raises as a call does, unless the sequencer that has given this status may be used."""
        # Release 0.2.0 gives neither tickets nor marks.
        mark, is_old = status.mark, not status.ticket
        if mark or is_old:
            self._note(name, status, sequencers)
        if is_old:
            return
        if mark and not self._agreed.is_set():
            agreement = asyncio.create_task(self._agreed.wait())
            try:
                await asyncio.wait([agreement], timeout=MAJORITY_WAIT_S)
            finally:
                agreement.cancel()
        if not self._agreed.is_set():
            raise unavailable("most members of the epoch log have not been heard")
        marks = (it for other, (it, _) in self._heard.items() if it and other != name)
        others = list(marks)[:MAX_WITNESSES]
        if mark and any(branch_of(it) != branch_of(mark) for it in others):
            brief, shown = pb.StatusRequest(time_only=True), ",".join(others)
            await node.call(
                "Lockstep/GetStatus", brief, pb.NodeStatus, STATUS_TIMEOUT_S, witnesses=shown
            )
