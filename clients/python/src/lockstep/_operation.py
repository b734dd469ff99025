"""The operations, and how Python's values become their bytes."""

from collections.abc import Collection, Mapping, Sequence
from dataclasses import KW_ONLY, dataclass, field, fields
from typing import Self, TypeAlias

from ._ids import fresh_id
from .v1 import lockstep_pb2 as pb

Data: TypeAlias = bytes | str | int
"""Bytes. Text stands for its UTF-8, and a number for its decimal text.

So does a member of an enum that derives from `str` or `int`: it stands for its value.
"""

# Not Sequence, which one bare key would satisfy.
DataList: TypeAlias = (
    list[Data] | list[str] | list[bytes] | list[int] | list[str | int] | tuple[Data, ...]
)
Single: TypeAlias = str | bytes | bytearray | memoryview


@dataclass(frozen=True)
class Range:
    """One page of the rows under a prefix. It costs the same however many rows the prefix has."""

    prefix: Data
    """It must contain a whole {tag}."""
    limit: int
    """A page has fewer rows only if it is the last."""
    _: KW_ONLY
    after: Data | None = None
    """The page begins just past this key. Give the last key of one page to get the next."""
    reverse: bool = False
    """Goes from the greatest key down."""
    write: bool = False
    """Lets a procedure change and delete the page's rows."""


@dataclass(frozen=True)
class OwnsItsLists:
    def __post_init__(self) -> None:
        """Copies them, so that the caller may reuse its own. `build` refuses what is no list."""
        for name in (it.name for it in fields(self)):
            items = getattr(self, name)
            kind = Sequence if name in ("args", "ranges") else Collection
            if isinstance(items, kind) and not isinstance(items, Mapping | Single):
                object.__setattr__(self, name, tuple(items))


@dataclass(frozen=True)
class Read(OwnsItsLists):
    """Returns the rows that exist, all from one point in the order."""

    keys: DataList = ()
    prefixes: DataList = ()
    """Each must contain a whole {tag}."""
    ranges: Sequence[Range] = ()
    _: KW_ONLY
    max_age: float | None = None
    """Lets the rows be so many seconds old, so that one replica can answer at once.

    They are never older than what this client has seen or written.
    """


@dataclass(frozen=True)
class Call(OwnsItsLists):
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
    ranges: Sequence[Range] = ()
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
        return self._check(pb.Check(key=encode(key), at_least=whole(number)))

    def at_most(self, key: Data, number: int) -> Self:
        return self._check(pb.Check(key=encode(key), at_most=whole(number)))

    def put(self, key: Data, value: Data) -> Self:
        return self._mutate(pb.Mutation(key=encode(key), put=encode(value)))

    def delete(self, key: Data) -> Self:
        return self._mutate(pb.Mutation(key=encode(key), delete=True))

    def delete_first(self, prefix: Data, rows: int) -> Self:
        """Deletes the first rows of a prefix, up to `rows`. The result is the number deleted."""
        return self._mutate(pb.Mutation(key=encode(prefix), delete_first=whole(rows)))

    def add(self, key: Data, number: int) -> Self:
        return self._mutate(pb.Mutation(key=encode(key), add=whole(number)))

    def deposit(self, key: Data, number: int) -> Self:
        """Adds without reading the key, so it never aborts, and waits for no other deposit."""
        return self._mutate(pb.Mutation(key=encode(key), deposit=whole(number)))

    def _check(self, check: pb.Check) -> Self:
        self._message.checks.append(check)
        return self

    def _mutate(self, mutation: pb.Mutation) -> Self:
        self._message.mutations.append(mutation)
        return self


Operation: TypeAlias = Read | Update | Call


def new_id(key: Data) -> bytes:
    """A fresh, undated id in the partition of `key`.

    It never expires, and leaves a receipt for ever. `Client.new_id` gives one that does not.
    """
    return fresh_id(encode(key), 0)


def build(operation: Operation, id: Data | None) -> pb.Request:
    """Leaves the id empty, and sets `id_is_random`, if the client is to make the id."""
    match operation:
        case Read(keys, prefixes, ranges):
            read = pb.Read(
                keys=each(keys),
                prefixes=each(prefixes),
                ranges=each_range(ranges),
                max_age_ms=milliseconds(operation.max_age),
            )
            request = pb.Request(read=read)
            writes = False
        case Update(_message=update):
            request = pb.Request(update=update)
            writes = bool(update.mutations)
        case Call():
            call = pb.Call(
                procedure=operation.procedure,
                args=each(operation.args, Sequence),
                writes=each(operation.writes),
                write_prefixes=each(operation.write_prefixes),
                reads=each(operation.reads),
                read_prefixes=each(operation.read_prefixes),
                deposits=each(operation.deposits),
                ranges=each_range(operation.ranges),
                discover=operation.discover,
            )
            request = pb.Request(call=call)
            reads = call.reads or call.read_prefixes or call.ranges
            changes = call.writes or call.write_prefixes or call.deposits
            changes_page = any(page.write for page in call.ranges)
            writes = bool(changes or changes_page or call.discover or not reads)
        case _:
            raise TypeError(f"give a Read, an Update or a Call, not {type(operation).__name__}")
    request.id = b"" if id is None else encode(id)
    request.id_is_random = writes and not request.id
    if request.id_is_random and id is not None:
        raise ValueError("the id is empty, so a repeat would run again: give an id, or None")
    return request


def encode(data: Data) -> bytes:
    # Not str(), with which a subclass such as an enum gives its name.
    if isinstance(data, bytes):
        return data
    if isinstance(data, str):
        return str.encode(data)
    if isinstance(data, int) and not isinstance(data, bool):
        return int.__repr__(data).encode()
    raise TypeError(f"give bytes, text or a whole number, not {type(data).__name__}")


def whole(number: int) -> int:
    if isinstance(number, bool) or not hasattr(number, "__index__"):
        raise TypeError(f"give a whole number, not {type(number).__name__}")
    return number


def milliseconds(seconds: float | None) -> int | None:
    if seconds is None:
        return None
    if isinstance(seconds, bool) or not isinstance(seconds, int | float):
        raise TypeError(f"give a number of seconds, not {type(seconds).__name__}")
    if not seconds >= 0:
        raise ValueError(f"give 0 seconds or more, not {seconds}")
    return int(min(1000 * seconds, 2**32 - 1))


def each(items: DataList, kind: type = Collection) -> list[bytes]:
    """A dict would lose values, a generator be empty in a repeat, and a set reorder arguments."""
    if isinstance(items, Single):
        raise TypeError(f"give a list, as in [{items!r}]")
    if isinstance(items, Mapping) or not isinstance(items, kind):
        raise TypeError(f"give a list or a tuple, not {type(items).__name__}")
    return [encode(item) for item in items]


def each_range(ranges: Sequence[Range]) -> list[pb.Range]:
    if not isinstance(ranges, Sequence) or not all(isinstance(it, Range) for it in ranges):
        raise TypeError("give a list of ranges, as in [Range(prefix, 20)]")
    return [
        pb.Range(
            prefix=encode(it.prefix),
            limit=whole(it.limit),
            after=b"" if it.after is None else encode(it.after),
            reverse=it.reverse,
            write=it.write,
        )
        for it in ranges
    ]
