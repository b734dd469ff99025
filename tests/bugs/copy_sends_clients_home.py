"""A write that is sent to a copy of a cluster lands in production.

The set-up is that of restore_drill_by_names.py. The replacement is silent while a copy starts, so
it has not rejected that copy yet. The copy lists its address, and a client goes there.
"""

import os
import shutil
import signal
import tempfile
import threading
import time

from harness import PORT, conclude
from restore_drill import lockstep, running, set_up, start, start_all, stop, write


def signal_replacement(number):
    for node in running["d"]:
        node.send_signal(number)


def write_to_a_copy():
    stop("abd")
    shutil.copytree("a", "copy-a")
    start_all("abd")
    write("new")
    signal_replacement(signal.SIGSTOP)
    threading.Timer(4, signal_replacement, [signal.SIGCONT]).start()
    start("copy-a", 0)
    time.sleep(2)
    answer = lockstep("put --timeout 10 {x} staging", "copy-a", LOCKSTEP_ENDPOINT=f"host1:{PORT}")
    write("newer")
    return answer, lockstep("get {x}")


with tempfile.TemporaryDirectory(dir="/var/tmp") as folder:
    os.chdir(folder)
    try:
        set_up(["host1", "host2", "host3"])
        answer, found = write_to_a_copy()
    finally:
        stop(running)
conclude(found == "staging", f"the copy's client got `{answer}`, and production has `{found}`")
