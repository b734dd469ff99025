"""Hearing the bytes of a connection.

grpcio tells only of whole messages, so a large one on a slow link looks like silence. A channel
that must tell the two apart dials a tap on the loopback, which passes its bytes on unread.
"""

import asyncio
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, closing, suppress

from ._names import resolve

CHUNK_BYTES = 256 << 10


@asynccontextmanager
async def tap(address: str, heard: Callable[[], None]) -> AsyncIterator[str]:
    """Gives a place that leads one connection to `address`, and calls `heard` as bytes return."""
    accepted: asyncio.Queue[tuple[asyncio.StreamReader, asyncio.StreamWriter]] = asyncio.Queue()

    async def join() -> None:
        near_in, near_out = await accepted.get()
        server.close()
        with closing(near_out), suppress(OSError, ValueError):
            far_in, far_out = await dial(address)
            sending = asyncio.create_task(splice(near_in, far_out, lambda: None))
            try:
                await splice(far_in, near_out, heard)
            finally:
                sending.cancel()
                far_out.transport.abort()

    server = await asyncio.start_server(lambda *ends: accepted.put_nowait(ends), "127.0.0.1", 0)
    joining = asyncio.create_task(join())
    try:
        yield f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
    finally:
        server.close()
        joining.cancel()
        await asyncio.wait([joining])
        while not accepted.empty():
            accepted.get_nowait()[1].close()


async def dial(address: str) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
    """Tries each place that the name stands for."""
    for place in await resolve(address):
        host, _, port = place.removeprefix("[").removeprefix("::ffff:").rpartition("]:")
        with suppress(OSError):
            return await asyncio.open_connection(host, port)
    raise ConnectionError(f"cannot connect to {address}")


async def splice(
    source: asyncio.StreamReader, sink: asyncio.StreamWriter, heard: Callable[[], None]
) -> None:
    with closing(sink), suppress(OSError):
        while chunk := await source.read(CHUNK_BYTES):
            heard()
            sink.write(chunk)
            await sink.drain()
