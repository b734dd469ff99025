"""Seeing one request through: retries, failover and hedging.

A request may have several copies out, each on a different sequencer and all under one id. The
first outcome wins. Only the client knows of all the copies, so only it may conclude "refused", and
it does so only when every copy was refused. Once any copy is known to be saved, the answer is never
less than that. Only the refusal `expired` speaks for all copies of an id.
"""

import asyncio
import random
from time import monotonic

from ._answer import is_expired, is_outcome, verdict
from ._node import MAX_MESSAGE_BYTES
from ._routes import QUIET_MIN_S, Route, Routes
from .v1 import lockstep_pb2 as pb

MAX_COPIES = 3
# A copy may take this long to cross a slow link, where another would only hold it up.
TRANSIT_S_PER_BYTE = 8e-6
TIMEOUT_MAX_S = 300
BACK_OFF_MIN_S = 0.005
BACK_OFF_MAX_S = 0.5
# Sequencers answer at the deadline, and what they say then is better than a guess.
GRACE_S = 0.1
# A retry would only add to the load: the cluster is protecting itself, or an admin must act first.
UNRETRIED_CODES = {
    "overloaded",
    "over_quota",
    "disk_full",
    "hot_key",
    "partition_unavailable",
    "unknown_procedure",
    "procedure_disabled",
    "invalid_module",
    "clocks_disagree",
}


async def deliver(routes: Routes, request: pb.Request, timeout_s: float) -> pb.Answer:
    """Also gives the request an id, if the client is to make that."""
    routes.check_owner()
    if request.ByteSize() > MAX_MESSAGE_BYTES // 2:
        message = "the request is too large: split it up"
        return verdict(pb.STATUS_REFUSED, "invalid", message, retryable=False)
    if routes.history_changed:
        return routes.history_changed
    call_class = routes.class_of(request)
    if refusal := routes.throttles.take_credit(call_class, monotonic()):
        return refusal
    timeout_s = min(timeout_s, TIMEOUT_MAX_S)
    deadline = monotonic() + timeout_s
    try:
        async with asyncio.timeout(timeout_s):
            await routes.room.acquire()
    except TimeoutError:
        return verdict(pb.STATUS_REFUSED, "client_full", "too many requests are in flight")
    try:
        if request.read.HasField("max_age_ms") and (
            read := await routes.replicas.read(request, deadline, routes.quiet_after_s)
        ):
            return read
        avoided: list[int] = []
        answer = await pursue(routes, request, deadline, avoided)
        # No caller has seen an id that the client made, so a new one can take its place.
        while request.id_is_random and monotonic() + BACK_OFF_MIN_S < deadline:
            if not (is_expired(answer) or routes.avoid(request, answer, avoided)):
                break
            await asyncio.sleep(BACK_OFF_MIN_S)
            answer = await pursue(routes, request, deadline, avoided)
        routes.throttles.learn(call_class, answer, monotonic())
        return answer
    finally:
        routes.room.release()


async def pursue(
    routes: Routes, request: pb.Request, deadline: float, avoided: list[int]
) -> pb.Answer:
    """Sends copies under one id."""
    out: dict[asyncio.Future[pb.Answer], Route] = {}
    heard: dict[pb.Status, pb.Answer] = {}
    last, final, stalled, back_off_s = None, False, False, BACK_OFF_MIN_S
    transit_s, arrived_by = request.ByteSize() * TRANSIT_S_PER_BYTE, 0.0

    def may_retry() -> bool:
        return not final and routes.open and monotonic() < deadline

    try:
        while may_retry() or (out and monotonic() < deadline + GRACE_S):
            if routes.history_changed:
                heard[pb.STATUS_REFUSED], final = routes.history_changed, True
            is_early = stalled or monotonic() < arrived_by
            may_send = may_retry() and len(out) < MAX_COPIES and not (out and is_early)
            # Until a copy has been sent, the id can take a newer date.
            if not last and request.id_is_random:
                routes.draw_id(request, avoided)
            if may_send and (route := routes.pick(routes.home_lane(request), out.values(), last)):
                out[routes.send(route, copy_of(request, deadline))] = last = route
                arrived_by = monotonic() + min(transit_s, (deadline - monotonic()) / 2)
            if out:
                wait_s = min(routes.quiet_after_s, deadline + GRACE_S - monotonic())
                due = monotonic() + wait_s
                ended, _ = await asyncio.wait(out, timeout=wait_s, return_when="FIRST_COMPLETED")
                # After a stall of this process, answers may be waiting unread: the silence is ours.
                stalled = monotonic() - due > QUIET_MIN_S / 2
                if not ended:
                    continue
                for copy in ended:
                    del out[copy]
                    answer = copy.result()
                    is_saved = request.saved_only and answer.status == pb.STATUS_SAVED
                    if is_outcome(answer) or is_expired(answer) or is_saved:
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
        for copy in out:
            copy.cancel()


def copy_of(request: pb.Request, deadline: float) -> pb.Request:
    copy = pb.Request(timeout_ms=max(1, int(1000 * (deadline - monotonic()))))
    copy.MergeFrom(request)
    return copy


def rules_out_retries(answer: pb.Answer) -> bool:
    if answer.status == pb.STATUS_REFUSED:
        return not answer.reason.retryable or answer.reason.code in UNRETRIED_CODES
    return answer.reason.code == "forgotten"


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
