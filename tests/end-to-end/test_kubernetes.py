"""The chart and its guide work, as far as a machine without containers can tell."""

import os
import re
import subprocess
import sys
import tomllib
from pathlib import Path

import pytest

from cluster import LOCKSTEP, ROOT, TIMEOUT_S

HELM, CHART = str(ROOT / "target/kubernetes/bin/helm"), str(ROOT / "ops/helm/lockstep")
NEEDED = ["--set", "image=lockstep,id=shop,zones={a,b,c}"]
NAMESPACES = [
    "unshare",
    "-r",
    "--net",
    "--mount",
    "--pid",
    "--fork",
    "--kill-child",
    "--mount-proc",
]

# It pays through a proxy that has the pods' names, as a game server's would.
BEFORE_THE_ROLL = """
kill %1
until grep -q ' shop.default.svc' ../kubernetes/hosts; do sleep 0.1; done
unshare --mount bash -c 'mount --bind ../kubernetes/hosts /etc/hosts &&
    exec lockstep proxy --endpoint shop.default.svc.cluster.local:7400' > proxy.log &
until grep -q ^ready proxy.log; do kill -0 $!; sleep 0.1; done
(set +x; until [ -e rolled ]; do
    curl -sS 127.0.0.1:7399/v1/update -d '{"mutations": [{"key": "paid", "add": 1}]}'
done > answers) &
payer=$!
echo 'settings: {checkpoint_interval_s: 5, rebalance: false}' >> shop.yaml
kubectl get pods --output 'jsonpath={range .items[*]}{.metadata.uid}{"\\n"}{end}' > before
"""
AFTER_THE_ROLL = """
touch rolled && wait $payer
test "$(kubectl get pods --output json | grep -cFf before)" = 0
test "$(grep -vc '"status":"committed"' answers)" = 0
test "$(LOCKSTEP_CA= lockstep get paid --endpoint 127.0.0.1:7399)" = "$(wc -l < answers)"
LOCKSTEP_CA= lockstep verify --endpoint 127.0.0.1:7399

for change in founding= partitions=3; do
    helm upgrade shop ../ops/helm/lockstep --values shop.yaml --set $change 2> refusal && exit 1
    grep -q 'The cluster is founded' refusal
done

evict() {
    echo '{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": "'$1'"}}' |
        kubectl create --raw /api/v1/namespaces/default/pods/$1/eviction --filename -
}
kubectl wait poddisruptionbudgets --all --for jsonpath={.status.disruptionsAllowed}=1
# Without its certificates, an evicted pod stays away.
kubectl delete secret shop-certs-0
for pod in shop-seq-0-0 shop-rep-0-0 shop-rep-0-1; do evict $pod; done
for pod in shop-seq-1-2 shop-rep-1-0 shop-rep-2-1; do
    evict $pod 2> refusal && exit 1
    grep -q 'disruption budget' refusal
done
"""


def test_the_guide_founds_a_cluster_and_rolls_it_under_load(tmp_path: Path) -> None:
    if subprocess.call([*NAMESPACES, "true"]):
        pytest.skip("it needs namespaces")
    (tmp_path / "ops").symlink_to(ROOT / "ops")
    guide = (ROOT / "docs/kubernetes.md").read_text()
    [values] = re.findall(r"^```yaml shop.yaml\n(.*?)^```$", guide, re.MULTILINE | re.DOTALL)
    *founding, roll = re.findall(r"^```sh\n(.*?)^```$", guide, re.MULTILINE | re.DOTALL)
    start = f"mkdir shop && cd shop && cat > shop.yaml <<EOF\n{values}EOF\n"
    script = "".join([start, *founding, BEFORE_THE_ROLL, roll, AFTER_THE_ROLL])
    command = [*NAMESPACES, sys.executable, str(Path(__file__).with_name("kubernetes.py")), script]
    env = {"PATH": os.environ["PATH"], "HOME": str(tmp_path)}
    subprocess.check_call(command, cwd=tmp_path, env=env, timeout=5 * TIMEOUT_S)


@pytest.mark.parametrize("partitions", [1, 2, 61, 200])
def test_the_chart_has_the_nodes_that_plan_gives(partitions: int, tmp_path: Path) -> None:
    flags = [*NEEDED, "--set", f"partitions={partitions},settings.memory_mb=1000000"]
    subprocess.check_call([HELM, "lint", "--strict", "--quiet", CHART, *flags])
    only = ["--show-only", "templates/cluster-file.yaml"]
    rendered = subprocess.check_output([HELM, "template", CHART, *flags, *only], text=True)
    plan = [str(LOCKSTEP), "plan", "--partitions", str(partitions), *(f"h{it}" for it in range(30))]
    subprocess.run(plan, cwd=tmp_path, check=True, capture_output=True)
    texts = rendered.partition("cluster.toml: |")[2], (tmp_path / "cluster.toml").read_text()
    ours, planned = map(tomllib.loads, texts)
    assert {it["name"] for it in ours["node"]} == {it["name"] for it in planned["node"]}
    assert ours["settings"] == {"memory_mb": 1_000_000}


@pytest.mark.parametrize("mistake", ["zones={a,a,b}", "founding=1234567890123456", "partition=2"])
def test_a_mistake_in_the_values_is_named(mistake: str) -> None:
    command = [HELM, "template", CHART, *NEEDED, "--set", mistake]
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode and mistake.partition("=")[0] in done.stderr
