"""A machine that reaches the cluster's ports for clients, but its peer ports only once `open` is
called. Until then its packets wait.
"""

import contextlib
import re
import socket
import threading

ESTABLISHED = 1


class Firewall:
    def __init__(self, cluster):
        self.routes, self.is_open = {}, threading.Event()

        def divert(found):
            port = cluster.free.pop()
            self.routes[port] = int(found[1])
            return f'peer = "127.0.0.1:{port}"'

        self.file = re.sub(r'peer = "127.0.0.1:(\d+)"', divert, cluster.file)
        for port, target in self.routes.items():
            threading.Thread(
                target=self.serve,
                args=(socket.create_server(("127.0.0.1", port)), target),
                daemon=True,
            ).start()

    def open(self):
        self.is_open.set()

    def serve(self, server, target):
        while True:
            threading.Thread(
                target=self.admit, args=(server.accept()[0], target), daemon=True
            ).start()

    def admit(self, near, target):
        self.is_open.wait()
        # What a caller sent before it gave up never arrives.
        if near.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] != ESTABLISHED:
            return near.close()
        try:
            far = socket.create_connection(("127.0.0.1", target))
        except OSError:
            return near.close()
        for pair in ((near, far), (far, near)):
            pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=self.carry, args=pair, daemon=True).start()

    @staticmethod
    def carry(source, sink):
        try:
            while data := source.recv(65536):
                sink.sendall(data)
        except OSError:
            pass
        for end in (source, sink):
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)
