"""Detours that delay what they carry, by as much as `delays_s` has for its kind at the time."""

import collections
import contextlib
import queue
import socket
import threading
import time

delays_s = collections.defaultdict(float)


def spawn(target, *arguments):
    threading.Thread(target=target, args=arguments, daemon=True).start()


def carry(source, sink, kind):
    line = queue.Queue()

    def deliver():
        with contextlib.suppress(OSError):
            for due, data in iter(line.get, None):
                time.sleep(max(0, due - time.monotonic()))
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)

    sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    spawn(deliver)
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            line.put((time.monotonic() + delays_s[kind], data))
    line.put(None)


def detour(port, there, back):
    """Gives an address that leads to the port, with those kinds of delay."""

    def serve():
        while True:
            near = server.accept()[0]
            try:
                far = socket.create_connection(("127.0.0.1", port))
            except OSError:
                near.close()
                continue
            spawn(carry, near, far, there)
            spawn(carry, far, near, back)

    server = socket.create_server(("127.0.0.1", 0))
    spawn(serve)
    return f'"127.0.0.1:{server.getsockname()[1]}"'
