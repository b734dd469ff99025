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
from ._clock import Clock
from ._node import MAX_MESSAGE_BYTES
from ._routes import QUIET_MIN_S, Route, Routes
from .v1 import lockstep_pb2 as pb

MAX_COPIES = 3
BACK_OFF_MIN_S = 0.005
BACK_OFF_MAX_S = 0.5
# Sequencers answer at the deadline, and what they say then is better than a guess.
GRACE_S = 0.1
# With these the cluster is protecting itself, and a retry would only add to the load.
OVERLOAD_CODES = {"overloaded", "over_quota", "disk_full", "hot_key", "partition_unavailable"}


async def deliver(routes: Routes, clock: Clock, request: pb.Request, timeout_s: float) -> pb.Answer:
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
        return await pursue(routes, clock, request, deadline)
    finally:
        routes.room.release()


async def pursue(routes: Routes, clock: Clock, request: pb.Request, deadline: float) -> pb.Answer:
    out: dict[asyncio.Task[pb.Answer], Route] = {}
    heard: dict[pb.Status, pb.Answer] = {}
    last, final, stalled, back_off_s = None, False, False, BACK_OFF_MIN_S
    home = routes.home_lane(request)

    def may_retry() -> bool:
        return not final and routes.open and monotonic() < deadline

    def may_have_run() -> bool:
        return bool(out) or not heard.keys() <= {pb.STATUS_REFUSED}

    dates, id = routes.dates, b"" if request.HasField("look_up") else request.id
    began_ms = await clock.ask(deadline) if id else 0
    if not isinstance(began_ms, int):
        return began_ms or conclude(heard, unanswered=0)
    earlier = request.sent_after_ms if request.HasField("sent_after_ms") else dates.first.get(id)
    first_sent_ms, is_past_ttl, is_settled = 0, False, False

    try:
        while may_retry() or (out and monotonic() < deadline + GRACE_S):
            may_send = may_retry() and len(out) < MAX_COPIES and not (out and stalled)
            if may_send and (route := routes.pick(home, out.values(), last)):
                now_ms = max(dates.log_time_ms, began_ms)
                if not may_have_run():
                    first_sent_ms = now_ms if earlier is None else earlier
                last_date = first_sent_ms + dates.request_ttl_ms
                is_past_ttl = earlier is not None and now_ms > last_date
                request.sent_after_ms = min(now_ms, last_date)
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
                        is_settled = True
                        return answer
                    heard[answer.status] = answer
                    final |= rules_out_retries(answer, is_past_ttl)
            if may_retry() and not out:
                await asyncio.sleep(
                    min(back_off_s * random.uniform(0.5, 1), deadline - monotonic())
                )
                back_off_s = min(2 * back_off_s, BACK_OFF_MAX_S)
        return conclude(heard, unanswered=len(out))
    finally:
        if is_settled:
            dates.first.pop(id, None)
        elif id and may_have_run():
            dates.remember(id, first_sent_ms)
        for task in out:
            task.cancel()


def copy_of(request: pb.Request, deadline: float) -> pb.Request:
    copy = pb.Request(timeout_ms=max(1, int(1000 * (deadline - monotonic()))))
    copy.MergeFrom(request)
    return copy


def rules_out_retries(answer: pb.Answer, is_past_ttl: bool) -> bool:
    refused, reason = answer.status == pb.STATUS_REFUSED, answer.reason
    # The client may have known only an old time, and the answer has told it better.
    is_final = not reason.retryable and (reason.code != "too_old" or is_past_ttl)
    return refused and (is_final or reason.code in OVERLOAD_CODES)


def conclude(heard: dict[pb.Status, pb.Answer], unanswered: int) -> pb.Answer:
    """The most that can be said without an outcome."""
    if saved := heard.get(pb.STATUS_SAVED):
        return saved
    refused = heard.get(pb.STATUS_REFUSED)
    if heard.keys() - {pb.STATUS_REFUSED} or unanswered:
        timed_out = verdict(pb.STATUS_UNKNOWN, "timeout", "no answer came in time")
        return heard.get(pb.STATUS_UNKNOWN, timed_out)
    message = "no sequencer that serves could be reached"
    return refused or verdict(pb.STATUS_REFUSED, "unreachable", message)
