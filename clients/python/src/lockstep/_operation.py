"""The operations, and the ids that make writes safe to repeat."""

import secrets
from dataclasses import KW_ONLY, dataclass, field
from typing import Self, TypeAlias

from ._placement import first_key, tag_of
from .v1 import lockstep_pb2 as pb

Data: TypeAlias = bytes | str | int
"""Bytes. Text stands for its UTF-8, and a number for its decimal text."""

# Not Sequence, which one bare key would satisfy.
DataList: TypeAlias = (
    list[Data] | list[str] | list[bytes] | list[int] | list[str | int] | tuple[Data, ...]
)

MAX_ID_BYTES = 256


@dataclass(frozen=True)
class Read:
    """Returns the rows that exist, all from one point in the order."""

    keys: DataList = ()
    prefixes: DataList = ()
    """Each must contain a whole {tag}."""


@dataclass(frozen=True)
class Call:
    """Runs a deployed procedure. If it declares no keys, reconnaissance finds them."""

    procedure: str
    """MODULE.PROCEDURE"""
    args: DataList = ()
    _: KW_ONLY
    writes: DataList = ()
    """These may also be read. The first places the request's id, so do not start with a hot key."""
    write_prefixes: DataList = ()
    reads: DataList = ()
    read_prefixes: DataList = ()
    deposits: DataList = ()
    """Keys that it only deposits into, and never reads. Such a key does not become hot."""
    discover: bool = False
    """Lets reconnaissance add to the declared keys."""


@dataclass(frozen=True)
class Update:
    """Applies its mutations in order if all its checks hold, and otherwise aborts.

    Each method adds to this update and returns it. As a number, a missing key counts as 0.
    """

    _message: pb.Update = field(default_factory=pb.Update, init=False)

    def exists(self, key: Data) -> Self:
        return self._check(pb.Check(key=encode(key), exists=True))

    def absent(self, key: Data) -> Self:
        return self._check(pb.Check(key=encode(key), exists=False))

    def equals(self, key: Data, value: Data) -> Self:
        return self._check(pb.Check(key=encode(key), equals=encode(value)))

    def at_least(self, key: Data, number: int) -> Self:
        return self._check(pb.Check(key=encode(key), at_least=number))

    def at_most(self, key: Data, number: int) -> Self:
        return self._check(pb.Check(key=encode(key), at_most=number))

    def put(self, key: Data, value: Data) -> Self:
        return self._mutate(pb.Mutation(key=encode(key), put=encode(value)))

    def delete(self, key: Data) -> Self:
        return self._mutate(pb.Mutation(key=encode(key), delete=True))

    def add(self, key: Data, number: int) -> Self:
        return self._mutate(pb.Mutation(key=encode(key), add=number))

    def deposit(self, key: Data, number: int) -> Self:
        """Adds without reading the key, so it never aborts, and waits for no other deposit."""
        return self._mutate(pb.Mutation(key=encode(key), deposit=number))

    def _check(self, check: pb.Check) -> Self:
        self._message.checks.append(check)
        return self

    def _mutate(self, mutation: pb.Mutation) -> Self:
        self._message.mutations.append(mutation)
        return self


Operation: TypeAlias = Read | Update | Call


def new_id(key: Data) -> bytes:
    """A fresh request id that lives in the same partition as `key`."""
    key, random = encode(key), secrets.token_urlsafe(12).encode()
    tagged = b"{%b}%b" % (tag_of(key), random)
    return tagged if key and len(tagged) <= MAX_ID_BYTES else random


def build(operation: Operation, id: Data | None) -> pb.Request:
    match operation:
        case Read(keys, prefixes):
            request = pb.Request(read=pb.Read(keys=each(keys), prefixes=each(prefixes)))
            writes = False
        case Update(_message=update):
            request = pb.Request(update=update)
            writes = bool(update.mutations)
        case Call():
            call = pb.Call(
                procedure=operation.procedure,
                args=each(operation.args),
                writes=each(operation.writes),
                write_prefixes=each(operation.write_prefixes),
                reads=each(operation.reads),
                read_prefixes=each(operation.read_prefixes),
                deposits=each(operation.deposits),
                discover=operation.discover,
            )
            request = pb.Request(call=call)
            reads = call.reads or call.read_prefixes
            changes = call.writes or call.write_prefixes or call.deposits
            writes = bool(changes or call.discover or not reads)
        case _:
            raise TypeError(f"give a Read, an Update or a Call, not {type(operation).__name__}")
    request.id = b"" if id is None else encode(id)
    if writes and not request.id:
        request.id = new_id(first_key(request))
        request.id_is_random = True
    return request


def encode(data: Data) -> bytes:
    if isinstance(data, bool) or not isinstance(data, Data):
        raise TypeError(f"give bytes, text or a whole number, not {type(data).__name__}")
    return data if isinstance(data, bytes) else str(data).encode()


def each(items: DataList) -> list[bytes]:
    if isinstance(items, str | bytes):
        raise TypeError(f"give a list, as in [{items!r}]")
    return [encode(item) for item in items]
