"""An update aborts by the rules of 0.2.0 after the epoch that `upgrade finalise` prints.

A `delete_first` after a deletion aborts in format 17 and commits in format 18. Its sequencer
prepares it by the format that it knows then, which may be older than that of the update's epoch.
CONTROL=1 sends the updates only once the command has returned.
"""

import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import hosts
from common import BINARY, CONTROL, conclude, old
from hosts import Hosts, ask, group

hosts.BINARY = old("40f6e8df")
c = Hosts(1, 1)
hosts.BINARY = c.program = BINARY
for name in c.ports:
    c.kill(name, how=signal.SIGTERM)
    c.start(name)
    assert not c.run("status", "--wait", 60).returncode
end = Event()


def delete_until_end(number):
    port, prefix, outcomes = c.ports[group("seq", 0)[number % 3]], f"{{q{number}}}/", []
    rows = [{"key": f"{prefix}{row:03}", "put": "1"} for row in range(900)]
    assert ask(port, "/v1/update", {"mutations": rows})["status"] == "committed"
    for row in range(0, 890, 3):
        deletions = [{"key": rows[row]["key"], "delete": True}, {"key": prefix, "delete_first": 2}]
        answer = ask(port, "/v1/update", {"mutations": deletions})
        if "position" in answer:
            outcomes.append((answer["position"]["epoch"], answer["status"]))
        if end.is_set():
            break
    return outcomes


said = c.run("upgrade", "finalise").stdout if CONTROL else None
with ThreadPoolExecutor(12) as pool:
    jobs = [pool.submit(delete_until_end, number) for number in range(12)]
    time.sleep(0.5)
    said = said or c.run("upgrade", "finalise").stdout
    time.sleep(0.5)
    end.set()
since = int(re.search(r"in force since epoch (\d+)", said)[1])
later = [(epoch, status) for job in jobs for epoch, status in job.result() if epoch >= since]
assert any(status == "committed" for _, status in later), "no update ran in the new format"
aborted = sorted(epoch for epoch, status in later if status == "aborted")
conclude(aborted, f"the new format began in epoch {since}, and updates aborted in epochs {aborted}")
