"""A token with the role `explain` keeps a backup from starting, and holds up exports, with a few
calls a second.

`GetRecord` opens a snapshot to fetch the module's code, and then closes it. If the caller gives up
in between, as at a deadline or on Ctrl-C, nobody closes it, and it holds one of the replica's eight
leases for 30 s. Leases are not shared out by token. The token makes five calls a second to each
replica, and gives each up after 100 ms. With CONTROL=1 it waits for each answer instead.
"""

import struct
import subprocess
import threading
import time

from common import CONTROL, PORT, Cluster, conclude, lockstep, word
from rawh2 import END_STREAM, RST_STREAM, Link, field, grpc_frame
from script_module import SCRIPT_MODULE, arguments

cluster = Cluster(secure=True)
admin = {
    "LOCKSTEP_CA": cluster.dir + "/certs/ca.pem",
    "LOCKSTEP_TOKEN": cluster.token,
    "LOCKSTEP_ENDPOINT": f"127.0.0.1:{PORT}",
}
developer, nightly = cluster.grant("developer", "explain"), cluster.grant("nightly", "backup")
lockstep("config", "--recording", "on", env=admin)
assert word(cluster.send("PUT", "/v1/modules/s", SCRIPT_MODULE)) == "committed"
at = cluster.send(
    "POST", "/v1/call", {"procedure": "s.run", "args": arguments([("put", "{a}/x", "1")])}
)["position"]
request, done, calls = (
    grpc_frame(field(1, at["epoch"]) + field(2, at["index"])),
    threading.Event(),
    [],
)


def explain(replica):
    link = Link(cluster, replica, developer)
    while not done.is_set():
        stream = link.open("/lockstep.v1.Feed/GetRecord")
        link.write(stream, request, END_STREAM)
        calls.append(stream)
        while CONTROL and stream not in link.ended:
            link.read_frame()
        time.sleep(0.1)
        link.ping()
        if stream not in link.ended:
            link.frame(
                RST_STREAM, 0, stream, struct.pack(">I", 8)
            )  # CANCEL, as any gRPC client sends at its deadline
        time.sleep(0.1)


callers = [threading.Thread(target=explain, args=(it,), daemon=True) for it in cluster.replicas]
[it.start() for it in callers]
time.sleep(5)
began, results = time.time(), {}


def attempt(name, env, *command):
    try:
        ran = lockstep(name, *command, env=env, check=False, seconds=80)
        results[name] = (ran.returncode, round(time.time() - began, 1), ran.stderr.strip()[-200:])
    except subprocess.TimeoutExpired:
        results[name] = ("still waiting", 80, "")


commands = [
    threading.Thread(target=attempt, args=it)
    for it in [
        ("export", {**admin, "LOCKSTEP_TOKEN": nightly}),
        ("backup", admin, "--to", cluster.dir + "/backup"),
    ]
]
[it.start() for it in commands], [it.join() for it in commands]
assert all(it.is_alive() for it in callers), "a caller has failed"
done.set()
[it.join() for it in callers]
conclude(
    any(code or seconds > 15 for code, seconds, _ in results.values()),
    f"beside {len(calls)} calls, on a cluster with one row: {results}",
)
