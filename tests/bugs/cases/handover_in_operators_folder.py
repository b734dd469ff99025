"""As handover_from_root.py, in a folder that is the operator's and the nodes' group's.

docs/backup.md gives `install -d -o OPERATOR -g lockstep -m 770 FOLDER`. The backup starts before
new nodes have been handed over. The folders that those make get the operator as their owner, and
no write for the group. So the backup fails for good.
It must run as root. CONTROL=1 joins as the nodes' user.
"""

import os
import shutil
import signal
import subprocess
import time

from common import BINARY, CONTROL, PORT, conclude, say, until
from site3 import HOSTS, Site

USER = 61001


class Units(Site):
    def spawn(self, name, user, *words, env=None):
        log = open(f"{self.top}/{name}.log", "a")
        self.processes[name] = subprocess.Popen(
            [f"{self.top}/lockstep", *map(str, words), *self.flags(self.host(name))],
            env=env or {},
            user=user,
            group=user,
            extra_groups=[],
            cwd="/",
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
        )

    def start(self, *names):
        for name in names:
            self.spawn(name, USER, "node", "--name", name)

    def by_hand(self, command, name, *more):
        words = [command, name, "--host", self.host(name), *more]
        env = {**self.env(), "LOCKSTEP_CA": f"{self.etc(self.host(name))}/certs/ca.pem"}
        self.spawn(name, USER if CONTROL else 0, *words, env=env)

    def hand_over(self, name):
        self.stop(name, how=signal.SIGINT)
        subprocess.run(["chown", "-R", f"{USER}:{USER}", self.var(self.host(name))])
        self.start(name)
        self.must("status", "--wait", 60)


def install(site):
    os.chmod(site.top, 0o755)
    shutil.copy(BINARY, f"{site.top}/lockstep")
    for host in HOSTS:
        subprocess.run(["chown", "-R", f"{USER}:{USER}", f"{site.top}/{host}"], check=True)


site = Units("--partitions", 1, "--lanes", 1, before=install)
site.must("status", "--wait", 60)
target, new = f"{site.top}/backup", [f"rep-1-{zone}" for zone in range(3)]
os.mkdir(target)
os.chown(target, 0, USER)
os.chmod(target, 0o770)
site.must("certs", "--partitions", 2, "--host", ",".join(HOSTS))
resize = site.begin("resize", "--partitions", 2, "--yes")
assert until(lambda: "waiting for" in resize.said(), 30)
for name, host in zip(new, HOSTS, strict=True):
    site.api[name] = f"{host}:{PORT + 10}"
    site.copy(host, f"certs/{name}.pem")
    os.chown(f"{site.etc(host)}/certs/{name}.pem", USER, USER)
    site.by_hand("join", name, "--port", PORT + 10)
assert resize.wait(90) == 0, resize.said()
# Either partition may be the first to upload.
site.processes["rep-0-0"].send_signal(signal.SIGSTOP)
first = site.begin("backup", "--to", target)
until(lambda: os.path.exists(f"{target}/progress"), 10)
site.processes["rep-0-0"].send_signal(signal.SIGCONT)
say(first.wait(90), first.said()[-300:])
for name in new:
    site.hand_over(name)
site.must("put", "key", 1)
time.sleep(5)
subprocess.run(["ls", "-lna", target])
done = site.run("backup", "--to", target, "--retention", "1d")
conclude(done.returncode, f"after the hand-over: {done.stderr.strip()[-300:]}")
