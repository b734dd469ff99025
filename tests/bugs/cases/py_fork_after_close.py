"""A server checks its stored feed cursor at start-up, keeps the refusal to report it, closes the
client and forks its workers. Every worker is told that it was forked "while a Lockstep client was
open", and can never connect.
It is done a hundred times, since a worker can also hang if grpcio is still shutting down.
CONTROL=1 keeps only the refusal's text.
"""

import os
import signal

from common import CONTROL, PORT, Cluster, conclude

import lockstep

cluster = Cluster()


def fork_after_close():
    with lockstep.connect_blocking(f"127.0.0.1:{PORT}") as client:
        try:
            next(client.feed("1.0"))
            raise SystemError("recording was off, so the feed should have refused")
        except lockstep.Refused as error:
            problems.append(str(error) if CONTROL else error)
    if not (worker := os.fork()):
        signal.alarm(20)
        try:
            with lockstep.connect_blocking(f"127.0.0.1:{PORT}") as own:
                own.get("{ann}/coins")
        except BaseException as error:
            print("the worker:", repr(error), flush=True)
            os._exit(3)
        os._exit(0)
    return os.waitpid(worker, 0)[1]


problems = []
status = next(filter(None, (fork_after_close() for _ in range(100))), 0)
conclude(
    status != 0,
    f"a worker that was forked after the client was closed {'cannot' if status else 'can'} connect",
)
