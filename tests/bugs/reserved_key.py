"""docs/api.md reserves a key that is an ordinary one.

It says that `\\xfflockstep/tokens` is `invalid` in any request. The table of tokens is in the catalog, so a write of that key commits, and does no harm.
"""
from harness import *

cluster = Cluster()
documented = r"`\xfflockstep/tokens`" in open(f"{os.path.dirname(os.path.abspath(__file__))}/../../docs/api.md").read()
answer = word(cluster.send("PUT", "/v1/keys/%FFlockstep/tokens", b"1"))
assert answer in ("committed", "refused:invalid"), f"the set-up failed: {answer}"
conclude(documented != (answer == "refused:invalid"), f"the key is {'' if documented else 'not '}reserved in docs/api.md, and a write of it is {answer}")
