"""A procedure pages through 200 small rows, ten at a time, under a prefix that its call declares.

With an admin's token it commits. With a game server's token (role `application`, without `--read`)
the very same call aborts as `too_large`, although it is far within every limit. CONTROL=1 uses
pages of 20, so that there are under 17.
"""

from common import CONTROL, deploy
from harness import Cluster, conclude, word

cluster = Cluster(secure=True)
deploy(cluster, "pages")
game = cluster.grant("game", "application", ["pages.count"])
rows = [{"key": f"{{ann}}/items/{n:03}", "put": "1"} for n in range(200)]
assert word(cluster.send("POST", "/v1/update", {"mutations": rows})) == "committed"

call = {
    "procedure": "pages.count",
    "args": ["{ann}/items/", 20 if CONTROL else 10],
    "read_prefixes": ["{ann}/items/"],
}
assert cluster.send("POST", "/v1/call", call).get("result") == "200"
answer = cluster.send("POST", "/v1/call", call, token=game)
assert answer["status"] in ("committed", "aborted"), answer
conclude(
    answer.get("result") != "200",
    f"the admin's call counted 200 rows, and the application's gave {answer}",
)
