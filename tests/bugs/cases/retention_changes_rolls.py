"""With `receipt_retention_s`, a request under a chosen id does not roll the same in each run.

The procedure tosses a coin, and writes the key `0` or `1`. The caller declares `0`, and leaves `1`
to `discover`, which takes one more run. The seed includes the horizon of receipts, and if that
moves between the runs, the coin is tossed again. So a 1 can become a 0, and committed calls get too
many zeros. No call aborts or is repeated.
CONTROL=1 sets no retention.
"""

import asyncio
import collections
import time

from common import CONTROL, Cluster, conclude, word


def section(kind, *items):
    body = bytes([len(items)]) + b"".join(items)
    return bytes([kind, len(body)]) + body


# key = print_number(random_below(2)); put(key, key); return key
CODE = b"\0\x42\2\x10\0\x10\1\x22\0\x20\0\x10\2\x20\0\x0b"
TYPES = [b"\x60\1\x7e\1\x7e", b"\x60\1\x7e\1\x7f", b"\x60\2\x7f\x7f\0", b"\x60\1\x7f\1\x7f"]
IMPORTS = [b"\x0crandom_below\0\0", b"\x0cprint_number\0\1", b"\3put\0\2"]
COIN = (
    b"\0asm\1\0\0\0"
    + section(1, *TYPES)
    + section(2, *(b"\x08lockstep" + it for it in IMPORTS))
    + section(3, b"\3")
    + section(7, b"\4toss\0\3")
    + section(10, bytes([len(CODE)]) + CODE)
)

cluster = Cluster(
    settings="link_delay_us = 6000\nrequest_ttl_s = 1\n" + "receipt_retention_s = 1" * (not CONTROL)
)
assert word(cluster.send("PUT", "/v1/modules/coin", COIN)) == "committed"
time.sleep(0 if CONTROL else 45)  # until the horizon begins to move
results = collections.Counter()


async def toss(caller):
    link = await cluster.connect()
    number, end = 0, time.time() + 40
    while time.time() < end:
        number += 1
        body = {"procedure": "coin.toss", "id": f"toss-{caller}-{number}"}
        answer = await cluster.post(link, "/v1/call", body | {"writes": ["0"], "discover": True})
        results[answer.get("result", word(answer))] += 1


async def main():
    await asyncio.gather(*map(toss, range(300)))


asyncio.run(main())
print(results)
assert set(results) == {"0", "1"}, results
deviations = (results["0"] - results["1"]) / results.total() ** 0.5
conclude(deviations > 4.5, f"a fair coin gave {dict(results)}: {deviations:.1f} deviations off")
