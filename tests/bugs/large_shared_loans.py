"""Tries to take replicas past their memory budget with loans, which only admission bounds.

Calls that write one key in one epoch share their loans. In the first trial each of them reads 7 MB of its own, and in the second each writes
as much. They are cheap at first, so that the gates let many through together. In the third, one call borrows 7 MB from each of seven partitions.
"""
from concurrent.futures import ThreadPoolExecutor

from script_module import *
from traffic import *

BUDGET, PARTITIONS, CALLS, ROWS, ROW = 512, 8, 80, 28, b"x" * 250_000
cluster = Tuned({"memory_mb": BUDGET, "epoch_interval_ms": 50}, partitions=PARTITIONS)
tags = ["{%s}" % tag_on(partition, PARTITIONS) for partition in range(PARTITIONS)]
peak = lambda: max(cluster.memory_mib(name, "VmHWM") for name in cluster.replicas)
assert word(cluster.send("PUT", "/v1/modules/script", SCRIPT_MODULE)) == "committed"


def call(steps, **keys):
    body = {"procedure": "script.run", "args": arguments(steps), "timeout_ms": 20_000, **keys}
    return word(cluster.send("POST", "/v1/call", body))


def fill(prefix, **keys):
    """Copies a row that lies on the same partition."""
    source = prefix[:7] + "source"
    return call([("copy", source, f"{prefix}{row}") for row in range(ROWS)], reads=[source], write_prefixes=[prefix], **keys)


def burst(name, make):
    with ThreadPoolExecutor(CALLS) as callers:
        list(callers.map(lambda _: call([("put", hot[0], "1")], writes=hot), range(1000)))
        print(f"{name}: {dict(Counter(callers.map(make, range(CALLS))))}, peak {peak()} MiB", flush=True)


hot = [tags[0] + "hot"] + ["{%s}" % it for it in tags_on(0, PARTITIONS, 4)]
for tag in tags:
    assert word(cluster.send("PUT", f"/v1/keys/{tag}source", ROW)) == "committed"
for prefix in [f"{tags[1]}/{number}/" for number in range(CALLS)] + [f"{tag}/0/" for tag in tags[2:]]:
    assert any(fill(prefix) == "committed" for _ in range(10))
print(f"loaded, peak {peak()} MiB", flush=True)
burst("reads", lambda number: call([("put", hot[0], "1")], writes=hot, write_prefixes=[f"{tags[1]}/{number}/"]))
burst("writes", lambda number: fill(f"{tags[1]}/new{number}/", writes=hot))
print("one call:", call([], writes=hot, read_prefixes=[f"{tag}/0/" for tag in tags[1:]]))
conclude(peak() > BUDGET, f"a replica with a budget of {BUDGET} MiB peaked at {peak()} MiB")
