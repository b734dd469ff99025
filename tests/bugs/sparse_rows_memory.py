"""Rows that outlive their neighbours take the replicas past their budget, with a nearly empty cache.

The allocator keeps small values of one size together in pages of 64 KiB, and one value holds its whole page. A writer
puts values of one size, deletes all but two in each page, and goes on to the next size. Reads keep the rest in the cache.
"""
from traffic import *

BUDGET, TAGS, TAG_BYTES, PAGE_BYTES = 512, 160, 256 << 10, 64 << 10
cluster = Tuned({"memory_mb": BUDGET})
peaks = lambda: [cluster.memory_mib(name, "VmHWM") for name in cluster.replicas]


def update(body):
    for _ in range(100):
        if word(cluster.send("POST", "/v1/update", body)) == "committed":
            return
        time.sleep(0.2)
    sys.exit(2)


kept, kept_bytes = [], 0
for size in [(quarters << log) - 32 for log in range(7, 11) for quarters in range(5, 9)]:
    tags = [["{%d-%d}/%d" % (size, tag, row) for row in range(TAG_BYTES // size)] for tag in range(TAGS)]
    for keys in tags:
        update({"mutations": [{"key": key, "put": "x" * size} for key in keys]})
    for keys in tags:
        survivors = set(keys[::PAGE_BYTES // 2 // size])
        update({"mutations": [{"key": key, "delete": True} for key in keys if key not in survivors]})
        kept += survivors
        kept_bytes += len(survivors) * size
    for at in range(0, len(kept), 400):
        update({"checks": [{"key": key, "exists": True} for key in kept[at:at + 400]], "mutations": [{"key": "{passes}", "add": 1}]})
    print(f"after values of {size} bytes, {kept_bytes >> 20} MiB are stored, and the replicas have peaked at {peaks()}")
    if max(peaks()) > BUDGET:
        break
conclude(max(peaks()) > BUDGET, f"with {kept_bytes >> 20} MiB of data, replicas with a budget of {BUDGET} MiB peaked at {peaks()}")
