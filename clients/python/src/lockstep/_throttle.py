"""Keeping most of a flood inside the client. See Slowing down in clients/PROTOCOL.md."""

from dataclasses import dataclass

from ._answer import is_outcome, verdict
from .v1 import lockstep_pb2 as pb

LASTS_S = 0.1
CREDITS_PER_OUTCOME = 2
FIRST_CREDITS = 64
THROTTLED = "the cluster is refusing such calls, so the client did not send this one: send less"

# A procedure and a home partition. Other operations have no procedure, and are never slowed.
CallClass = tuple[str, int | None]


@dataclass
class Throttle:
    credits: int = FIRST_CREDITS
    until: float = 0.0
    retry_after_ms: int = 0


class Throttles:
    def __init__(self) -> None:
        self._by_class: dict[CallClass, Throttle] = {}

    def take_credit(self, call_class: CallClass, now: float) -> pb.Answer | None:
        """Gives the refusal of a call that is not to be sent."""
        throttle = self._by_class.get(call_class)
        if not throttle or now >= throttle.until:
            self._by_class.pop(call_class, None)
            return None
        if throttle.credits:
            throttle.credits -= 1
            return None
        refusal = verdict(pb.STATUS_REFUSED, "overloaded", THROTTLED)
        refusal.reason.retry_after_ms = throttle.retry_after_ms
        return refusal

    def learn(self, call_class: CallClass, answer: pb.Answer, now: float) -> None:
        if answer.slow_down:
            throttle = self._by_class.setdefault(call_class, Throttle())
            throttle.until, throttle.retry_after_ms = now + LASTS_S, answer.reason.retry_after_ms
        elif is_outcome(answer) and call_class in self._by_class:
            self._by_class[call_class].credits += CREDITS_PER_OUTCOME
