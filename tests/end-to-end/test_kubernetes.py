"""The chart and its guide work, as far as a machine without containers can tell."""

import json
import os
import re
import subprocess
import sys
import tomllib
from pathlib import Path

import pytest

from cluster import LOCKSTEP, ROOT, TIMEOUT_S, Cluster, Json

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
BEFORE_THE_FOUNDING = """
chart='shop ../ops/helm/lockstep --values shop.yaml'
refused() { ! "${@:2}" 2> refusal && grep -q "$1" refusal; }
refused 'The volumes are made for' helm upgrade $chart --set partitions=2
"""
MISHAPS = """
lockstep put kept 1
kill %1
refused 'The cluster is founded' helm upgrade $chart --set settings.request_ttl_s=60
refused shop-founding helm rollback shop 1
kubectl get configmap shop --output yaml | grep -c '^ *founding = '
helm rollback shop 2

helm uninstall shop --cascade foreground --wait
refused 'The cluster is founded' helm install $chart --set founding=
refused 'The cluster is founded' helm install $chart --set partitions=2
helm install $chart
kubectl wait statefulsets --all --for jsonpath={.status.readyReplicas}=1 --timeout 2m

# As a roll to a mistyped image leaves them.
helm upgrade $chart --set image=missing
kubectl wait statefulsets --all --for jsonpath={.status.observedGeneration}=2
kubectl delete pods --selector lockstep/zone=1 --wait=false
until [ "$(kubectl get pods --output yaml | grep -c 'image: missing')" = 2 ]; do sleep 0.2; done
helm upgrade $chart
kubectl wait statefulsets --all --for jsonpath={.status.observedGeneration}=3
../ops/helm/roll shop

kubectl port-forward pod/shop-seq-0-0 7400 > /dev/null &
lockstep status --wait
test "$(lockstep get kept)" = 1
"""
GUIDE = (ROOT / "docs/kubernetes.md").read_text()
[VALUES] = re.findall(r"^```yaml shop.yaml\n(.*?)^```$", GUIDE, re.MULTILINE | re.DOTALL)
*FOUNDING, ROLL = re.findall(r"^```sh\n(.*?)^```$", GUIDE, re.MULTILINE | re.DOTALL)


def run_in_kubernetes(values: str, steps: list[str], folder: Path) -> None:
    if subprocess.call([*NAMESPACES, "true"]):
        pytest.skip("it needs namespaces")
    (folder / "ops").symlink_to(ROOT / "ops")
    start = f"mkdir shop && cd shop && cat > shop.yaml <<EOF\n{values}EOF\n"
    script = "".join([start, *steps])
    command = [*NAMESPACES, sys.executable, str(Path(__file__).with_name("kubernetes.py")), script]
    env = {"PATH": os.environ["PATH"], "HOME": str(folder)}
    subprocess.check_call(command, cwd=folder, env=env, timeout=5 * TIMEOUT_S)


def test_the_guide_founds_a_cluster_and_rolls_it_under_load(tmp_path: Path) -> None:
    run_in_kubernetes(VALUES, [*FOUNDING, BEFORE_THE_ROLL, ROLL, AFTER_THE_ROLL], tmp_path)


def test_a_cluster_outlives_a_rollback_an_uninstall_and_a_wrong_image(tmp_path: Path) -> None:
    steps = [*FOUNDING[:-1], BEFORE_THE_FOUNDING, FOUNDING[-1], MISHAPS]
    run_in_kubernetes(VALUES.replace("partitions: 2", "partitions: 1"), steps, tmp_path)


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


@pytest.mark.parametrize(
    "mistake",
    [
        "zones={a,a,b}",
        "zones={,a,b}",
        "founding=1234567890123456",
        "partition=2",
        "partitions=null",
        "clusterDomain=null",
        "replicas.storage=100GB",
        "settings.memory_bm=1000",
        "settings.home_zone=3",
        "settings.rebalance=0",
    ],
)
def test_a_mistake_in_the_values_is_named(mistake: str) -> None:
    command = [HELM, "template", CHART, *NEEDED, "--set", mistake]
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode and mistake.partition("=")[0].split(".")[-1] in done.stderr


@pytest.mark.parametrize("name", ["shop.v2", "1shop", "s" * 41])
def test_a_name_that_no_pod_can_have_is_refused(name: str) -> None:
    done = subprocess.run([HELM, "template", name, CHART, *NEEDED], capture_output=True, text=True)
    assert done.returncode and "The release's name" in done.stderr


def test_the_chart_has_the_settings_and_the_ranges_of_the_program(tmp_path: Path) -> None:
    def complaint(settings: Json) -> str:
        folder = tmp_path / "-".join(settings)
        Cluster(folder, 7400, LOCKSTEP, quiet=True).write_file(settings)
        return subprocess.run([LOCKSTEP, "certs"], cwd=folder, capture_output=True).stderr.decode()

    schema = json.loads(Path(CHART, "values.schema.json").read_text())
    ours = schema["properties"]["settings"]["properties"]
    names = complaint({"none": 1}).partition("expected one of")[2]
    assert set(re.findall(r"`(\w+)`", names)) == set(ours)
    for name, rule in ours.items():
        if rule["type"] == "integer":
            # No receipt may be kept for less than this.
            said = complaint({"request_ttl_s": 1, name: rule["maximum"] + 1})
            assert f"must be {rule['minimum']} to {rule['maximum']}," in said
