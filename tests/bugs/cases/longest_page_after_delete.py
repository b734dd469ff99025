"""A procedure removes one of three rows, and then asks for a page with the greatest limit, 16,384.

Its call declares the whole prefix as written, and still aborts with `undeclared_key`. No
declaration can make it commit.
CONTROL=1 asks for 16,383 rows.
"""

from common import CONTROL, deploy
from harness import Cluster, conclude, word

cluster = Cluster()
deploy(cluster, "pages")
rows = [{"key": f"{{ann}}/{n}", "put": "1"} for n in range(3)]
assert word(cluster.send("POST", "/v1/update", {"mutations": rows})) == "committed"
answer = cluster.send(
    "POST",
    "/v1/call",
    {
        "procedure": "pages.remove_and_list",
        "write_prefixes": ["{ann}/"],
        "args": ["{ann}/", 16383 if CONTROL else 16384, "{ann}/1"],
    },
)
assert answer["status"] in ("committed", "aborted"), answer
conclude(answer.get("result") != "2", f"the call gave {answer}")
