"""Plain JavaScript gives an order number where the options belong: `execute(pay, 17)`. The
TypeScript client drops it without a word, so the repeat pays again. `rollBack("shop", 1)`, which is
how Python and Rust spell it, restores version 2. It needs node, and clients/typescript built (`npm
ci` there). CONTROL=1 writes `{ id: 17 }` and `{ to: 1 }`.
"""

import os
import subprocess

from common import CONTROL, PORT, SRC, Cluster, conclude
from harness import module

index = SRC + "/clients/typescript/dist/src/index.js"
assert os.path.exists(index), "run `npm ci` in clients/typescript"
cluster = Cluster()
for extra in (0, 1, 2):
    assert (
        cluster.send("PUT", "/v1/modules/shop", module(b"\x01" * extra + b"\x41\0"))["status"]
        == "committed"
    )
order, version = ("{ id: 17 }", "{ to: 1 }") if CONTROL else ("17", "1")
subprocess.run(
    [
        "node",
        "--input-type=module",
        "-e",
        f"""
import {{ connect, Update }} from "{index}";
const client = await connect("127.0.0.1:{PORT}");
const mistake = (error) => {{ if (!(error instanceof TypeError)) throw error; }};
for (const _ of [1, 2])
  await client.execute(new Update().add("{{ann}}/coins", 100), {order}).catch(mistake);
await client.rollBack("shop", {version}).catch(mistake);
client.close();""",
    ],
    check=True,
    timeout=60,
)
coins = cluster.send("GET", "/v1/keys/{ann}/coins").get("value")
current = cluster.send("GET", "/v1/modules")["modules"][0]
conclude(
    coins == "200" or (current["version"] == 4 and current["origin"] != 1),
    f"order 17 of 100 coins left {coins}, and after a roll-back to 1, version "
    f"{current['version']} has the code of {current['origin']}",
)
