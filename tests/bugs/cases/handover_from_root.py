"""A cluster whose nodes run as their own user, as under the package's units. A node comes in
as root and is handed over, as "Under systemd" in docs/resizing.md says. It must run as root.

CASE=backup  `join` as root makes the new partition's folders in a backup folder root's. After the
             hand-over its replicas cannot write there, and the backup stops for good.
CASE=note    `replace` as root leaves a note in /dev/shm that is root's. The unit's process can keep
             no note until the machine reboots, so a mere crash beside a dead peer stops all writes.
CONTROL=1 runs the command as the nodes' user.
"""

import os
import shutil
import signal
import subprocess
import time

from common import BINARY, CONTROL, PORT, conclude, say, until
from site3 import HOSTS, Site

USER, CASE = 61001, os.environ.get("CASE", "backup")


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
if CASE == "backup":
    target, new = f"{site.top}/backup", [f"rep-1-{zone}" for zone in range(3)]
    os.mkdir(target, 0o700)
    os.chown(target, USER, USER)
    site.must("backup", "--to", target)
    site.must("certs", "--partitions", 2, "--host", ",".join(HOSTS))
    resize = site.begin("resize", "--partitions", 2, "--yes")
    assert until(lambda: "waiting for" in resize.said(), 30)
    for name, host in zip(new, HOSTS, strict=True):
        site.api[name] = f"{host}:{PORT + 10}"
        site.copy(host, f"certs/{name}.pem")
        os.chown(f"{site.etc(host)}/certs/{name}.pem", USER, USER)
        site.by_hand("join", name, "--port", PORT + 10)
    assert resize.wait(90) == 0, resize.said()
    site.must("backup", "--to", target)
    for name in new:
        site.hand_over(name)
    for number in range(20):
        site.must("put", f"key{number}", 1)
    time.sleep(15)
    site.show("status")
    restored = site.must("restore", "--from", target, "--dir", f"{site.top}/drill").split("\n")[0]
    say(restored)
    conclude("Restored 20 rows" not in restored, f"15 s after 20 puts: {restored}")
else:
    site.stop("seq-0-2", how=signal.SIGKILL)
    shutil.rmtree(site.folder("seq-0-2"))
    site.forget_notes("seq-0-2")
    site.by_hand("replace", "seq-0-2")
    site.must("status", "--wait", 60)
    site.hand_over("seq-0-2")
    site.must("put", "a", 1)
    time.sleep(5)
    site.stop("seq-0-1", how=signal.SIGKILL)
    site.must("put", "a", 2)
    site.stop("seq-0-2", how=signal.SIGKILL)
    site.start("seq-0-2")
    serves = until(lambda: not site.run("put", "a", 3).returncode, 40)
    site.show("status")
    conclude(not serves, "no write for 40 s after a process restarted beside a dead sequencer")
