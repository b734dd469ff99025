"""What a request came to. The cases ask different things of the caller, so they are types."""

from dataclasses import dataclass

from .v1 import lockstep_pb2 as pb


@dataclass(frozen=True, order=True)
class Position:
    """A place in the one total order. Positions compare as they are ordered."""

    epoch: int
    index: int


@dataclass(frozen=True)
class Committed:
    """All of the transaction's writes took effect."""

    position: Position
    result: bytes
    """What a call returned."""
    rows: dict[bytes, bytes]
    """What a read found, in key order."""
    age: float = 0.0
    """At most how many seconds old those were when a read with a `max_age` was sent."""


@dataclass(frozen=True)
class EarlierCode:
    """Code that a roll-back can restore."""

    version: int
    """The latest version that had it."""
    digest: str
    size_bytes: int


@dataclass(frozen=True)
class Module:
    """One version of some deployed procedures."""

    name: str
    version: int
    digest: str
    deployed: Position
    size_bytes: int
    origin: int
    """The version whose deploy supplied the code."""
    disabled: tuple[str, ...]
    """The names of its disabled procedures."""
    restorable: tuple[EarlierCode, ...]


@dataclass(eq=False)
class Error(Exception):
    """Any answer but a commit."""

    code: str
    """For programs. docs/api.md lists them."""
    message: str
    retryable: bool
    """Whether the same request may succeed later."""
    id: bytes | None
    """The request's id. Pass it as `id` to send the request again."""
    position: Position | None
    """Set if it was aborted or saved."""
    retry_after: float | None = None
    """How many seconds to wait before sending a refused request again, if there is advice."""

    def __str__(self) -> str:
        advice = f" (retry in {1000 * self.retry_after:.0f} ms)" if self.retry_after else ""
        return f"{self.code}: {self.message}{advice}"


class Aborted(Error):
    """It ran and changed nothing."""


class Refused(Error):
    """No copy that this call sent has any effect. An earlier call with the same id may have."""


class Unknown(Error):
    """It may have taken effect, or may yet. Send it again with the same id."""


class Saved(Unknown):
    """It is durable and will run, but its outcome did not come in time."""


def position(at: pb.Position) -> Position:
    return Position(at.epoch, at.index)


def committed(answer: pb.Answer) -> Committed:
    rows = {row.key: row.value for row in answer.rows}
    return Committed(position(answer.position), answer.result, rows, answer.age_ms / 1000)


def module(info: pb.Module) -> Module:
    earlier = (EarlierCode(it.version, it.digest, it.size_bytes) for it in info.restorable)
    return Module(
        info.name,
        info.version,
        info.digest,
        position(info.deployed),
        info.size_bytes,
        info.origin,
        tuple(info.disabled),
        tuple(earlier),
    )


def failure(answer: pb.Answer, id: bytes = b"") -> Error:
    at = position(answer.position) if answer.HasField("position") else None
    if answer.status == pb.STATUS_SAVED:
        return Saved("timeout", "no outcome came in time", True, id or None, at)
    kind = {pb.STATUS_ABORTED: Aborted, pb.STATUS_REFUSED: Refused}.get(answer.status, Unknown)
    why = answer.reason
    retry_after = why.retry_after_ms / 1000 or None
    return kind(why.code, why.message, why.retryable, id or None, at, retry_after)


def verdict(status: pb.Status, code: str, message: str, *, retryable: bool = True) -> pb.Answer:
    """An answer that the client gives itself."""
    reason = pb.Reason(code=code, message=message, retryable=retryable)
    return pb.Answer(status=status, reason=reason)


def refusal(code: str, message: str) -> Error:
    """The client's own refusal of a call that is no use repeating."""
    return failure(verdict(pb.STATUS_REFUSED, code, message, retryable=False))


def is_outcome(answer: pb.Answer) -> bool:
    return answer.status in (pb.STATUS_COMMITTED, pb.STATUS_ABORTED)


def is_expired(answer: pb.Answer) -> bool:
    return answer.status == pb.STATUS_REFUSED and answer.reason.code == "expired"
