"""A Java or C# client never works through a tunnel or published port that has its node's address.

That is `ssh -L 7400:127.0.0.1:7400` to a cluster of `lockstep up`. The client takes the address
for the node's own, and waits for ever for a second sequencer. CONTROL=1 uses another local port.
"""

import json
import os
import subprocess
import sys

from client_drivers import THIN, conform
from common import CONTROL, PORT, SRC, Cluster, conclude

PAY = {"op": "update", "mutations": [["add", "{ann}/coins", 1]], "timeout_ms": 8000}

cluster, answers = Cluster(), {}
for language in THIN:
    command = conform(language)
    done = subprocess.run(
        [sys.executable, f"{SRC}/tests/end-to-end/balancer.py", str(PORT), *command, "ENDPOINT"],
        env=os.environ | {"FRONT_PORT": str(PORT + 99 if CONTROL else PORT)},
        input=f"{json.dumps([PAY])}\n" * 2,
        capture_output=True,
        text=True,
        timeout=90,
    )
    lines = done.stdout.splitlines()
    assert len(lines) == 3, done
    answers[language] = json.loads(lines[2])[0]
failed = {name: it for name, it in answers.items() if it["status"] != "committed"}
conclude(failed, f"a payment through the tunnel: {answers}")
