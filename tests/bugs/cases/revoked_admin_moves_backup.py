"""A revoked admin token changes the configuration, and so has all rows backed up to a target of its
own.

Configuration.Change is served by a sequencer that has not yet compared its tokens. Two stories,
each on a cluster of its own: 1. A sequencer is down while a leaked admin token is revoked, and then
restarts. The token's holder keeps calling it meanwhile. 2. The root token is revoked. The CA is
changed while the cluster is stopped, and the sequencers are started before the replicas.
CONTROL=1 stops the sequencer only after the revocation, and renews the certificates under the same
CA.
"""

import os

os.environ.update(GRPC_ENABLE_FORK_SUPPORT="0")
import glob
import re
import shutil
import threading
import time

import grpc
from common import CONTROL, PORT, conclude, say, until
from site3 import HOSTS, Site

OPTIONS = [("grpc.enable_http_proxy", 0), ("grpc.use_local_subchannel_pool", 1)]


def field(number, data):
    size = len(data)
    return (
        bytes([number << 3 | 2, *([size] if size < 128 else [size & 127 | 128, size >> 7])]) + data
    )


def keep_asking(site, token, name, meanwhile):
    """Asks for a backup to the folder `stolen`, again and again. Says whether the cluster took that
    target."""
    target, done = site.top + "/stolen", threading.Event()
    os.makedirs(target, exist_ok=True)
    for label in filter(
        os.path.isfile, glob.glob(site.top + "/own/*")
    ):  # `lockstep backup --to` writes it on the caller's side.
        shutil.copy(label, target)
    trust = grpc.ssl_channel_credentials(open(site.desk + "/certs/ca.pem", "rb").read())

    def ask():
        while not done.wait(0.002):
            with grpc.secure_channel(site.api[name], trust, OPTIONS) as channel:
                while not done.is_set():
                    try:
                        channel.unary_unary("/lockstep.v1.Configuration/Change")(
                            b"\x10\x01" + field(3, field(1, target.encode())),
                            metadata=[("authorization", "Bearer " + token)],
                            timeout=2,
                        )
                        done.set()
                    except grpc.RpcError as error:
                        if "connect" in error.details():
                            break

    threads = [threading.Thread(target=ask) for _ in range(2)]
    [thread.start() for thread in threads]
    try:
        meanwhile()
    finally:
        done.set()
        [thread.join() for thread in threads]
    if target not in site.must("config"):
        return False
    say(re.search(r"backup .*", site.must("config"))[0])

    def files():
        return [path for path in glob.glob(target + "/**", recursive=True) if os.path.isfile(path)]

    until(lambda: not site.run("backup", "--check", target).returncode, 10)
    say(
        len(files()),
        "files there;",
        site.run("backup", "--check", target).stdout.strip(),
        "; status:",
        site.must("status").split("\n")[0],
    )
    say("the row is in them:", any(b"swordfish" in open(path, "rb").read() for path in files()))
    return True


def missed_revocation(site):
    for attempt in range(1, 41):
        leaked = site.must("token", "create", f"leaked{attempt}", "--role", "admin")
        CONTROL or site.stop("seq-0-2")
        site.must("token", "revoke", f"leaked{attempt}")
        site.stop("seq-0-2")
        if keep_asking(
            site,
            leaked,
            "seq-0-2",
            lambda: (site.start("seq-0-2"), site.must("status", "--wait", 30)),
        ):
            return f"at restart {attempt} of a sequencer that had missed the revocation"


def new_ca_while_stopped(site):
    root, site.token = site.token, site.must("token", "create", "operator", "--role", "admin")
    site.must("token", "revoke", "root")
    site.stop(*site.names)
    site.must("certs", *([] if CONTROL else ["--new-ca"]))
    for host in HOSTS:
        site.copy(host, "certs/ca.pem", *(f"certs/{name}.pem" for name in site.on(host)))

    def start():
        site.start(*(name for name in site.names if name.startswith("seq")))
        time.sleep(4)
        site.start(*(name for name in site.names if name.startswith("rep")))
        assert site.ready()

    if keep_asking(site, root, "seq-0-2", start):
        return "with the root token, after a change of the CA"


showed = []
for number, story in enumerate([missed_revocation, new_ca_while_stopped]):
    site = Site(port=PORT + 20 * number)
    site.must("put", "{a}/secret", "swordfish")
    site.must("backup", "--to", site.top + "/own")
    showed.append(story(site))
    say(story.__name__, showed[-1])
    site.stop(*site.names)
conclude(
    any(showed),
    "a revoked token moved the backup "
    + (", and ".join(filter(None, showed)) or "in neither story"),
)
