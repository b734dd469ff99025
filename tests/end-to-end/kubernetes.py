"""Runs a shell script against a real control plane of Kubernetes, whose pods are real processes.

    unshare --map-root-user --net --mount --pid --fork --mount-proc kubernetes.py SCRIPT

It stands in for the scheduler, the kubelet and the DNS. Each pod gets a new address on a bridge,
and a root folder with its volumes. All of it ends with the namespaces.
"""

import base64
import json
import os
import re
import shlex
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import time
import urllib.error
import urllib.request
from contextlib import suppress
from dataclasses import dataclass
from itertools import count
from pathlib import Path
from typing import Any

from balancer import forward
from cluster import LOCKSTEP, ROOT, Json, eventually

TOOLS, HOME = ROOT / "target/kubernetes/bin", Path("kubernetes").absolute()
BRIDGE, SERVER, PODS = "10.9.0.1", "https://127.0.0.1:6443", "/api/v1/namespaces/default/pods"
# The pods have no kubelet, which a tunnel would go through.
KUBECTL = f"""#!/bin/bash
[ "$1" = port-forward ] || exec {TOOLS}/kubectl "$@"
exec {sys.executable} {__file__} --tunnel $({TOOLS}/kubectl get $2 -o jsonpath={{.status.podIP}}) $3
"""
MISSING_IMAGE = "missing"
UNVERIFIED = ssl._create_unverified_context()


def shell(script: str) -> None:
    subprocess.check_call(["bash", "-ec", script], cwd=HOME)


def api(path: str, method: str = "GET", body: Json | None = None) -> Any:
    kind = "merge-patch+json" if method == "PATCH" else "json"
    headers = {"authorization": "Bearer admin", "content-type": f"application/{kind}"}
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(SERVER + path, data, headers, method=method)
    with urllib.request.urlopen(request, context=UNVERIFIED) as reply:
        return json.load(reply)


def succeeds(url: str) -> bool:
    with suppress(OSError), urllib.request.urlopen(url, timeout=2, context=UNVERIFIED):
        return True
    return False


def start_control_plane() -> None:
    (HOME / "bin").mkdir(parents=True)
    (HOME / "bin/kubectl").write_text(KUBECTL)
    (HOME / "hosts").write_text("127.0.0.1 localhost\n")
    os.environ["KUBECONFIG"], os.environ["no_proxy"] = str(HOME / "config"), "*"
    os.environ["PATH"] = f"{HOME}/bin:{LOCKSTEP.parent}:{os.environ['PATH']}:/usr/sbin:{TOOLS}"
    shell(f"""
        chmod +x bin/kubectl
        ip link set lo up && ip link add name pods up type bridge
        ip address add {BRIDGE}/16 dev pods
        echo admin,admin,admin,system:masters > tokens && openssl genrsa -out key 2048 2> /dev/null
        mkdir etcd && mount -t tmpfs none etcd
        {TOOLS}/etcd --data-dir etcd/data 2> etcd.log &
        kube-apiserver --etcd-servers http://127.0.0.1:2379 --cert-dir . --token-auth-file tokens \\
            --advertise-address {BRIDGE} --service-cluster-ip-range 10.8.0.0/24 \\
            --service-account-issuer test --service-account-key-file key \\
            --service-account-signing-key-file key --authorization-mode RBAC 2> apiserver.log &
        kubectl config set-cluster test --server {SERVER} --insecure-skip-tls-verify
        kubectl config set-credentials test --token admin
        kubectl config set-context test --cluster test --user test
        kubectl config use-context test
    """)
    eventually(lambda: succeeds(f"{SERVER}/readyz"))
    shell("""
        kube-controller-manager --kubeconfig config --leader-elect=false --secure-port 0 \\
            --controllers statefulset,disruption,serviceaccount,pvc-protection,garbagecollector \\
            2> controllers.log &
        kubectl wait serviceaccount default --for create --timeout 2m
        kubectl label namespace default pod-security.kubernetes.io/enforce=restricted
    """)


@dataclass
class Pod:
    process: "subprocess.Popen[bytes]"
    address: str
    is_ready: bool | None = None
    is_stopping: bool = False


