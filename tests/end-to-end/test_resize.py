"""Every client follows the new slot map after `lockstep resize`, and loses no write on the way."""

from contextlib import closing

from xxhash import xxh3_64_intdigest

import lockstep
from cluster import running
from test_clients import Story, command  # noqa: F401 (a fixture)

SLOTS = {f"{{p{n}}}": xxh3_64_intdigest(b"p%d" % n) % 16_384 for n in range(200)}
LANES = 2


def test_a_client_follows_a_key_to_its_new_lane(command: list[str]) -> None:  # noqa: F811
    with (
        running("--partitions", "2", "--lanes", str(LANES)) as cluster,
        closing(Story(cluster, command)) as story,
    ):
        add_to_all = {"op": "update", "mutations": [["add", key, 1] for key in SLOTS]}
        resize = {"lockstep": f"resize --dir {cluster.folder} --partitions 3 --yes"}
        story.take({"send": add_to_all | {"timeout_ms": 60_000}, "during": [resize]})
        rows = [[key, "$sent"] for key in sorted(SLOTS)]
        story.take({"send": {"op": "read", "keys": list(SLOTS)}, "expect": {"rows": rows}})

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
        routed = {"send": put, "times": 20, "via_lane": lanes[key]}
        # A client with the old map could reach that lane once, by a hedge.
        for _ in range(10):
            story.take(routed)
        story.connect(cluster.endpoint, {})
        story.take(routed)
