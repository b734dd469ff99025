"""A game server builds URLs from names such as `ann#2`, with a library that sends them as they are
(Python's http.client, or Node's http.request with `path`). The node drops all from the `#` on in
silence: it deletes another key, and answers a second order with the first one's commit.
CONTROL=1 escapes the `#`.
"""

from common import CONTROL, Cluster, conclude

HASH = "%23" if CONTROL else "#"
cluster, wrong = Cluster(), []
puts = [{"key": key, "put": "sharp"} for key in ("{ann}/i/sword", "{ann}/i/sword#2")]
assert cluster.update(puts)["status"] == "committed"
deleted = cluster.send("DELETE", "/v1/keys/{ann}/i/sword" + HASH + "2")
left = [it["key"] for it in cluster.send("POST", "/v1/read", {"prefixes": ["{ann}/i/"]})["rows"]]
if deleted["status"] == "committed" and left != ["{ann}/i/sword"]:
    wrong.append(f"the deletion of sword#2 committed, and left {left}")

for order in "12":
    put = cluster.send("PUT", "/v1/keys/{ann}/title?id={ann}order" + HASH + order, "gold")
    assert order == "2" or put["status"] in ("committed", "refused"), put
    if order == "1":
        assert cluster.send("DELETE", "/v1/keys/{ann}/title")["status"] == "committed"
if put["status"] == "committed" and "value" not in cluster.send("GET", "/v1/keys/{ann}/title"):
    wrong.append("order#2 was answered committed, and never ran")
conclude(wrong, "; ".join(wrong) or "each request did what it said")
