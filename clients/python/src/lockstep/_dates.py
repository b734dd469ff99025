"""Dating copies, so that none runs after its id has been forgotten.

A copy can run only within 20 s of its date, and a record lasts for `request_ttl_s` and those 20 s.
So each copy gets the log's present time, but never a date over `request_ttl_s` after the first
attempt. If a call ends without an outcome, that first date is kept for the next call under its id.
"""

from collections import OrderedDict
from time import monotonic, time
from typing import NamedTuple, Self

from .v1 import lockstep_pb2 as pb

REMEMBERED_IDS = 100_000
# The log's time counts as known for at least this long, which is many statuses.
MIN_TIME_LIFETIME_S = 5


class Moment(NamedTuple):
    """A reading of both clocks. The monotonic one stands still while the machine is suspended."""

    monotonic_s: float
    wall_s: float

    @classmethod
    def now(cls) -> Self:
        return cls(monotonic(), time())

    def age_s(self) -> float:
        return max(monotonic() - self.monotonic_s, time() - self.wall_s)


class Dates:
    def __init__(self, cluster: pb.Cluster, longest_timeout_s: float) -> None:
        self.log_time_ms = cluster.log_time_ms
        self.request_ttl_ms = 1000 * cluster.request_ttl_s
        # Of the first attempts that have no outcome yet, by id, oldest first.
        self.first: OrderedDict[bytes, int] = OrderedDict()
        self._lifetime_s = max(longest_timeout_s, MIN_TIME_LIFETIME_S)
        self._asked: Moment | None = None

    def hear_status(self, status: pb.NodeStatus, asked: Moment) -> None:
        """One that serves is believed even if its time is earlier: the cluster may be a new one.

        A status may lie unread through a pause, so it is only as new as its question.
        """
        if status.serving:
            self.log_time_ms, self._asked = status.log_time_ms or self.log_time_ms, asked

    def hear_answer(self, answer: pb.Answer) -> None:
        self.log_time_ms = max(self.log_time_ms, answer.log_time_ms)

    @property
    def knows_time(self) -> bool:
        """Whether a date taken now would last for the longest call."""
        return self._asked is not None and self._asked.age_s() < self._lifetime_s

    def remember(self, id: bytes, first_sent_ms: int) -> None:
        self.first[id] = min(first_sent_ms, self.first.get(id, first_sent_ms))
        if len(self.first) > REMEMBERED_IDS:
            self.first.popitem(last=False)
