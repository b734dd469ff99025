"""Runs a program that can reach nothing but one address, which leads to several ports in turn.

    balancer.py PORT,PORT,... COMMAND... ENDPOINT

The command runs in a network namespace of its own, with that address in place of ENDPOINT.
"""

import fcntl
import itertools
import os
import socket
import struct
import subprocess
import sys
import tempfile
import threading
from collections.abc import Callable
from contextlib import suppress

# By default, no node of a test's cluster has it.
FRONT_PORT = int(os.environ.get("FRONT_PORT", 7000))
SET_FLAGS, UP_AND_RUNNING = 0x8914, 0x41


def splice(source: socket.socket, sink: socket.socket) -> None:
    with suppress(OSError):
        while data := source.recv(1 << 16):
            sink.sendall(data)
    with suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


def forward(listener: socket.socket, dial: Callable[[], socket.socket]) -> None:
    def serve() -> None:
        while True:
            near = listener.accept()[0]
            try:
                far = dial()
            except OSError:
                near.close()
                continue
            for pair in (near, far), (far, near):
                threading.Thread(target=splice, args=pair, daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()


def inside(path: str) -> int:
    def dial() -> socket.socket:
        link = socket.socket(socket.AF_UNIX)
        link.connect(path)
        return link

    fcntl.ioctl(socket.socket(), SET_FLAGS, struct.pack("16sH22x", b"lo", UP_AND_RUNNING))
    forward(socket.create_server(("127.0.0.1", FRONT_PORT)), dial)
    return subprocess.call([*sys.argv[2:-1], f"127.0.0.1:{FRONT_PORT}"])


def outside() -> int:
    ports = itertools.cycle(map(int, sys.argv[1].split(",")))
    with tempfile.TemporaryDirectory() as folder:
        path = f"{folder}/way"
        listener = socket.create_server(path, family=socket.AF_UNIX)
        forward(listener, lambda: socket.create_connection(("127.0.0.1", next(ports))))
        command = ["unshare", "-rn", sys.executable, *sys.argv]
        return subprocess.call(command, env=os.environ | {"BALANCER": path})


if __name__ == "__main__":
    sys.exit(inside(way) if (way := os.environ.get("BALANCER")) else outside())
