"""A program with Python's blocking client closes it in its handler of SIGTERM. If the signal comes
while that thread is handing a request to the client, the handler waits for ever for a lock that its
own thread holds.
CONTROL=1 has the handler only raise, and closes the client afterwards.
"""

import os
import random
import signal
import subprocess
import sys
import time

from common import CONTROL, PORT, SRC, Cluster, conclude

PROGRAM = f"""
import faulthandler, signal, sys, lockstep
faulthandler.register(signal.SIGUSR1, all_threads=False)
def stop(*_):
    {"pass" if CONTROL else "client.close()"}
    sys.exit()
with lockstep.connect_blocking("127.0.0.1:{PORT}") as client:
    signal.signal(signal.SIGTERM, stop)
    print(flush=True)
    while True:
        client.get("coins")
"""

cluster, stack, turns = Cluster(), "", 0
while turns < 150 and not stack:
    turns += 1
    program = subprocess.Popen(
        [sys.executable, "-c", PROGRAM],
        env={**os.environ, "PYTHONPATH": f"{SRC}/clients/python/src"},
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
    )
    assert program.stdout.readline()
    time.sleep(random.uniform(0.03, 0.06))
    program.terminate()
    try:
        program.wait(15)
    except subprocess.TimeoutExpired:
        program.send_signal(signal.SIGUSR1)
        time.sleep(0.5)
        program.kill()
        stack = program.stderr.read().decode() or "no stack"
        print(stack)
conclude(stack, f"{'one' if stack else 'none'} of {turns} programs hung after SIGTERM")
