"""While the sequencers are frozen, the proxy holds some requests for 3 s, whatever their
`timeout_ms`.

They are a payment whose history mark is newer than the proxy's, as after a call to a node or
another proxy, and a deploy without a version. CONTROL=1 leaves out the mark, and names the version.
"""

import signal
import time

from common import CONTROL, PORT, Cluster, conclude, harness, word
from proxying import PROXY_PORT, ask, connect, proxy

# isort: split
import grpc

from lockstep.v1 import lockstep_pb2 as pb

cluster = Cluster()
proxy(cluster)
link, payment = connect(), {"mutations": [{"key": "{ann}/coins", "add": 1}]}
assert word(ask(link, "POST", "/v1/update", payment).json) == "committed"
direct = ask(connect(PORT), "POST", "/v1/update", payment)
assert word(direct.json) == "committed"
mark = {} if CONTROL else {"lockstep-history": direct.headers["lockstep-history"]}
cluster.signal(signal.SIGSTOP, *cluster.sequencers)


def timed(*request):
    began = time.time()
    return word(ask(link, *request).json), round(time.time() - began, 2)


def timed_read_over_grpc():
    execute = grpc.insecure_channel(f"127.0.0.1:{PROXY_PORT}").unary_unary(
        "/lockstep.v1.Lockstep/Execute", pb.Request.SerializeToString, pb.Answer.FromString
    )
    began = time.time()
    answer = execute(
        pb.Request(read=pb.Read(keys=[b"k"]), timeout_ms=200), metadata=[*mark.items()]
    )
    return answer.reason.code, round(time.time() - began, 2)


deploy = f"/v1/modules/shop?timeout_ms=200&version={int(CONTROL)}"
answers = [
    timed("POST", "/v1/update", {**payment, "timeout_ms": 200}, mark),
    timed("PUT", deploy, harness.RETURNS_NOTHING),
    timed("GET", "/v1/modules?timeout_ms=200"),
    timed_read_over_grpc(),
]
conclude(any(took > 1.5 for _, took in answers), f"with timeout_ms=200, in seconds: {answers}")
