"""`token create` and `token revoke` fail if they meet a sequencer that has no leader for a moment.

Two of three sequencers are paused for 3.4 s, and meanwhile the third is asked for a token.
CONTROL=1 asks once they are back.
"""

import signal
import threading
import time

from common import CONTROL, conclude
from site3 import Site

site = Site()
site.must("put", "probe", "1")


def send(how):
    for name in ["seq-0-1", "seq-0-2"]:
        site.processes[name].send_signal(how)


assert site.ask("seq-0-0", "/v1/tokens")["tokens"]
time.sleep(2)
send(signal.SIGSTOP)
resume = threading.Timer(3.4, send, [signal.SIGCONT])
resume.start()
time.sleep(0.9)
if CONTROL:
    resume.join()
    assert site.value("probe")
made = site.ask("seq-0-0", "/v1/tokens", {"name": "late", "role": "read-only"}, patience=15)
resume.join()
conclude("secret" not in made, "it gave a token" if "secret" in made else f"it said {made}")
