"""After a change of the CA by the guide, the feed stops for good once the replicas have restarted,
and the console says UNAVAILABLE.

A reader follows the feed and a console page is open while the CA is changed in the three steps of
docs/security.md. Then the replicas are restarted one at a time, each after `status --wait`. An
earlier rolling restart has had the sequencers ask every replica, as hedges under load do too. They
go on dialling each with the CA that they read then. The reader here opens new connections with the
present ca.pem, and tries all three sequencers.
CONTROL=1 renews the certificates under the same CA.
"""

import json
import os
import secrets
import threading
import time

from common import CONTROL, conclude, say, until
from site3 import HOSTS, Site

site = Site()
feed = site.must("token", "create", "history", "--role", "feed")
sequencers, replicas = [[n for n in site.names if n.startswith(role)] for role in ("seq", "rep")]
console = {}


def page(name, cursor):
    return site.ask(
        name, "/v1/changes" + (f"?from={cursor}" if cursor else ""), token=feed, patience=10
    )


def watch():
    while True:
        console.update(site.ask("seq-0-0", "/v1/overview"))
        time.sleep(1)


def delivered(seconds):
    """Writes a row, and says at which sequencers the feed gives it."""
    key, gave, last = "{a}/" + secrets.token_hex(4), set(), {}
    answer = until(
        lambda: (
            (a := site.ask("seq-0-0", "/v1/update", {"mutations": [{"key": key, "put": "1"}]}))[
                "status"
            ]
            == "committed"
            and a
        ),
        10,
    )

    def ask_all():
        for name in set(sequencers) - gave:
            last[name] = page(name, "{epoch}.{index}".format(**answer["position"]))
            key in json.dumps(last[name].get("transactions")) and gave.add(name)
        return len(gave) == len(sequencers)

    until(ask_all, seconds)
    return gave, last


def step(files):
    for host in HOSTS:
        site.copy(host, *files(host))
    time.sleep(6)
    assert len(delivered(10)[0]) == 3, "the feed stopped before any restart"


def restart_replicas(meanwhile=lambda: None):
    for name in replicas:
        site.stop(name)
        meanwhile()
        site.start(name)
        site.must("status", "--wait", 30)


assert until(lambda: "cursor" in page("seq-0-0", None), 20)
restart_replicas(lambda: delivered(20))
assert len(delivered(20)[0]) == 3
threading.Thread(target=watch, daemon=True).start()
assert until(lambda: console.get("health") == "healthy", 20)

site.must("certs", *([] if CONTROL else ["--new-ca"]))
step(lambda host: ["certs/ca.pem"])
step(lambda host: [f"certs/{name}.pem" for name in site.on(host)])
CONTROL or os.rename(site.desk + "/certs/ca-new.pem", site.desk + "/certs/ca.pem")
step(lambda host: ["certs/ca.pem"])
restart_replicas()

gave, last = delivered(70)
say("lockstep status:", site.must("status").splitlines()[0])
say("the console:", console["health"], "-", console["headline"])
for name in sorted(set(sequencers) - gave):
    say(name, last[name].get("reason"))
conclude(
    len(gave) < 3 or console["health"] == "unavailable",
    f"within 70 s, {len(gave)} of 3 sequencers gave a new write in the feed, and the console "
    f"says {console['health']}",
)
