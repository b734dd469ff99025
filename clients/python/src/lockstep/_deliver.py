"""Seeing one request through: retries, failover and hedging.

A request may have several copies out, each on a different sequencer and all under one id. The
first outcome wins. Only the client knows of all the copies, so only it may conclude "refused", and
it does so only when every copy was refused. Once any copy is known to be saved, the answer is never
less than that.
"""

import asyncio
import random
from time import monotonic

from ._answer import is_outcome, verdict
from ._node import MAX_MESSAGE_BYTES
from ._routes import QUIET_MIN_S, STATUS_TIMEOUT_S, Route, Routes
from .v1 import lockstep_pb2 as pb

MAX_COPIES = 3
BACK_OFF_MIN_S = 0.005
BACK_OFF_MAX_S = 0.5
# Sequencers answer at the deadline, and what they say then is better than a guess.
GRACE_S = 0.1
# With these the cluster is protecting itself, and a retry would only add to the load.
OVERLOAD_CODES = {"overloaded", "over_quota", "hot_key", "partition_unavailable"}


async def deliver(routes: Routes, request: pb.Request, timeout_s: float) -> pb.Answer:
    if request.ByteSize() > MAX_MESSAGE_BYTES // 2:
        message = "the request is too large: split it up"
        return verdict(pb.STATUS_REFUSED, "invalid", message, retryable=False)
    timeout_s = min(timeout_s, routes.longest_timeout_s)
    deadline = monotonic() + timeout_s
    try:
        async with asyncio.timeout(timeout_s):
            await routes.room.acquire()
    except TimeoutError:
        return verdict(pb.STATUS_REFUSED, "client_full", "too many requests are in flight")
    try:
        return await pursue(routes, request, deadline)
    finally:
        routes.room.release()


async def pursue(routes: Routes, request: pb.Request, deadline: float) -> pb.Answer:
    out: dict[asyncio.Task[pb.Answer], Route] = {}
    heard: dict[pb.Status, pb.Answer] = {}
    last, final, stalled, back_off_s = None, False, False, BACK_OFF_MIN_S
    home = routes.home_lane(request)

    def may_retry() -> bool:
        return not final and routes.open and monotonic() < deadline

    # A date is fixed by a copy that gets no answer. So rather than take an old one, await a status.
    date_by = monotonic() + min((deadline - monotonic()) / 2, STATUS_TIMEOUT_S)
    while request.id and not routes.knows_time and may_retry() and monotonic() < date_by:
        await asyncio.sleep(BACK_OFF_MIN_S)

    try:
        while may_retry() or (out and monotonic() < deadline + GRACE_S):
            may_send = may_retry() and len(out) < MAX_COPIES and not (out and stalled)
            if may_send and (route := routes.pick(home, out.values(), last)):
                # The date stays as it is once any copy may have run.
                if not out and heard.keys() <= {pb.STATUS_REFUSED}:
                    request.sent_after_ms = routes.log_time_ms
                out[routes.send(route, copy_of(request, deadline))] = last = route
            if out:
                wait_s = min(routes.quiet_after_s, deadline + GRACE_S - monotonic())
                due = monotonic() + wait_s
                ended, _ = await asyncio.wait(out, timeout=wait_s, return_when="FIRST_COMPLETED")
                # After a stall of this process, answers may be waiting unread: the silence is ours.
                stalled = monotonic() - due > QUIET_MIN_S / 2
                if not ended:
                    continue
                for task in ended:
                    del out[task]
                    answer = task.result()
                    if is_outcome(answer) or (
                        request.saved_only and answer.status == pb.STATUS_SAVED
                    ):
                        return answer
                    heard[answer.status] = answer
                    final |= rules_out_retries(answer)
            if may_retry() and not out:
                await asyncio.sleep(
                    min(back_off_s * random.uniform(0.5, 1), deadline - monotonic())
                )
                back_off_s = min(2 * back_off_s, BACK_OFF_MAX_S)
        return conclude(heard, unanswered=len(out))
    finally:
        for task in out:
            task.cancel()


def copy_of(request: pb.Request, deadline: float) -> pb.Request:
    copy = pb.Request(timeout_ms=max(1, int(1000 * (deadline - monotonic()))))
    copy.MergeFrom(request)
    return copy


def rules_out_retries(answer: pb.Answer) -> bool:
    refused, reason = answer.status == pb.STATUS_REFUSED, answer.reason
    # The client may have known only an old time, and the answer has told it better.
    is_final = not reason.retryable and reason.code != "too_old"
    return refused and (is_final or reason.code in OVERLOAD_CODES)


def conclude(heard: dict[pb.Status, pb.Answer], unanswered: int) -> pb.Answer:
    """The most that can be said without an outcome."""
    if saved := heard.pop(pb.STATUS_SAVED, None):
        return saved
    refused = heard.pop(pb.STATUS_REFUSED, None)
    if heard or unanswered:
        timed_out = verdict(pb.STATUS_UNKNOWN, "timeout", "no answer came in time")
        return heard.get(pb.STATUS_UNKNOWN, timed_out)
    return refused or verdict(pb.STATUS_REFUSED, "unreachable", "no sequencer could be reached")