class Kubelet:
    def __init__(self) -> None:
        self.pods: dict[str, Pod] = {}
        self.numbers = count(2)

    def turn(self) -> None:
        sources = {
            kind: {it["metadata"]["name"]: it for it in api(PODS.replace("pods", kind))["items"]}
            for kind in ("configmaps", "secrets", "services", "pods")
        }
        for name, wanted in sources["pods"].items():
            pod = self.pods.get(name)
            if "nodeName" not in wanted["spec"]:
                binding = {"metadata": {"name": name}, "target": {"name": "machine"}}
                api(f"{PODS}/{name}/binding", "POST", binding)
            elif "deletionTimestamp" in wanted["metadata"]:
                self.stop(name)
            elif wanted["spec"]["containers"][0]["image"] == MISSING_IMAGE:
                continue
            elif (mounts := mounts_of(wanted, sources)) and not pod:
                self.pods[name] = self.start(wanted, mounts)
            elif pod:
                assert pod.process.poll() is None, f"{name} has exited"
                report(wanted, pod)
        self.publish_names(sources)

    def start(self, wanted: Json, mounts: dict[str, Path]) -> Pod:
        name, number = wanted["metadata"]["name"], next(self.numbers)
        [container] = wanted["spec"]["containers"]
        env = {it["name"]: label_in(wanted, it["valueFrom"]) for it in container["env"]}
        args = [re.sub(r"\$\((\w+)\)", lambda it: env[it[1]], arg) for arg in container["args"]]
        root, address = HOME / f"root-{number}", f"10.9.0.{number}"
        system = {it: Path(it) for it in ("/usr", "/lib", "/lib64", "/proc", "/dev")}
        mounts = {at: it for at, it in system.items() if it.exists()} | mounts
        binds = [f"mkdir -p .{at} && mount --rbind {it} .{at}" for at, it in mounts.items()]
        script = f"""
            ip link add name eth0 up type veth peer name pod{number} netns 1
            nsenter --target 1 --net ip link set pod{number} up master pods
            ip address add {address}/16 dev eth0 && ip link set lo up
            mkdir {root} && mount -t tmpfs none {root} && cd {root}
            {" && ".join(binds)}
            touch lockstep etc/hosts && mount --bind {LOCKSTEP} lockstep
            mount --bind {HOME}/hosts etc/hosts && mount -t tmpfs none dev/shm
            mount -o remount,bind,ro .
            exec env -i $(which chroot) . /lockstep {shlex.join(args)} 2>> {HOME}/{name}.log
        """
        return Pod(
            subprocess.Popen(["unshare", "--net", "--mount", "bash", "-ec", script]), address
        )

    def stop(self, name: str) -> None:
        pod = self.pods.get(name)
        if pod and not pod.is_stopping:
            pod.is_stopping = True
            pod.process.terminate()
        elif not pod or pod.process.poll() is not None:
            assert not pod or pod.process.returncode == 0, f"{name} has not stopped cleanly"
            self.pods.pop(name, None)
            api(f"{PODS}/{name}?gracePeriodSeconds=0", "DELETE")

    def publish_names(self, sources: Json) -> None:
        lines = ["127.0.0.1 localhost"]
        for service, found in sources["services"].items():
            spec, suffix = found["spec"], f"{service}.default.svc.cluster.local"
            for name, pod in self.pods.items():
                wanted = sources["pods"][name]
                is_selected = spec.get("selector", {"": ""}).items() <= labels(wanted).items()
                if is_selected and (pod.is_ready or spec.get("publishNotReadyAddresses")):
                    is_own = spec["clusterIP"] == "None" and wanted["spec"]["subdomain"] == service
                    host = f"{wanted['spec']['hostname']}.{suffix}" if is_own else suffix
                    lines.append(f"{pod.address} {host}")
        # In place and never shorter, since the pods have this very file mounted.
        with open(HOME / "hosts", "r+") as hosts:
            hosts.write("\n".join(lines).ljust(8000, "\n"))


def labels(wanted: Json) -> Json:
    return dict(wanted["metadata"]["labels"])


def label_in(wanted: Json, source: Json) -> str:
    [name] = re.findall(r"^metadata\.labels\['(.*)'\]$", source["fieldRef"]["fieldPath"])
    return str(labels(wanted)[name])


def mounts_of(wanted: Json, sources: Json) -> dict[str, Path] | None:
    """Brings the pod's volumes up to date. Gives nothing while one has no source."""
    folders = {}
    for volume in wanted["spec"]["volumes"]:
        claim = volume.get("persistentVolumeClaim", {}).get("claimName")
        folder = HOME / (claim or f"{wanted['metadata']['uid']}-{volume['name']}")
        folder.mkdir(exist_ok=True)
        folders[volume["name"]], files = folder, {}
        if "configMap" in volume:
            if not (texts := sources["configmaps"].get(volume["configMap"]["name"])):
                return None
            files = {name: text.encode() for name, text in texts["data"].items()}
        elif "secret" in volume:
            if not (secret := sources["secrets"].get(volume["secret"]["secretName"])):
                return None
            files = {name: base64.b64decode(text) for name, text in secret["data"].items()}
        for name, content in files.items():
            if not (folder / name).exists() or (folder / name).read_bytes() != content:
                (folder / "new").write_bytes(content)
                shutil.move(folder / "new", folder / name)
    [container] = wanted["spec"]["containers"]
    return {it["mountPath"]: folders[it["name"]] for it in container["volumeMounts"]}


def report(wanted: Json, pod: Pod) -> None:
    [container] = wanted["spec"]["containers"]
    ports = {it["name"]: it["containerPort"] for it in container["ports"]}

    def passes(probe: str) -> bool:
        get = container[probe]["httpGet"]
        return succeeds(f"http://{pod.address}:{ports[get['port']]}{get['path']}")

    is_ready = passes("readinessProbe")
    if is_ready != pod.is_ready and passes("livenessProbe"):
        pod.is_ready, ready = is_ready, {"type": "Ready", "status": str(is_ready)}
        status: Json = {"phase": "Running", "podIP": pod.address, "conditions": [ready]}
        status["containerStatuses"] = [{"name": container["name"], "state": {"running": {}}}]
        api(f"{PODS}/{wanted['metadata']['name']}/status", "PATCH", {"status": status})


def tunnel(address: str, ports: str) -> None:
    """Takes `PORT` or `:PORT`, as `kubectl port-forward` does."""
    far = int(ports.lstrip(":"))
    listener = socket.create_server(("127.0.0.1", 0 if ports.startswith(":") else far))
    forward(listener, lambda: socket.create_connection((address, far)))
    print(f"Forwarding from 127.0.0.1:{listener.getsockname()[1]} -> {far}", flush=True)
    signal.pause()


def main() -> int:
    assert os.getpid() == 1, "it must have namespaces of its own"
    start_control_plane()
    kubelet, script = Kubelet(), subprocess.Popen(["bash", "-exuo", "pipefail", "-c", sys.argv[1]])
    while script.poll() is None:
        try:
            kubelet.turn()
        except urllib.error.HTTPError as error:
            # A pod can go, or be replaced, between the listing and a change to it.
            if error.code not in (404, 409):
                raise
        time.sleep(0.2)
    return script.returncode


if __name__ == "__main__":
    if sys.argv[1] == "--tunnel":
        tunnel(*sys.argv[2:])
    sys.exit(main())
