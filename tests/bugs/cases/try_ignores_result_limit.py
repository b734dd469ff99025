"""A procedure counts a visit and returns a player's inventory of 70,000 bytes. `lockstep try` says
that it commits, and what to declare. Declared so, the cluster aborts it as `too_large`. CONTROL=1
has an inventory of 60,000 bytes.
"""

import json
import subprocess

from common import BINARY, CONTROL, Cluster, conclude, word


def part(kind, data):
    return bytes([kind, len(data)]) + data


body = b"\0\x41\2\x41\3\x10\1\x41\1\x10\0\x0b"  # put(second argument, third); get(first)
code = (
    b"\0asm\1\0\0\0"
    + part(1, b"\2\x60\1\x7f\1\x7f\x60\2\x7f\x7f\0")
    + part(2, b"\2\x08lockstep\3get\0\0\x08lockstep\3put\0\1")
    + part(3, b"\1\0")
    + part(7, b"\1\3run\0\2")
    + part(10, bytes([1, len(body)]) + body)
)
cluster, inventory, args = (
    Cluster(),
    "x" * (60_000 if CONTROL else 70_000),
    ["{ann}/items", "{ann}/seen", "1"],
)
with open(path := cluster.dir + "/game.wasm", "wb") as file:
    file.write(code)
assert (
    word(cluster.send("PUT", "/v1/modules/game", code))
    == word(cluster.send("PUT", "/v1/keys/{ann}/items", inventory))
    == "committed"
)
tried = json.loads(
    subprocess.run(
        [BINARY, "try", "--json", path, "run", *args, "--set", "{ann}/items=" + inventory],
        capture_output=True,
    ).stdout
)
real = cluster.send("POST", "/v1/call", {"procedure": "game.run", "args": args, **tried["declare"]})
assert real["status"] in ("committed", "aborted"), real
conclude(word(tried) != word(real), f"`try` says {word(tried)}, and the cluster {word(real)}")
