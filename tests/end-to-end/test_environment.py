"""The clients where names move, processes fork, and event loops come and go."""

import fcntl
import json
import os
import socket
import struct
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import grpc
import pytest

from cluster import ROOT, TIMEOUT_S, Cluster, running
from lockstep.v1 import lockstep_pb2 as pb
from test_clients import TIMEOUT_MS, command  # noqa: F401

POD = "pod.test:7400"
# For ioctl on a network interface.
SET_FLAGS, UP_AND_RUNNING = 0x8914, 0x41

PRELUDE = """
import asyncio, multiprocessing, os, threading, lockstep

async def connect():
    return await lockstep.connect(os.environ["LOCKSTEP_ENDPOINT"])

async def work():
    async with await connect() as client:
        await client.get("k")
        print("answered", flush=True)

def report(work):
    try:
        asyncio.run(work())
    except RuntimeError as error:
        print(error, flush=True)

def fork(work):
    worker = multiprocessing.get_context("fork").Process(target=report, args=[work])
    worker.start()
    worker.join(60)
    worker.kill()
    assert worker.exitcode == 0
"""
PROGRAMS = {
    "a fork beside an open client is explained": (
        """
async def main():
    async with await connect() as client:
        await client.get("k")
        fork(work)
        fork(lambda: client.get("k"))
        await work()
asyncio.run(main())
""",
        ["this process was forked", "this process was forked", "answered"],
    ),
    "a fork works before connecting, and after closing": (
        """
async def main():
    async with await connect() as client:
        await client.get("k")
    return client
fork(work)
closed = asyncio.run(main())
fork(work)
""",
        ["answered", "answered"],
    ),
    "a client that has outlived its event loop says so": (
        """
client = asyncio.run(connect())
report(lambda: client.get("k"))
report(work)
""",
        ["this client belongs to another event loop", "answered"],
    ),
    "a blocking client explains a fork, allows one once closed, and need not be closed": (
        """
async def read():
    client.get("k")
client = lockstep.connect_blocking(os.environ["LOCKSTEP_ENDPOINT"])
fork(read)
client.close()
fork(work)
client = lockstep.connect_blocking(os.environ["LOCKSTEP_ENDPOINT"])
print("answered", client.get("k"))
""",
        ["this process was forked", "answered", "answered"],
    ),
    "a fork during other threads' calls is explained too": (
        """
async def read():
    client.get("k")
def keep_reading():
    while not done.is_set():
        client.get("k")
client, done = lockstep.connect_blocking(os.environ["LOCKSTEP_ENDPOINT"]), threading.Event()
for _ in range(8):
    threading.Thread(target=keep_reading).start()
try:
    for _ in range(40):
        fork(read)
finally:
    done.set()
""",
        ["this process was forked"] * 40,
    ),
    "threads have clients of their own": (
        """
for _ in range(3):
    threading.Thread(target=report, args=[work]).start()
""",
        ["answered"] * 3,
    ),
}


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with running("--partitions", "1", "--lanes", "1") as cluster:
        yield cluster


@pytest.mark.parametrize(("program", "expected"), PROGRAMS.values(), ids=PROGRAMS.keys())
def test_python(program: str, expected: list[str], cluster: Cluster) -> None:
    env = cluster.env | {"PYTHONPATH": str(ROOT / "clients/python/src")}
    arguments = [sys.executable, "-c", PRELUDE + program]
    output = subprocess.check_output(arguments, env=env, text=True, timeout=TIMEOUT_S)
    assert [line for line in expected if line not in output] == [], output
    assert output.count("\n") == len(expected), output
    assert output.count("answered") == expected.count("answered"), output


def test_a_client_follows_names_to_new_addresses(command: list[str]) -> None:  # noqa: F811
    """It needs a hosts file of its own, so it runs in new mount and network namespaces."""
    unshare = ["unshare", "--map-root-user", "--mount", "--net"]
    if subprocess.run([*unshare, "true"]).returncode:
        pytest.skip("this machine does not allow namespaces")
    # Go never sends loopback through a proxy, so only a name shows that it ignores this one.
    proxy = {"https_proxy": "http://127.0.0.1:1", "no_proxy": "", "NO_PROXY": ""}
    env = {name: value for name, value in os.environ.items() if "LOCKSTEP" not in name}
    env |= proxy | {"PYTHONPATH": "clients/python/src"}
    arguments = [*unshare, sys.executable, __file__, *command]
    subprocess.check_call(arguments, cwd=ROOT, env=env, timeout=TIMEOUT_S)


def serve(address: str) -> grpc.Server:
    """A cluster of one sequencer, named pod.test, which commits everything with its address."""
    node = pb.Node(name="seq-0-0", address=POD, lane=0)
    cluster = pb.Cluster(partitions=1, lanes=1, nodes=[node]).SerializeToString()
    status = pb.NodeStatus(serving=True, lane_leader=True).SerializeToString()

    def answer(sequence: int) -> pb.Answer:
        return pb.Answer(sequence=sequence, status=pb.STATUS_COMMITTED, result=address.encode())

    def pipeline(frames: Iterator[bytes], context: grpc.ServicerContext) -> Iterator[bytes]:
        context.send_initial_metadata(())
        for frame in frames:
            answers = [answer(it.sequence) for it in pb.Requests.FromString(frame).requests]
            yield pb.Answers(answers=answers).SerializeToString()

    unary = grpc.unary_unary_rpc_method_handler
    calls: dict[str, grpc.RpcMethodHandler[bytes, bytes]] = {
        "Describe": unary(lambda *_: cluster),
        "GetStatus": unary(lambda *_: status),
        "Execute": unary(lambda *_: answer(0).SerializeToString()),
        "Pipeline": grpc.stream_stream_rpc_method_handler(pipeline),
    }
    handler = grpc.method_handlers_generic_handler("lockstep.v1.Lockstep", calls)
    server = grpc.server(ThreadPoolExecutor(4), [handler])
    server.add_insecure_port(POD.replace("pod.test", address))
    server.start()
    return server


def move_a_name(client_command: list[str], hosts: Path) -> None:
    def expect_answer_from(address: str) -> None:
        assert client.stdin and client.stdout
        request = {"op": "read", "keys": ["k"], "timeout_ms": 2 * TIMEOUT_MS}
        print(json.dumps([request]), file=client.stdin, flush=True)
        [answer] = json.loads(client.stdout.readline())
        assert answer.get("result") == address, answer

    with socket.socket() as link:
        fcntl.ioctl(link, SET_FLAGS, struct.pack("16sH14x", b"lo", UP_AND_RUNNING))
    hosts.write_text("127.0.0.1 pod.test\n")
    subprocess.check_call(["mount", "--bind", hosts, "/etc/hosts"])
    server, pipe = serve("127.0.0.1"), subprocess.PIPE
    with subprocess.Popen([*client_command, POD], stdin=pipe, stdout=pipe, text=True) as client:
        try:
            assert client.stdout and json.loads(client.stdout.readline()) == {}
            expect_answer_from("127.0.0.1")
            # While a pod is down, it has no name.
            hosts.write_text("")
            server.stop(None).wait()
            time.sleep(1)
            server = serve("127.0.0.2")
            hosts.write_text("127.0.0.2 pod.test\n")
            expect_answer_from("127.0.0.2")
        finally:
            server.stop(None)


if __name__ == "__main__":
    with tempfile.NamedTemporaryFile() as file:
        move_a_name(sys.argv[1:], Path(file.name))
