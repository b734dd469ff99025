"""An indexer follows the feed through its proxy, and after each page reads the changed row with a
`max_age_ms`. Such a read is to show all that any caller of that proxy has seen.

But the proxy passes the feed on unread, so a trailing replica gives the row from before the change.
Here the replica in the proxy's zone hears its peers late. CONTROL=1 has it hear on time.
"""

import re
import time

from common import CONTROL, Cluster, conclude
from delays import delays_s, detour
from proxying import ask, connect, proxy

LATE = "rep-0-1"


class Detoured(Cluster):
    def spawn(self, name, *arguments):
        def divert(found):
            port = int(found[1])
            is_late = port == self.ports[LATE] + 1
            if is_late == (name == LATE):
                return found[0]
            return "peer = " + detour(port, *(("late", "none") if is_late else ("none", "late")))

        text = open(f"{self.dir}/cluster.toml").read()
        with open(f"{self.dir}/{name}.toml", "w") as file:
            file.write(re.sub(r'peer = "127.0.0.1:(\d+)"', divert, text))
        super().spawn(name, *arguments, "--cluster", f"{self.dir}/{name}.toml")


cluster, link, back = Detoured(), connect(), []
proxy(cluster, LOCKSTEP_ZONE="1")
cursor = ask(link, "GET", "/v1/changes").json["cursor"]
delays_s["late"] = 0 if CONTROL else 0.2
for sales in range(1, 9):
    # The replica catches up with what the last read has shown.
    time.sleep(0.6)
    assert cluster.update([{"key": "{ann}/sales", "add": 1}])["status"] == "committed"
    page = {}
    while not page.get("transactions"):
        page = ask(link, "GET", f"/v1/changes?from={cursor}").json
        cursor = page["cursor"]
    answer = ask(link, "GET", "/v1/keys/{ann}/sales?max_age_ms=60000").json
    assert answer["status"] == "committed", answer
    if int(answer.get("value", 0)) < sales:
        back.append((sales, answer.get("value")))
conclude(back, f"{len(back)} of 8 reads were older than what the feed had just given: {back[:3]}")
