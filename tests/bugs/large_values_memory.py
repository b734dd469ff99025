"""A replica passes the least budget under large values, with no fault and with nearly empty shares.

The load is the promise check's: calls, updates and reads of values of up to 256 KiB. It needs Go, and shows the bug only in some runs.
"""
from harness import *

check = os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises")
settings = "memory_mb = 512,cache_mb = 1,checkpoint_interval_s = 2,epoch_interval_ms = 5"
flags = ["-seed", "197516", "-worlds", "large,huge,fee,tally", "-faults", "calm", "-seconds", "170", "-lanes", "1", "-partitions", "2"]
done = subprocess.run(["go", "run", ".", "-lockstep", BINARY, "-port", str(PORT), "-settings", settings, *flags],
                      cwd=check, capture_output=True, text=True)
print(done.stdout + done.stderr)
passed = [line.removeprefix("BROKEN F7 ") for line in done.stdout.split("\n") if line.startswith("BROKEN F7 ")]
if not passed and done.returncode:
    sys.exit(2)
conclude(bool(passed), "; ".join(passed) or "no node passed its budget")
