"""A command that ended without an outcome is repeated as it advises, but after its record has expired.

`lockstep put` is sent as the partition pauses. It runs once the partition is back, and the key is then changed.
The repeat must not write the old value again. `request_ttl_s` is 2 to keep this short.
"""
import re
import shlex
from disk_mishaps import *

cluster = Tuned({"request_ttl_s": 2})


def command(*arguments):
    endpoint = f"127.0.0.1:{cluster.ports['seq-0-0']}"
    return subprocess.run([BINARY, *arguments, "--endpoint", endpoint], capture_output=True, text=True)


def signal_replicas(number):
    for name in cluster.replicas:
        cluster.processes[name].send_signal(number)


# An attempt that comes after the pause has been noticed is refused, and proves nothing.
for _ in range(10):
    require(cluster.ready(*cluster.names), "the partition did not come back")
    time.sleep(1)
    signal_replicas(signal.SIGSTOP)
    advice = re.search("repeat it with (.*)", command("put", "owner", "ann").stderr)
    signal_replicas(signal.SIGCONT)
    if advice:
        break
require(advice, "no attempt ended without an outcome")
require(cluster.ready(*cluster.names), "the partition did not come back")
require("ann" in command("get", "owner").stdout, "the first attempt did not run")
require(command("put", "owner", "bob").returncode == 0, "the second write failed")
time.sleep(35)
print(f"the repeat with {advice[1]} got:", command("put", "owner", "ann", *shlex.split(advice[1])).stderr.strip())
owner = command("get", "owner").stdout.strip()
require(owner, "no read committed")
conclude("bob" not in owner, f"after the repeat, the key holds {owner}")
