"""A TCP relay that can stand for a slow link, a balancer, or a place where requests lie."""

import socket
import threading
import time
from collections.abc import Callable
from contextlib import suppress

CHUNK_BYTES = 1 << 15


class Relay:
    """Joins each connection to the address that `target` then gives.

    Replies flow at `bytes_per_s` on each connection. A connection that sends `holds` passes on
    nothing more until `release`, and is then left open, so that what it has sent is served.
    """

    def __init__(
        self,
        target: Callable[[], str],
        port: int = 0,
        bytes_per_s: float = float("inf"),
        holds: bytes | None = None,
    ) -> None:
        self._target, self._bytes_per_s, self._holds = target, bytes_per_s, holds
        self._sockets = [socket.create_server(("127.0.0.1", port), backlog=512)]
        self.address = f"127.0.0.1:{self._sockets[0].getsockname()[1]}"
        self.release = threading.Event()
        threading.Thread(target=self._accept, daemon=True).start()

    def close(self) -> None:
        self.release.set()
        for it in self._sockets:
            hang_up(it)
            it.close()

    def _accept(self) -> None:
        with suppress(OSError):
            while near := self._sockets[0].accept()[0]:
                host, _, port = self._target().rpartition(":")
                try:
                    far = socket.create_connection((host, int(port)))
                except OSError:
                    near.close()
                    continue
                self._sockets += near, far
                for pump in self._ask, self._reply:
                    threading.Thread(target=pump, args=(near, far), daemon=True).start()

    def _ask(self, near: socket.socket, far: socket.socket) -> None:
        was_held = False
        with suppress(OSError):
            far.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while chunk := near.recv(CHUNK_BYTES):
                if self._holds and self._holds in chunk:
                    was_held = self.release.wait()
                far.sendall(chunk)
        if not was_held:
            hang_up(far)

    def _reply(self, near: socket.socket, far: socket.socket) -> None:
        with suppress(OSError):
            near.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while chunk := far.recv(CHUNK_BYTES):
                time.sleep(len(chunk) / self._bytes_per_s)
                near.sendall(chunk)
        hang_up(near)


def hang_up(end: socket.socket) -> None:
    with suppress(OSError):
        end.shutdown(socket.SHUT_RDWR)
