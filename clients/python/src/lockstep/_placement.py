"""Where a request will probably run. clients/PROTOCOL.md defines the rule, under Routing."""

from collections.abc import Sequence

from xxhash import xxh3_64_intdigest

from .v1 import lockstep_pb2 as pb

SLOTS = 16_384


def home_lane(
    request: pb.Request, partitions: int, lanes: int, owners: Sequence[int] = ()
) -> int | None:
    """The lane that feeds the partition on which the request will probably run."""
    partition = home_partition(request, partitions, owners)
    return partition % lanes if lanes and partition is not None else None


def home_partition(request: pb.Request, partitions: int, owners: Sequence[int] = ()) -> int | None:
    """`owners` is the slot map, which is empty until the cluster has been resized."""
    tag = explicit_tag(request.id) or tag_of(first_key(request)) or request.id
    return partition_of(tag, partitions, owners) if tag and partitions else None


def only_partition(read: pb.Read, cluster: pb.Cluster) -> int | None:
    """The partition that has all the keys of a read, if one does."""
    keys = (*read.keys, *read.prefixes, *(it.prefix for it in read.ranges))
    homes = {partition_of(tag_of(key), cluster.partitions, cluster.slot_owners) for key in keys}
    return homes.pop() if len(homes) == 1 else None


def partition_of(tag: bytes, partitions: int, owners: Sequence[int]) -> int:
    slot = xxh3_64_intdigest(tag) % SLOTS
    return owners[slot % len(owners)] if owners else slot % partitions


def first_key(request: pb.Request) -> bytes:
    match request.WhichOneof("operation"):
        case "read":
            keys = request.read.keys or request.read.prefixes
            if not keys and request.read.ranges:
                return request.read.ranges[0].prefix
        case "call":
            call = request.call
            keys = call.writes or call.write_prefixes or call.reads or call.read_prefixes
            if not keys and call.ranges:
                return call.ranges[0].prefix
            keys = keys or call.deposits
        case "update":
            steps = request.update.checks or request.update.mutations
            return steps[0].key if steps else b""
        case _:
            return b""
    return keys[0] if keys else b""


def tag_of(key: bytes) -> bytes:
    return explicit_tag(key) or key


def explicit_tag(key: bytes) -> bytes:
    """What stands between the first { and the next }, if anything."""
    tag, closed, _ = key.partition(b"{")[2].partition(b"}")
    return tag if closed else b""
