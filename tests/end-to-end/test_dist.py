"""The archive and the Debian package work outside the checkout."""

import re
import subprocess
from pathlib import Path

import pytest

from cluster import ROOT, TIMEOUT_S


@pytest.mark.parametrize("kind", ["archive", "deb"])
def test_the_packed_program_trades(kind: str, tmp_path: Path) -> None:
    subprocess.check_call([ROOT / "tools/dist", tmp_path / "dist", kind])
    [packed] = (tmp_path / "dist").glob("lockstep*")
    unpack = ["tar", "-xzf", str(packed)] if kind == "archive" else ["dpkg", "-x", str(packed), "."]
    subprocess.check_call(unpack, cwd=tmp_path)
    [program] = (it for it in tmp_path.rglob("lockstep") if it.is_file())
    [module] = tmp_path.rglob("marketplace.wasm")
    assert ".symtab" not in subprocess.check_output(["readelf", "-S", program], text=True)

    start = [str(program), "up", "--dir", "shop", "--partitions", "2", "--port", "0"]
    with subprocess.Popen(start, cwd=tmp_path, env={}, stdout=subprocess.PIPE, text=True) as up:
        try:
            assert up.stdout
            [endpoint] = re.findall(r"^ready at (\S+):", up.stdout.readline())

            def run(*words: str) -> str:
                env = {"LOCKSTEP_ENDPOINT": endpoint}
                return subprocess.check_output(
                    [program, *words], cwd=tmp_path, env=env, text=True, timeout=TIMEOUT_S
                )

            run("deploy", str(module))
            run("call", "marketplace.create_player", "alice", "100", "sword", "sharp")
            run("call", "marketplace.create_player", "bob", "100")
            run("call", "marketplace.trade", "alice", "bob", "sword", "30")
            assert [run("get", "{bob}/i/sword"), run("get", "{alice}/coins")] == [
                "sharp\n",
                "130\n",
            ]
        finally:
            up.terminate()
