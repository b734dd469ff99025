"""What is left of H86. A program's handler of SIGTERM makes one last write with Python's blocking
client, and then closes it. If the signal comes while that thread is handing a request to the
client, the write waits for ever for a lock that its own thread holds.
CONTROL=1 has the handler only close the client.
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
    {"pass" if CONTROL else "client.execute(lockstep.Update().put('server/1', 'offline'))"}
    client.close()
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
        assert not program.wait(15), (program.returncode, program.stderr.read())
    except subprocess.TimeoutExpired:
        program.send_signal(signal.SIGUSR1)
        time.sleep(0.5)
        program.kill()
        stack = program.stderr.read().decode() or "no stack"
        print(stack)
conclude(stack, f"{'one' if stack else 'none'} of {turns} programs hung after SIGTERM")
