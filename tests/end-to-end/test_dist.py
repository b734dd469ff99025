"""The packed program and the installed clients work together outside the checkout."""

import json
import os
import re
import shutil
import subprocess
import sys
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from itertools import product
from pathlib import Path

import pytest

from cluster import ROOT, TIMEOUT_S, Cluster
from test_clients import CASES, Story

GO_MODULE = "lockstep.invalid/lockstep.git/clients/go"
[OLDEST_PROTOBUF] = re.findall(
    r"protobuf>=([\d.]+)", (ROOT / "clients/python/pyproject.toml").read_text()
)


def shell(script: str, folder: Path) -> None:
    env = os.environ | {"GIT_ALLOW_PROTOCOL": "file:https"}
    subprocess.check_call(["bash", "-ec", script], cwd=folder, env=env, timeout=5 * TIMEOUT_S)


@pytest.fixture(scope="module")
def release(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    """Has the packages, the unpacked servers, and a git repository with the clients."""
    folder = tmp_path_factory.mktemp("release")
    script = f"""
        {ROOT}/tools/dist packages archive deb csharp go java python typescript
        mkdir archive repository
        tar -xzf packages/lockstep-*-linux-*.tar.gz -C archive
        dpkg -x packages/*.deb deb
        tar -C {ROOT} -c --exclude={{node_modules,dist,__pycache__}} clients package.json |
            tar -xC repository
        cd repository && git init -q && git add .
        git -c user.name=test -c user.email= -c commit.gpgsign=false commit -qm clients
    """
    shell(script, folder)
    yield folder
    shutil.rmtree(folder)


@contextmanager
def shop(unpacked: Path, folder: Path) -> Iterator[Cluster]:
    """A cluster of the packed program, in which Alice must sell her sword to Bob for 30 coins."""
    [program] = (it for it in unpacked.rglob("lockstep") if it.is_file())
    [module] = unpacked.rglob("marketplace.wasm")
    start = [str(program), "up", "--dir", unpacked.name, "--partitions", "2", "--port", "0"]
    with subprocess.Popen(start, cwd=folder, env={}, stdout=subprocess.PIPE, text=True) as up:
        try:
            assert up.stdout
            [port] = re.findall(r"^ready at \S+:(\d+):", up.stdout.readline())
            cluster = Cluster(folder / unpacked.name, int(port), program, quiet=False)
            cluster.run("deploy", str(module))
            cluster.run("call", "marketplace.create_player", "alice", "100", "sword", "sharp")
            cluster.run("call", "marketplace.create_player", "bob", "100")
            yield cluster
            rows = [cluster.run("get", key) for key in ("{bob}/i/sword", "{alice}/coins")]
            assert rows == ["sharp\n", "130\n"]
        finally:
            up.terminate()


@pytest.mark.parametrize("kind", ["archive", "deb"])
def test_the_packed_program_trades(kind: str, release: Path, tmp_path: Path) -> None:
    with shop(release / kind, tmp_path) as cluster:
        program, env = str(cluster.program), {"LOCKSTEP_ENDPOINT": cluster.endpoint}
        assert ".symtab" not in subprocess.check_output(["readelf", "-S", program], text=True)
        trade = [program, "call", "marketplace.trade", "alice", "bob", "sword", "30"]
        subprocess.check_call(trade, cwd=tmp_path, env=env, timeout=TIMEOUT_S)


def python(release: Path, from_git: bool, project: Path) -> list[str]:
    """The wheel gets the oldest protobuf that it accepts, and the other the newest there is."""
    wheel = f"{release}/packages/*.whl protobuf=={OLDEST_PROTOBUF}"
    url = f"'git+file://{release}/repository#subdirectory=clients/python'"
    pip = f"{sys.executable} -m pip --python venv/bin/python --disable-pip-version-check"
    script = f"""
        {sys.executable} -m venv --without-pip venv
        {pip} install --quiet {url if from_git else wheel}
        cp {ROOT}/clients/python/tests/conform.py .
    """
    shell(script, project)
    return [str(project / "venv/bin/python"), "-I", str(project / "conform.py")]


def typescript(release: Path, from_git: bool, project: Path) -> list[str]:
    package = f"{release}/packages/*.tgz"
    url = f"git+file://{release}/repository"
    source = ROOT / "clients/typescript"
    root, own = (json.loads((it / "package.json").read_text()) for it in (ROOT, source))
    assert all(root[field] == own[field] for field in ("name", "version", "dependencies"))
    script = f"""
        echo '{{"type": "module"}}' > package.json
        npm install --loglevel=error --no-audit --prefer-offline {url if from_git else package}
        sed 's#../src/index.js#lockstep-client#' {source}/test/conform.ts > conform.ts
        {source}/node_modules/.bin/tsc --strict --module nodenext conform.ts \\
            --typeRoots {source}/node_modules/@types --types node --skipDefaultLibCheck
    """
    shell(script, project)
    return ["node", str(project / "conform.js")]


def go(release: Path, from_git: bool, project: Path) -> list[str]:
    package = f"""
        tar -xzf {release}/packages/lockstep-go-*.tar.gz
        export GOPROXY=file://$PWD/lockstep-go,$(go env GOPROXY) GONOSUMDB=lockstep.invalid
    """
    git = f"""
        export GIT_CONFIG_GLOBAL=$PWD/gitconfig GOPRIVATE=lockstep.invalid
        git config --global url.file://{release}/repository.insteadOf https://lockstep.invalid/lockstep
    """
    script = f"""
        {git if from_git else package}
        mkdir shop && cd shop && go mod init shop && go get {GO_MODULE}
        cp {ROOT}/clients/go/internal/conform/main.go . && go build
    """
    shell(script, project)
    return [str(project / "shop/shop")]


def csharp(release: Path, _: bool, project: Path) -> list[str]:
    script = f"""
        export NUGET_PACKAGES=$PWD/nuget
        cp {ROOT}/clients/csharp/nuget.config .
        {ROOT}/tools/dotnet new console --name shop --output . --no-restore --no-update-check
        {ROOT}/tools/dotnet nuget add source {release}/packages --configfile nuget.config
        {ROOT}/tools/dotnet add package Lockstep.Client --prerelease
        cp {ROOT}/clients/csharp/Conform/Program.cs .
        {ROOT}/tools/dotnet build --output out
    """
    shell(script, project)
    return [str(ROOT / "tools/dotnet"), str(project / "out/shop.dll")]


def java(release: Path, _: bool, project: Path) -> list[str]:
    [jar] = release.glob("packages/*.jar")
    shell(f"javac -cp {jar} -d out {ROOT}/clients/java/conform/Conform.java", project)
    return ["java", "-cp", f"{jar}:{project}/out", "lockstep.client.Conform"]


@pytest.mark.parametrize(
    ("install", "from_git"),
    [*product([go, python, typescript], [False, True]), (csharp, False), (java, False)],
)
def test_an_installed_client_trades(
    install: Callable[[Path, bool, Path], list[str]], from_git: bool, release: Path, tmp_path: Path
) -> None:
    command = install(release, from_git, tmp_path)
    trade = {
        "op": "call",
        "procedure": "marketplace.trade",
        "args": ["alice", "bob", "sword", "30"],
    }
    for kind in ("archive", "deb"):
        with shop(release / kind, tmp_path) as cluster, closing(Story(cluster, command)) as story:
            for step in [
                {"send": trade},
                *CASES["an id takes effect once and keeps its first answer"],
            ]:
                story.take(step)
