"""What Python's client offers beyond the shared cases, tried through its blocking form."""

import inspect
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import ROOT, TIMEOUT_S, Cluster, eventually, running
from lockstep import Aborted, BlockingClient, Call, Client, Refused, Token, Update, connect_blocking

SHOP = (ROOT / "examples/marketplace/marketplace.wasm").read_bytes()
EMPTY = (ROOT / "tests/end-to-end/empty.wasm").read_bytes()


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with running("--partitions", "1", "--lanes", "1", "--secure") as cluster:
        yield cluster


def connect_with(cluster: Cluster, token: str) -> BlockingClient:
    endpoints = ",".join(node["address"] for node in cluster.nodes.values())
    return connect_blocking(endpoints, ca=cluster.env["LOCKSTEP_CA"], token=token)


@pytest.fixture
def client(cluster: Cluster) -> Iterator[BlockingClient]:
    with connect_with(cluster, cluster.env["LOCKSTEP_TOKEN"]) as client:
        yield client


def test_the_two_forms_have_the_same_methods() -> None:
    def methods(form: type) -> dict[str, object]:
        public = (name for name in dir(form) if not name.startswith("_"))
        return {name: inspect.signature(getattr(form, name)).parameters for name in public}

    assert methods(BlockingClient) == methods(Client)


def test_threads_share_a_client_while_its_leader_dies(
    cluster: Cluster, client: BlockingClient
) -> None:
    add = Update().add("{count}", 1)
    with ThreadPoolExecutor(16) as threads:
        answers = threads.map(lambda _: client.execute(add, timeout=TIMEOUT_S), range(1000))
        positions = {next(answers).position}
        cluster.kill("leader")
        positions |= {answer.position for answer in answers}
    cluster.heal()
    assert (len(positions), client.get("{count}")) == (1000, b"1000")


def test_the_feed_is_an_iterator_that_closing_ends(client: BlockingClient) -> None:
    feed = client.feed(prefixes=["{fed}"])
    next(feed)
    id = client.new_id("{fed}")
    client.execute(Update().put("{fed}", 1), id=id)
    transactions = (it for page in feed for it in page.transactions)
    assert next(transactions).id == id
    with ThreadPoolExecutor(1) as thread:
        waiting = thread.submit(lambda: next(transactions))
        client.get("{fed}")
        client.close()
        with pytest.raises(Refused, match="closed"):
            waiting.result(TIMEOUT_S)
    with pytest.raises(Refused, match="closed"):
        client.get("{fed}")


def test_modules_are_rolled_back_and_procedures_switched(client: BlockingClient) -> None:
    create = Call("shop.create_player", ("ann", 5))
    first, second = client.deploy("shop", SHOP), client.deploy("shop", EMPTY)
    assert [(it.version, it.digest) for it in second.restorable] == [(1, first.digest)]
    back = client.roll_back("shop")
    assert (back.version, back.origin, back.size_bytes) == (3, 1, len(SHOP))
    for _ in range(2):
        off = client.disable(create.procedure)
        assert (off.version, off.disabled) == (4, ("create_player",))
    with pytest.raises(Aborted, match="procedure_disabled"):
        client.execute(create)
    assert client.enable(create.procedure).version == 5
    client.execute(create)
    assert client.roll_back("shop", to=2).digest == second.digest
    with pytest.raises(Refused, match="not_deployed"):
        client.roll_back("none")


def test_tokens_are_created_weighted_and_revoked(cluster: Cluster, client: BlockingClient) -> None:
    def weight() -> int | None:
        token = client.tokens().get("reader")
        return token.weight if token else None

    secret = client.create_token(Token(name="reader", role="read-only"))
    with connect_with(cluster, secret) as reader:
        assert reader.get("{none}") is None
        with pytest.raises(Refused, match="forbidden"):
            reader.revoke_token("reader")
    with pytest.raises(Refused, match="invalid"):
        client.create_token(Token(name="other", role="king"))
    client.set_token_weight("reader", 7)
    eventually(lambda: weight() == 7)
    client.revoke_token("reader")
    eventually(lambda: weight() is None)


def test_each_node_gives_its_status_and_replicas_their_hashes(
    cluster: Cluster, client: BlockingClient
) -> None:
    pids = {node.name: client.status(node.name).pid for node in client.describe().nodes}
    assert pids == {name: node["pid"] for name, node in cluster.nodes.items()}
    before = client.state_hash("rep-0-0").hash
    epoch = client.execute(Update().put("{hashed}", 1)).position.epoch
    [after] = {client.state_hash(f"rep-0-{zone}", epoch).hash for zone in range(3)}
    assert after != before
    with pytest.raises(Refused, match="no node named rep-9-0"):
        client.status("rep-9-0")
