"""A cluster made by `lockstep up`, signals to its nodes, and `lockstep bench`."""

import atexit
import contextlib
import glob
import http.client
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time

from common import BINARY, PORT


def set_up_failed(text):
    print("set-up failed:", text)
    sys.exit(2)


class Up:
    def __init__(self, *flags):
        self.dir, self.benches, self.restarted = tempfile.mkdtemp(prefix="stress-"), [], []
        self.up = subprocess.Popen(
            [BINARY, "up", "--dir", self.dir + "/c", "--port", str(PORT), *map(str, flags)],
            stdout=open(self.dir + "/up.out", "w"),
            stderr=subprocess.STDOUT,
        )
        self.pids = {}
        atexit.register(self.close)
        end = time.time() + 90
        while not re.search("^ready", open(self.dir + "/up.out").read(), re.M):
            if time.time() > end or self.up.poll() is not None:
                set_up_failed("no cluster: " + open(self.dir + "/up.out").read())
            time.sleep(0.1)
        for path in glob.glob(f"/proc/{self.up.pid}/task/*/children"):
            for pid in open(path).read().split():
                words = open(f"/proc/{pid}/cmdline").read().split("\0")
                self.pids[words[words.index("--name") + 1]] = int(pid)
        text = open(self.dir + "/c/cluster.toml").read()
        self.id = re.search(r'^id = "(\w+)"', text, re.M)[1]
        self.api = {
            re.search(r'name = "(.*)"', it)[1]: re.search(r'api = "(.*)"', it)[1]
            for it in text.split("[[node]]")[1:]
        }

    def close(self):
        for process in [it.process for it in self.benches] + self.restarted:
            process.kill(), process.wait()
        if self.up.poll() is None:
            self.signal(signal.SIGCONT, *self.pids)
            self.up.terminate()
            try:
                self.up.wait(15)
            except subprocess.TimeoutExpired:
                self.up.kill(), self.up.wait()
        for note in glob.glob(f"/dev/shm/lockstep-{getattr(self, 'id', 'none')}-*"):
            os.remove(note)
        shutil.rmtree(self.dir, ignore_errors=True)

    def named(self, prefix):
        return sorted(it for it in self.pids if it.startswith(prefix))

    def signal(self, number, *names):
        for name in names:
            with contextlib.suppress(ProcessLookupError, KeyError):
                os.kill(self.pids[name], number)

    def pause(self, seconds, *names):
        self.signal(signal.SIGSTOP, *names)
        time.sleep(seconds)
        self.signal(signal.SIGCONT, *names)

    def kill(self, *names):
        self.signal(signal.SIGKILL, *names)
        for name in names:
            del self.pids[name]

    def start(self, name, *flags, **env):
        log = open(f"{self.dir}/c/logs/{name}.log", "a")
        self.restarted.append(
            subprocess.Popen(
                [BINARY, "node", "--dir", self.dir + "/c", "--name", name, *flags],
                stdout=log,
                stderr=log,
                env={**os.environ, **env},
            )
        )
        self.pids[name] = self.restarted[-1].pid

    def restart(self, name, *flags, **env):
        """A clean stop and a start, after which the node serves."""
        self.signal(signal.SIGTERM, name)
        while self.proc(name, "VmRSS"):
            time.sleep(0.05)
        time.sleep(0.2)
        self.start(name, *flags, **env)
        for _ in range(300):
            if self.status(name).get("serving"):
                return
            time.sleep(0.1)
        set_up_failed(name + " did not serve again")

    def http(self, name, path, body=None, patience=5):
        link = http.client.HTTPConnection(self.api[name], timeout=patience)
        try:
            link.request("POST" if body else "GET", path, json.dumps(body) if body else None)
            return link.getresponse().read().decode()
        except (OSError, http.client.HTTPException):
            return ""
        finally:
            link.close()

    def status(self, name):
        return json.loads(self.http(name, "/v1/status") or "{}")

    def metrics(self, name):
        lines = (
            it.rsplit(" ", 1)
            for it in self.http(name, "/metrics").splitlines()
            if it and it[0] != "#"
        )
        return {key.removeprefix("lockstep_"): float(value) for key, value in lines}

    def proc(self, name, field):
        try:
            return next(
                (
                    int(it.split()[1])
                    for it in open(f"/proc/{self.pids[name]}/status")
                    if it.startswith(field)
                ),
                0,
            )
        except (OSError, KeyError):
            return 0

    def command(self, *words, **options):
        return subprocess.run(
            [BINARY, *map(str, words), "--endpoint", self.api["seq-0-0"]],
            capture_output=True,
            text=True,
            **options,
        )

    def bench(self, flags):
        self.benches.append(Bench(self, flags))
        self.benches[-1].await_measuring()
        return self.benches[-1]


