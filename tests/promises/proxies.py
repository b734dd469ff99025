"""Puts `lockstep proxy` between the callers of resizes.py and the cluster, and harms it."""

import contextlib
import ctypes
import os
import random
import signal
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from calls import wait_for

COUNT = 3
FIRST_PORT = 90
CLONE_NEWNET = 0x40000000


def relay(listener, dial):
    """Joins each connection to one that `dial` makes, as a TCP load balancer does."""

    def copy(source, target):
        with contextlib.suppress(OSError):
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 16):
                target.sendall(data)
        for end in (source, target):
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    def join(near):
        with near, contextlib.suppress(OSError), dial() as far:
            back = threading.Thread(target=copy, args=(far, near), daemon=True)
            back.start()
            copy(near, far)
            back.join()

    def accept():
        while True:
            threading.Thread(target=join, args=(listener.accept()[0],), daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return f"127.0.0.1:{listener.getsockname()[1]}"


def dial(address):
    host, port = address.split(":")
    return socket.create_connection((host, int(port)))


def listen():
    return socket.create_server(("127.0.0.1", 0))


def leave_network():
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET):
        raise RuntimeError(f"no network namespace: {os.strerror(ctypes.get_errno())}")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


class Proxies:
    """With `one_address`, they run in a network of their own, whose only way out is a balancer."""

    def __init__(self, run, one_address):
        self.run, self.cluster, self.one_address = run, run.cluster, one_address
        self.home, self.starts = ThreadPoolExecutor(1), 0
        if one_address:
            self.home.submit(leave_network).result()
            self.balancer = relay(self.home.submit(listen).result(), self.dial_sequencer)
        self.processes, self.addresses = [None] * COUNT, []
        self.inner = [f"127.0.0.1:{run.options.port + FIRST_PORT + at}" for at in range(COUNT)]
        for at, inner in enumerate(self.inner):
            self.addresses.append(self.outer(inner) if one_address else inner)
            self.start(at)

    def outer(self, inner):
        return relay(listen(), lambda: self.home.submit(dial, inner).result())

    def dial_sequencer(self):
        return dial(random.choice(list(self.cluster.addresses("seq").values())))

    def start(self, at):
        def is_ready():
            if not self.processes[at] or self.processes[at].poll() is not None:
                self.starts += 1
                way = f"--endpoint={self.balancer}" if self.one_address else self.cluster.endpoint()
                command = (f"proxy-{self.starts}", "proxy", "--listen", self.inner[at], way)
                self.processes[at] = self.home.submit(self.cluster.spawn, *command).result()
            return "ready" in self.cluster.output(f"proxy-{self.starts}")

        wait_for(is_ready, "a proxy")

    def harm(self, rng):
        """The first is spared, so that one lives through all the cluster's faults."""
        time.sleep(rng.uniform(0.5, 5))
        for process in self.processes:
            if process.poll() is not None:
                raise RuntimeError(f"a proxy has ended by itself, with {process.returncode}")
        at = rng.randrange(1, COUNT)
        number = rng.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM, signal.SIGSTOP])
        self.run.record["events"].append((f"proxy: {number.name}",))
        self.processes[at].send_signal(number)
        if number == signal.SIGSTOP:
            time.sleep(rng.choice([0.2, 2, 6, 25]) * rng.random())
            self.processes[at].send_signal(signal.SIGCONT)
        else:
            self.processes[at].wait(15)
            self.start(at)
