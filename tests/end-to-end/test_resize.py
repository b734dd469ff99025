"""Every client follows the new slot map after `lockstep resize`, and loses no write on the way."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing

from xxhash import xxh3_64_intdigest

import lockstep
from cluster import Cluster, running
from test_clients import COMMANDS, Story, built

SLOTS = {f"{{p{n}}}": xxh3_64_intdigest(b"p%d" % n) % 16_384 for n in range(60)}
LANES = 2


def resize_under_load(cluster: Cluster, stories: list[Story], *flags: str) -> None:
    add = {"op": "update", "mutations": [["add", key, 1] for key in SLOTS], "timeout_ms": 60_000}
    sent = 0
    with ThreadPoolExecutor(1) as meanwhile:
        resize = meanwhile.submit(cluster.run, "resize", "--dir", str(cluster.folder), *flags)
        while not resize.done():
            for story in stories:
                story.take({"send": add})
                sent += 1
        resize.result()
    rows = [[key, str(sent)] for key in sorted(SLOTS)]
    stories[0].take({"send": {"op": "read", "keys": list(SLOTS)}, "expect": {"rows": rows}})


def test_the_clients_follow_a_key_to_its_new_lane() -> None:
    commands = [built(client) for client in COMMANDS]
    with running("--partitions", "2", "--lanes", str(LANES)) as cluster, ExitStack() as stack:
        stories = [stack.enter_context(closing(Story(cluster, it))) for it in commands]
        resize_under_load(cluster, stories, "--partitions", "3")
        with lockstep.connect_blocking(cluster.endpoint) as client:
            owners = client.describe().slot_owners
        lanes = {key: owners[slot % len(owners)] % LANES for key, slot in SLOTS.items()}
        # Only the map leads to this key's lane. Neither count of partitions does.
        key = next(
            key
            for key, slot in SLOTS.items()
            if lanes[key] not in (slot % 2 % LANES, slot % 3 % LANES)
        )
        put = {"op": "update", "mutations": [["put", key, "0"]]}
        for story in stories:
            # A client with the old map could reach that lane now and then, by a hedge.
            for _ in range(10):
                story.take({"send": put, "times": 20, "via_lane": lanes[key]})
            story.connect(cluster.endpoint, {})
            story.take({"send": put, "times": 20, "via_lane": lanes[key]})


def test_the_clients_wait_out_a_change_of_the_lanes_and_use_the_new_ones() -> None:
    commands = [built(client) for client in COMMANDS]
    key = next(key for key, slot in SLOTS.items() if slot % 2 == 1)
    with running("--partitions", "2", "--lanes", "1") as cluster, ExitStack() as stack:
        stories = [stack.enter_context(closing(Story(cluster, it))) for it in commands]
        for lanes in (2, 1):
            resize_under_load(cluster, stories, "--lanes", str(lanes))
            put = {"op": "update", "mutations": [["put", key, "0"]]}
            for story in stories:
                story.take({"send": put, "times": 20, "via_lane": 1 % lanes})
            clear = {"op": "update", "mutations": [["put", key, "0"] for key in SLOTS]}
            stories[0].take({"send": clear})
