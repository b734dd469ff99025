"""A client says *refused* of a payment, and a proxy that repeats the request then makes it.

The replicas are paused, so the sequencers refuse the payments. Once the replicas run again, the
proxy repeats each request to every sequencer, with its metadata and without. The caller has taken
"refused" at its word, and has paid under a new id. CONTROL=1 repeats nothing.

CASE=token creates a token in a secure cluster, by the command and by the Python client. The proxy
repeats that request at once, and passes on the second answer.
"""

import asyncio
import contextlib
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import grpc
from client_drivers import COMMANDS, CONTROL, Driver, brief, command
from common import Cluster, conclude, word

import lockstep
from lockstep.v1 import lockstep_pb2 as pb
from lockstep.v1.tokens_pb2 import Token

OFFSET = 100
EXECUTE = "/lockstep.v1.Lockstep/Execute"
TOKENS = os.environ.get("CASE") == "token"
cluster = Cluster(secure=TOKENS)
ca = Path(cluster.dir, "certs/ca.pem")
ports = [cluster.ports[name] for name in cluster.sequencers]
direct = [("grpc.enable_http_proxy", 0)]
if TOKENS:
    trust = grpc.ssl_channel_credentials(ca.read_bytes())
    channels = {port: grpc.secure_channel(f"127.0.0.1:{port}", trust, direct) for port in ports}
else:
    channels = {port: grpc.insecure_channel(f"127.0.0.1:{port}", direct) for port in ports}
carried = []


class Proxy(grpc.GenericRpcHandler):
    def __init__(self, port):
        self.channel = channels[port]

    def service(self, call):
        metadata = [
            it for it in call.invocation_metadata if it[0].startswith(("lockstep", "authorization"))
        ]

        def unary(request, context):
            if call.method == EXECUTE:
                carried.append((request, metadata))
            try:
                if call.method.endswith("Tokens/Create") and not CONTROL:
                    self.channel.unary_unary(call.method)(request, metadata=metadata)
                reply = self.channel.unary_unary(call.method)(request, metadata=metadata)
            except grpc.RpcError as error:
                context.abort(error.code(), error.details())
            if not call.method.endswith("Describe"):
                return reply
            described = pb.Cluster.FromString(reply)
            for node in described.nodes:
                node.address = f"127.0.0.1:{cluster.ports[node.name] + OFFSET}"
            return described.SerializeToString()

        def note(batch):
            requests = pb.Requests.FromString(batch).requests
            carried.extend((it.SerializeToString(), metadata) for it in requests)
            return batch

        def pipeline(batches, context):
            answers = self.channel.stream_stream(call.method)(map(note, batches), metadata=metadata)
            answers.initial_metadata()
            context.send_initial_metadata(())
            with contextlib.suppress(grpc.RpcError):
                yield from answers

        if call.method.endswith("Pipeline"):
            return grpc.stream_stream_rpc_method_handler(pipeline)
        return grpc.unary_unary_rpc_method_handler(unary)


def await_write(wanted):
    deadline = time.time() + 40
    while not word(cluster.send("PUT", "/v1/keys/probe?timeout_ms=500", b"1")).startswith(wanted):
        assert time.time() < deadline, f"no write was {wanted}"
        time.sleep(0.1)


async def refused_tokens():
    os.environ.update(LOCKSTEP_CA=str(ca), LOCKSTEP_TOKEN=cluster.token)
    done = command("token", "create", "command", "--role", "admin", port=ports[0] + OFFSET)
    print("the command exits with", done.returncode, done.stderr.strip())
    names = {"command"} if done.returncode == 4 else set()
    async with await lockstep.connect(f"127.0.0.1:{ports[0] + OFFSET}") as client:
        try:
            await client.create_token(Token(name="python", role="admin"))
        except lockstep.Error as error:
            print("Python raises", repr(error))
            if isinstance(error, lockstep.Refused):
                names.add("python")
    return names


servers = [grpc.server(ThreadPoolExecutor(16), [Proxy(port)]) for port in ports]
for server, port in zip(servers, ports, strict=True):
    if TOKENS:
        pem = ca.with_name("seq-0-0.pem").read_bytes()
        server.add_secure_port(
            f"127.0.0.1:{port + OFFSET}", grpc.ssl_server_credentials([(pem, pem)])
        )
    else:
        server.add_insecure_port(f"127.0.0.1:{port + OFFSET}")
    server.start()
if TOKENS:
    made = asyncio.run(refused_tokens()) & {
        it["name"] for it in cluster.send("GET", "/v1/tokens")["tokens"]
    }
    for server in servers:
        server.stop(0)
    conclude(made, f"tokens that were refused and created: {sorted(made)}")

clients = {language: Driver(language, ports[0] + OFFSET) for language in COMMANDS}
for language, client in clients.items():
    first = client.pay("{warm}", timeout_ms=30_000)
    assert brief(first) == "committed", (language, first)

cluster.signal(signal.SIGSTOP, *cluster.replicas)
await_write("refused")
refused = {}
for language, client in clients.items():
    keys = (f"{{{language}}}/{number}" for number in range(20))
    answers = ((key, client.pay(key, timeout_ms=1000)) for key in keys)
    refused[language] = next(key for key, it in answers if it["status"] == "refused")
    client.close()
cluster.signal(signal.SIGCONT, *cluster.replicas)
await_write("committed")
time.sleep(1)

assert all(any(key.encode() in it for it, _ in carried) for key in refused.values())
for request, metadata in [] if CONTROL else carried:
    for channel in channels.values():
        for kept in (metadata, []):
            with contextlib.suppress(grpc.RpcError):
                channel.unary_unary(EXECUTE)(request, metadata=kept, timeout=10)
read = cluster.send("POST", "/v1/read", {"keys": list(refused.values())})
assert read["status"] == "committed", read
paid = [row["key"] for row in read.get("rows", [])]
for server in servers:
    server.stop(0)
conclude(bool(paid), f"payments that were refused and made: {paid}")
