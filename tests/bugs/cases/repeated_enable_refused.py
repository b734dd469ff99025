"""The repeat of a committed `enable` that names its version is refused for good.

A procedure is disabled, a deploy removes it, and the operator enables its name again, as the
message of `catalog_full` advises. The answer is lost, so the request is sent again. It is refused
as `not_deployed`, although it has committed. CONTROL=1 deploys code that keeps the procedure.
"""

from common import CONTROL, conclude, word
from harness import RETURNS_NOTHING, RETURNS_THE_ROW, Cluster

cluster = Cluster()
without = RETURNS_NOTHING.replace(b"\3run", b"\3new")
code = RETURNS_THE_ROW if CONTROL else without
assert word(cluster.send("PUT", "/v1/modules/m", RETURNS_NOTHING)) == "committed"
assert word(cluster.send("POST", "/v1/procedures/m.run/disable")) == "committed"
assert word(cluster.send("PUT", "/v1/modules/m", code)) == "committed"
enable = "/v1/procedures/m.run/enable?version=4"
first, repeat = (word(cluster.send("POST", enable)) for _ in range(2))
assert first == "committed"
conclude(repeat != first, f"the first copy was {first}, and its repeat {repeat}")
