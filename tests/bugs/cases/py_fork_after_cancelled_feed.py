"""A server reads the feed at start-up until a timeout, keeps that error to report it, closes the
client and forks a worker. The fork takes 5 s, and the worker hangs when it connects.

CONTROL=1 keeps only the error's text.
"""

import asyncio
import os
import signal

from common import CONTROL, PORT, Cluster, conclude

import lockstep

cluster, problems = Cluster(), []


async def catch_up():
    async with await lockstep.connect(f"127.0.0.1:{PORT}") as client:
        try:
            async with asyncio.timeout(0.5):
                async for _ in client.feed():
                    pass
        except TimeoutError as error:
            problems.append(repr(error) if CONTROL else error)


asyncio.run(catch_up())
if not (worker := os.fork()):
    signal.alarm(15)
    try:
        with lockstep.connect_blocking(f"127.0.0.1:{PORT}") as own:
            own.get("{ann}/coins")
    except BaseException as error:
        print("the worker:", repr(error), flush=True)
        os._exit(3)
    os._exit(0)
code = os.waitstatus_to_exitcode(os.waitpid(worker, 0)[1])
fate = {0: "connects", -signal.SIGALRM: "hangs"}.get(code, "cannot connect")
conclude(code, f"a worker that was forked after the client was closed {fate}")
