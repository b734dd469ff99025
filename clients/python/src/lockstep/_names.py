"""Turning a node's address into the places that grpcio is to dial.

grpcio's own resolver keeps a stale answer for 30 s, or for minutes if the name was missing for a
while. So the client asks the system's resolver, as the other clients do.
"""

import asyncio
import socket
from concurrent.futures import Future
from contextlib import suppress
from threading import Thread
from urllib.parse import urlsplit


async def resolve(address: str) -> list[str]:
    """Gives entries for a target of the scheme `ipv6:`. Raises `OSError` or `ValueError`."""
    host = port = None
    with suppress(ValueError):
        parts = urlsplit(f"//{address}")
        host, port = parts.hostname, parts.port
    if not host or port is None:
        raise ValueError("it is not HOST:PORT")

    def look_up(flags: int) -> list[str]:
        found = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM, flags=flags)
        # A target can list only one family, and grpcio dials a mapped address over IPv4.
        mapped = {socket.AF_INET: "::ffff:"}
        return [f"[{mapped.get(family, '')}{at[0]!s}]:{port}" for family, *_, at in found]

    with suppress(socket.gaierror):
        return look_up(socket.AI_NUMERICHOST)

    def work() -> None:
        try:
            places.set_result(look_up(0))
        except OSError as error:
            places.set_exception(error)

    # The loop's own executor may be busy with the program's work, and ends with the main thread.
    places: Future[list[str]] = Future()
    places.set_running_or_notify_cancel()
    Thread(target=work, daemon=True).start()
    return await asyncio.wrap_future(places)
