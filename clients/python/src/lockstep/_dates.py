"""Dating copies, so that none runs after its id has been forgotten.

A copy can run only within 20 s of its date, and a record lasts for `request_ttl_s` and those 20 s.
So each copy gets the log's present time, but never a date over `request_ttl_s` after the first
attempt. If a call ends without an outcome, that first date is kept for the next call under its id.
"""

from collections import OrderedDict

from .v1 import lockstep_pb2 as pb

REMEMBERED_IDS = 100_000


class Dates:
    def __init__(self, cluster: pb.Cluster) -> None:
        self.log_time_ms = cluster.log_time_ms
        self.request_ttl_ms = 1000 * cluster.request_ttl_s
        # Of the first attempts that have no outcome yet, by id, oldest first.
        self.first: OrderedDict[bytes, int] = OrderedDict()

    def hear_status(self, status: pb.NodeStatus) -> None:
        """One that serves is believed even if its time is earlier: the cluster may be a new one."""
        if status.serving:
            self.log_time_ms = status.log_time_ms or self.log_time_ms

    def hear_answer(self, answer: pb.Answer) -> None:
        self.log_time_ms = max(self.log_time_ms, answer.log_time_ms)

    def remember(self, id: bytes, first_sent_ms: int) -> None:
        self.first[id] = min(first_sent_ms, self.first.get(id, first_sent_ms))
        if len(self.first) > REMEMBERED_IDS:
            self.first.popitem(last=False)
