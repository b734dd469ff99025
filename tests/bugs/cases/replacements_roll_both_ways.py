"""A guard: sound replacements serve again whichever release they restart on.

Release 0.2.0 does not record that a claim has been heard, and drops that record. A sequencer and a
replica are replaced, all nodes roll forth and back, and all restart at once. Each round has a new
replacement, of which one node hears only after the replacements have changed their release.
"""

import signal

import hosts
from common import BINARY, conclude, old, until
from hosts import Hosts

RELEASE = old("40f6e8df")
hosts.BINARY = RELEASE
c = Hosts(1, 1)


def settle(step: str) -> None:
    done = c.run("status", "--wait", 60)
    if done.returncode or not until(lambda: c.write() == "committed", 30):
        conclude(True, f"after {step}: {done.stdout}")


def restart(*names: str) -> None:
    c.kill(*names, how=signal.SIGTERM)
    c.start(*names)


for program in (BINARY, RELEASE, BINARY):
    for name, absent in (("seq-0-2", "rep-0-0"), ("rep-0-2", "seq-0-1")):
        c.kill(name, absent, how=signal.SIGTERM)
        c.replace(name)
        assert c.ready(name), c.log(name)
        c.programs[name] = program
        restart(name)
        c.start(absent)
        settle(f"{name} changed its release")
        c.programs[name] = hosts.BINARY
        restart(name)
        settle(f"{name} changed back")
    hosts.BINARY, c.programs = program, {}
    for name in list(c.processes):
        restart(name)
        settle(f"{name} rolled")
    restart(*c.processes)
    settle("all restarted")
conclude(False, "all nodes served after each step")
