"""A cold copy of a cluster, started at other addresses, joins production and harms it.

Three hosts serve, and one is replaced. The cluster is stopped, every folder is copied, and
production restarts. The copies then start with all addresses changed in their cluster file. They
remember the replacement's address, and join production through it.

It needs root, since each host gets its own /dev/shm and /etc/hosts.
"""

import os
import shlex
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from harness import BINARY, PORT, conclude

running = {}


def on(host, command):
    """The command line that runs `command` as on that host."""
    Path(f"shm-{host}").mkdir(exist_ok=True)
    names = "copy-hosts" if host.startswith("copy") else "hosts"
    mounts = f"mount --bind shm-{host} /dev/shm && mount --bind {names} /etc/hosts"
    return ["unshare", "-m", "sh", "-c", f"{mounts} && exec {command}"]


def lockstep(words, host="client", **env):
    command = on(host, shlex.join(["timeout", "25", BINARY, *shlex.split(words)]))
    done = subprocess.run(command, text=True, capture_output=True, env=os.environ | env)
    return (done.stdout + done.stderr).strip()


def start(host, zone, how="node --name"):
    names = [f"{role}-{group}-{zone}" for role in ("seq", "rep") for group in (0, 1)]
    files = f"--cluster {host}/etc/cluster.toml --dir {host}/data"
    with open(f"{host}.log", "a") as log:
        commands = [on(host, f"{BINARY} {how} {name} {files}") for name in names]
        running[host] = [subprocess.Popen(it, stdout=log, stderr=log) for it in commands]


def start_all(hosts):
    for zone, host in enumerate(hosts):
        start(host, zone)


def stop(hosts):
    nodes = [node for host in list(hosts) for node in running.pop(host, [])]
    for step in ("terminate", "wait"):
        for node in nodes:
            getattr(node, step)()


def is_healthy(within_s):
    end = time.time() + within_s
    while not lockstep("status").startswith("healthy"):
        if time.time() > end:
            return False
        time.sleep(1)
    return True


def write(value):
    if not is_healthy(40):
        print("the set-up failed")
        sys.exit(2)
    for tag in range(20):
        lockstep(f"put {{k{tag}}}/v {value}")


def set_up(hosts):
    for file, digit in (("hosts", 1), ("copy-hosts", 2)):
        Path(file).write_text("".join(f"127.0.0.{digit}{n} host{n}\n" for n in (1, 2, 3)))
    lockstep(f"plan --partitions 2 --lanes 2 --memory-mb 512 --port {PORT} {' '.join(hosts)}")
    lockstep("certs " + " ".join(f"--host 127.0.0.{last}" for last in (14, 21, 22, 23)))
    os.environ.update(
        LOCKSTEP_ENDPOINT=f"{hosts[0]}:{PORT},{hosts[0]}:{PORT + 4}",
        LOCKSTEP_CA=os.path.abspath("certs/ca.pem"),
        LOCKSTEP_TOKEN=Path("certs/root.token").read_text().strip(),
    )
    for host in "abcd":
        shutil.copytree("certs", f"{host}/etc/certs")
        shutil.copy("cluster.toml", f"{host}/etc")
    start_all("abc")
    time.sleep(2)
    lockstep("init")
    for host in "abcd":
        shutil.copy("cluster.toml", f"{host}/etc")
    write("old")
    time.sleep(11)
    stop("c")
    start("d", 2, how="replace --host 127.0.0.14")
    write("old")


def harm_of_a_copy(hosts):
    stop("abd")
    copies = [f"copy-{host}" for host in "abd"]
    for host, copy in zip("abd", copies, strict=True):
        shutil.copytree(host, copy)
        file = Path(copy, "etc/cluster.toml")
        file.write_text(file.read_text().replace("127.0.0.1", "127.0.0.2"))
    start_all("abd")
    write("new")

    start_all(copies)
    for _ in range(8):
        lockstep("put --timeout 1 {k2}/v x")
        time.sleep(0.5)
    endpoint = f"{hosts[0].replace('127.0.0.1', '127.0.0.2')}:{PORT}"
    lockstep("put --timeout 3 {x}/staging from-the-copy", "copy-client", LOCKSTEP_ENDPOINT=endpoint)
    harm = [] if is_healthy(5) else ["production was not healthy beside the copy"]
    stop([*copies, *"abd"])
    start_all("abd")
    if not is_healthy(20):
        has_forked = any("forked" in Path(f"{host}.log").read_text() for host in "abd")
        harm.append("it stayed down after a restart" + ", with a forked log" * has_forked)
    elif lockstep("get {k1}/v") != "new":
        harm.append("it lost acknowledged writes")
    elif lockstep("get {x}/staging") == "from-the-copy":
        harm.append("a write to the copy landed in it")
    return harm


def drill(hosts):
    with tempfile.TemporaryDirectory(dir="/var/tmp") as folder:
        os.chdir(folder)
        try:
            set_up(hosts)
            harm = harm_of_a_copy(hosts)
        finally:
            stop(running)
    conclude(bool(harm), "; ".join(harm) or "the copy did no harm")


if __name__ == "__main__":
    drill(["127.0.0.11", "127.0.0.12", "127.0.0.13"])
