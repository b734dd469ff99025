"""A cluster is founded anew at all the old addresses, and its running clients must be told.

They name their own cluster in each call, so the new one refuses those. Yet each must let it judge
the history mark. This guards the rule that keeps writes out of other clusters from going too far.
"""

from client_drivers import COMMANDS, Driver, brief
from common import Cluster, conclude

old = Cluster()
old_id = old.send("GET", "/v1/cluster")["id"]
clients = {language: Driver(language) for language in COMMANDS}
assert all(brief(it.pay("{ann}", timeout_ms=30_000)) == "committed" for it in clients.values())
old.kill(*old.names)
new = Cluster()
assert new.send("GET", "/v1/cluster")["id"] != old_id
answers = {language: brief(it.pay("{ann}", timeout_ms=10_000)) for language, it in clients.items()}
conclude(set(answers.values()) != {"refused:history_changed"}, str(answers))
