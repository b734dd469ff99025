"""A replacement replica gets a dead sequencer's address, and clients then fail on a sound cluster.

They take it for that sequencer, though its status names a replica, and they take its refusal
`not_a_sequencer` as final. CONTROL=1 gives the replacement an unused address.
"""

import shutil
from collections import Counter

from client_drivers import COMMANDS, CONTROL, Driver, brief
from common import PORT, Cluster, conclude
from disk_mishaps import require

cluster = Cluster()
cluster.kill("seq-0-0", "rep-0-0")
shutil.rmtree(f"{cluster.dir}/rep-0-0")
cluster.ports["rep-0-0"] = port = PORT + 100 if CONTROL else PORT
cluster.spawn("rep-0-0", "replace", "rep-0-0", "--host", "localhost", "--port", str(port))
require(cluster.ready("rep-0-0", seconds=30), "the replacement does not serve")
answers = Counter()
for language in [*COMMANDS] * 10:
    client = Driver(language, cluster.ports["seq-0-1"])
    answers[language, brief(client.pay("{ann}/coins"))] += 1
    client.close()
conclude(any(answer != "committed" for _, answer in answers), str(dict(answers)))
