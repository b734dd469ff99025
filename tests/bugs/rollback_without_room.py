"""Bad code cannot be rolled back or disabled while callers hold all of the API's memory.

In an open cluster all callers are one tenant, so no token can be revoked first. The same holds in a secure cluster
if the administrator's own token is the one without room. Here idle connections fill the least budget.
"""
from traffic import *
from rawh2 import *

cluster = Tuned({"memory_mb": 512})
# Many modules, so that their list is no small answer.
for name, code in [("shop", RETURNS_NOTHING), ("shop", LOOPS_FOR_EVER)] + [(f"m{n}", RETURNS_NOTHING) for n in range(20)]:
    assert word(cluster.send("PUT", f"/v1/modules/{name}", code)) == "committed"


def connect(node):
    link = Link(cluster, node)
    stream = link.open("/openapi.json", "HEAD", END_STREAM)
    while stream not in link.ended:
        link.read_frame()
    return link

def command(*words):
    ended = subprocess.run([BINARY, *words, "--endpoint", f"127.0.0.1:{PORT}"], capture_output=True, text=True)
    print(f"`{' '.join(words)}` exits with {ended.returncode}: {(ended.stdout + ended.stderr).strip():.150}")
    return ended.returncode == 0

links = [connect(node) for node in cluster.sequencers for _ in range(750)]
assert {cluster.pay("ann", node) for node in cluster.sequencers} == {"refused:overloaded"}, "set-up: there is still room"
calls = [("GET", "/v1/modules"), ("POST", "/v1/procedures/m0.run/disable"), ("POST", "/v1/modules/shop/rollback")]
print("over HTTP:", answers := [word(cluster.send(*call)) for call in calls])
commands = [command("rollback", "shop", "--to", "2"), command("disable", "shop.run")]
assert cluster.pay("ann") == "refused:overloaded", "set-up: room came back"
failed = commands.count(False) + len(answers) - answers.count("committed")
conclude(failed > 0, f"{failed} of 5 ways to stop bad code failed")
