"""While one partition of three is down, a third of the calls that declare nothing and have no id
are refused, whatever their keys.

Each call adds 1 to one key on a partition that is up. CONTROL=1 gives the calls an id with that
key's tag.
CASE=command uses `lockstep call --discover`, which makes an id of its own. CASE=clients takes
the four clients in turn, which do too.
"""

import collections
import itertools
import json
import os
import time

from client_drivers import COMMANDS, Driver, brief, command
from common import CONTROL
from harness import Cluster, conclude, tag_on, word
from script_module import SCRIPT_MODULE, arguments

cluster = Cluster(partitions=3)
assert word(cluster.send("PUT", "/v1/modules/m", SCRIPT_MODULE)) == "committed"
tag, new_id = f"{{{tag_on(0, 3)}}}", cluster.dated_ids()
IS_BY_CLIENTS = os.environ.get("CASE") == "clients"
clients = itertools.cycle([Driver(language) for language in COMMANDS if IS_BY_CLIENTS])


def calls(count):
    body = {
        "procedure": "m.run",
        "args": arguments([("add", tag + "/coins", "1")]),
        "timeout_ms": 2000,
    }

    def send():
        if os.environ.get("CASE") == "command":
            options = ["--discover", "--json", *(["--id", new_id(tag)] if CONTROL else [])]
            return json.loads(command("call", "m.run", *body["args"], *options).stdout)
        return cluster.send("POST", "/v1/call", {**body, "id": new_id(tag)} if CONTROL else body)

    if IS_BY_CLIENTS:
        ids = ({"id": new_id(tag)} if CONTROL else {} for _ in range(count))
        return collections.Counter(brief(next(clients).send(op="call", **body, **it)) for it in ids)
    return collections.Counter(word(send()) for _ in range(count))


assert calls(20)["committed"] == 20
time.sleep(1)
cluster.kill(*[f"rep-2-{zone}" for zone in range(3)])
time.sleep(3)
answers = calls(60)
assert answers["committed"], "the key is stuck"
needed = 60 if IS_BY_CLIENTS else 57
conclude(
    answers["committed"] < needed, f"calls whose only key is on partition 0 got {dict(answers)}"
)