class Bench:
    def __init__(self, cluster, flags):
        self.out = f"{cluster.dir}/bench{len(cluster.benches)}"
        self.process = subprocess.Popen(
            [BINARY, "bench", "--endpoint", cluster.api["seq-0-0"], "--json", *flags.split()],
            stdout=open(self.out + ".json", "w"),
            stderr=open(self.out + ".err", "w"),
        )

    def await_measuring(self):
        while not re.search("^measuring", open(self.out + ".err").read(), re.M):
            if self.process.poll() is not None:
                set_up_failed("the benchmark ended: " + open(self.out + ".err").read()[-1000:])
            time.sleep(0.01)
        self.zero = time.time()

    def until(self, second):
        time.sleep(max(0, self.zero + second - time.time()))

    def result(self):
        self.process.wait()
        try:
            return json.load(open(self.out + ".json"))
        except ValueError:
            set_up_failed("the benchmark gave no result: " + open(self.out + ".err").read()[-1000:])


def total(result, kind, field, first, last):
    """The sum over the measured seconds from `first` to `last`, both included."""
    return sum(it[field] for it in result["classes"][kind]["per_second"][first : last + 1])


def show(result):
    print(
        f"  check passed: {result['checked']} {result['check'].get('problems') or ''}; "
        f"generator late by {result['generator']['late_p99_ms']:.0f} ms at p99"
    )
    for kind, it in result["classes"].items():
        if it["sent"]:
            print(
                f"  {kind}: {it['sent']} sent, {it['failed']} failed, median {it['p50_ms']:.0f} "
                f"ms, {it['reasons']}"
            )
            print(
                "    failed % by second:",
                *(
                    f"{100 * s['failed'] / max(1, s['sent']):.2g}".replace("1e+02", "100")
                    for s in it["per_second"]
                ),
            )
            print(
                "    p99 ms by second:  ",
                *("-" if s["p99_ms"] > 1e8 else round(s["p99_ms"]) for s in it["per_second"]),
                flush=True,
            )


# While the file that SLOW_FILE names exists, the page cache holds nothing and each read takes
# SLOW_US.
SLOW_DISK = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>
static int is_slow(void) { return access(getenv("SLOW_FILE"), F_OK) == 0; }
ssize_t pread64(int file, void *to, size_t size, off64_t at) {
    if (is_slow()) usleep(atoi(getenv("SLOW_US")));
    return syscall(SYS_pread64, file, to, size, at);
}
ssize_t preadv2(int file, const struct iovec *parts, int count, off_t at, int flags) {
    if (is_slow()) { errno = EAGAIN; return -1; }
    return syscall(SYS_preadv2, file, parts, count, at, 0, flags);
}
"""


def slow_disk(cluster, read_ms):
    """The environment for a node whose disk is slow while the file `slow` is in the cluster's
    folder."""
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", "-o", cluster.dir + "/slow.so"],
        input=SLOW_DISK.encode(),
        check=True,
    )
    return {
        "LD_PRELOAD": cluster.dir + "/slow.so",
        "SLOW_FILE": cluster.dir + "/slow",
        "SLOW_US": str(int(read_ms * 1000)),
    }


def drop_host(cluster):
    """The partition that has hosted most, while a drop runs."""
    return int(
        max(cluster.named("rep-"), key=lambda it: cluster.status(it)["counters"]["hosted"]).split(
            "-"
        )[1]
    )


def share_failed(result, kind, first, last):
    return total(result, kind, "failed", first, last) / max(
        1, total(result, kind, "sent", first, last)
    )
