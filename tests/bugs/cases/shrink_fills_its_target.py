"""A shrink that cannot fit is not refused. It fills its target until trades there get `disk_full`.

Two partitions hold 75 MB each, and the first has room for 120. The script needs `unshare`.
CONTROL=1 has larger disks.
"""

import base64
import os
import subprocess
import time
from collections import Counter

from common import BINARY, CONTROL, conclude, harness, word
from hosts import ask
from volumes import Volumes

c = Volumes(1024 if CONTROL else 256, partitions=2, on=("rep-0",))
port = c.ports["seq-0-0"]
for batch in range(150):
    values = [{"base64": base64.b64encode(os.urandom(1000)).decode()} for _ in range(1000)]
    rows = [{"key": f"{{p{batch}-{row}}}", "put": value} for row, value in enumerate(values)]
    assert word(ask(port, "/v1/update", {"mutations": rows}, patience=12)) == "committed"

trade = {"mutations": [{"key": f"{{{harness.tag_on(0, 2)}}}/coins", "add": 1}], "timeout_ms": 1000}
command = [BINARY, "resize", "--endpoint", f"127.0.0.1:{port}", "--yes", "--partitions", "1"]
shrink = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
answers, last = Counter(), None
while (shrink.poll() is None or last != "committed") and answers.total() < 1200:
    answers[last := word(ask(port, "/v1/update", trade))] += 1
    time.sleep(0.1)
shrink.kill()
conclude(
    answers["refused:disk_full"] > 0,
    f"ten trades a second got {dict(answers)}. {shrink.communicate()[0].splitlines()[-1]}",
)
