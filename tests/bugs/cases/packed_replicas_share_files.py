"""Connections without a token stop the replicas of packed processes, in all three zones.

A node lets its clients have half of its limit on open files, and callers without a token an eighth,
so that they cannot starve the disk. In a packed process every replica takes those shares of the
one limit. Here each zone's ten replicas share a process with a limit of 2,048 files, and each
replica gets 250 connections that send nothing, for 25 s. The replicas cannot open their next
table, and stop for good. With CONTROL=1 each replica has its own process, with the same limit and
the same connections.

With CASE=clients the cluster is open, four replicas share a limit of 4,096 files, and each has
1,100 ordinary clients, which read one row of bounded age and keep their connections.
"""

import atexit
import contextlib
import glob
import os
import re
import resource
import socket
import subprocess
import time
import tomllib

from common import BINARY, CONTROL, PORT, conclude, say, scratch, until

CLIENTS = os.environ.get("CASE") == "clients"
PARTITIONS, LIMIT, EACH = (4, 4096, 1100) if CLIENTS else (10, 2048, 250)
assert resource.getrlimit(resource.RLIMIT_NOFILE)[0] > 15_000, "this script needs more open files"
top = scratch()
folder = top + "/c"
up = subprocess.Popen(
    [BINARY, "up", "--dir", folder, "--port", str(PORT), "--partitions", str(PARTITIONS)]
    + ["--lanes", "1", *([] if CLIENTS else ["--secure"]), *([] if CONTROL else ["--packed"])],
    stdout=open(top + "/up.log", "w"),
    stderr=subprocess.STDOUT,
    preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (LIMIT, LIMIT)),
)


@atexit.register
def close():
    up.terminate()
    up.wait()
    for note in glob.glob(
        f"/dev/shm/lockstep-{tomllib.load(open(folder + '/cluster.toml', 'rb'))['id']}-*"
    ):
        os.remove(note)


assert until(lambda: "ready at" in open(top + "/up.log").read(), 90), open(top + "/up.log").read()
nodes = tomllib.load(open(folder + "/cluster.toml", "rb"))["node"]
ports = [int(it["api"].split(":")[1]) for it in nodes if it["name"].startswith("rep")]
env = {"LOCKSTEP_ENDPOINT": nodes[0]["api"]}
if not CLIENTS:
    env["LOCKSTEP_CA"] = folder + "/certs/ca.pem"
    env["LOCKSTEP_TOKEN"] = open(folder + "/certs/root.token").read().strip()
keys = [f"{{p{n}}}/coins" for n in range(80)]


def command(*words):
    return subprocess.run([BINARY, *words], env=env, capture_output=True, text=True, timeout=60)


def write_everywhere():
    rows = "".join(f"{key},{time.time_ns()}\n" for key in keys)
    open(top + "/rows.csv", "w").write("key,value\n" + rows)
    assert command("import", top + "/rows.csv").returncode == 0


def connect(port):
    link = socket.socket()
    link.setblocking(False)
    link.connect_ex(("127.0.0.1", port))
    if CLIENTS:
        body = '{"keys": ["{p0}/coins"], "max_age_ms": 5000}'
        head = f"POST /v1/read HTTP/1.1\r\nhost: 127.0.0.1\r\ncontent-length: {len(body)}\r\n\r\n"
        with contextlib.suppress(OSError):
            link.send((head + body).encode())
    return link


write_everywhere()
links = []
for _ in range(1 if CLIENTS else 3):
    for link in links:
        link.close()
    links = [connect(port) for _ in range(EACH) for port in ports]
    time.sleep(24 if CLIENTS else 8)
for link in links:
    link.close()

is_read = until(lambda: command("get", *keys).returncode == 0, 20)
logs = "".join(open(it).read() for it in glob.glob(folder + "/logs/*"))
errors = [line[28:260] for line in logs.split("\n") if "ERROR" in line or line.startswith("error")]
say(*errors[:2])
stopped = sorted(set(re.findall(r"(rep-\d+-\d) has stopped", logs)))


def listens(port):
    with socket.socket() as link:
        return link.connect_ex(("127.0.0.1", port)) == 0


dead = sum(not listens(port) for port in ports)
conclude(
    dead or not is_read,
    f"after the connections were closed, {dead} of {len(ports)} replicas are gone, and a read "
    f"of all partitions works: {bool(is_read)}. {' '.join(stopped)}",
)
