"""The deployment guide works from its second step on, with loopback addresses as its machines."""

import os
import random
import re
import signal
import subprocess
import sys
import urllib.request
from pathlib import Path

from cluster import BLOCKS, LOCKSTEP, ROOT, TIMEOUT_S, claimed_ports, eventually, is_free

# Each machine is a folder, and systemd's part is to run the unit's command.
MACHINES = r"""
ssh() (
    machine=$MACHINES/${1#root@} command=${*:2}
    eval "${command//\/etc\//$machine/etc/}"
)
scp() { local target=${2#root@}; cp "$1" "$MACHINES/${target/:/}"; }
chown() { :; }
systemctl() {
    export $(cat "$machine/etc/lockstep/backup.env")
    for unit in "${@:4}"; do
        edits="s/^ExecStart=//; s/%i/${unit#*@}/; s| /| $machine/|gp"
        $(sed -n "/^ExecStart=/{$edits}" ../ops/lockstep@.service) 2> "$machine/$unit.log" &
    done
}
"""
CHECKS = """
test "$(lockstep get '{bob}/i/sword')" = sharp
test -d drill/rep-1-2
promtool check config prometheus/prometheus.yml
grep -q '^ *scheme: https' prometheus/prometheus.yml
token=$(cat prometheus/prometheus.token)
curl -fsS --cacert prometheus/ca.pem --oauth2-bearer "$token" -o metrics https://db3:7408/metrics
grep -q '^lockstep_serving 1' metrics
"""


def test_the_guide_gives_a_secure_cluster_with_a_backup_and_metrics(tmp_path: Path) -> None:
    for folder in ("examples", "ops"):
        (tmp_path / folder).symlink_to(ROOT / folder)
    guide = (ROOT / "docs/deploying.md").read_text().partition("## 2.")[2]
    blocks = re.findall(r"^```sh ?(\S*)\n(.*?)^```$", guide, re.MULTILINE | re.DOTALL)
    env = {name: value for name, value in os.environ.items() if not re.match("AWS|LOCKSTEP", name)}
    env |= {"PATH": f"{LOCKSTEP.parent}:{env['PATH']}", "MACHINES": str(tmp_path), "no_proxy": "*"}
    with claimed_ports(BLOCKS) as port:
        s3 = f"http://127.0.0.1:{port}"
        steps = "".join(
            f"echo '{body}AWS_ENDPOINT_URL={s3}' > {file}\n" if file else body
            for file, body in blocks
        )
        script = re.sub(r"\bdb(\d)", rf"127.1.{random.randrange(256)}.\1", steps + CHECKS)
        moto_server = Path(sys.executable).with_name("moto_server")
        moto = subprocess.Popen(
            [moto_server, "-H", "127.0.0.1", "-p", str(port)],
            env={"AWS_EC2_METADATA_DISABLED": "true"},
            stderr=subprocess.DEVNULL,
            process_group=0,
        )
        try:
            eventually(lambda: not is_free(port))
            urllib.request.urlopen(urllib.request.Request(f"{s3}/backups", method="PUT")).close()
            subprocess.run(
                ["bash", "-euc", MACHINES + "set -x\n" + script],
                cwd=tmp_path,
                env=env,
                stdin=subprocess.DEVNULL,
                process_group=moto.pid,
                timeout=5 * TIMEOUT_S,
                check=True,
            )
        finally:
            os.killpg(moto.pid, signal.SIGKILL)
            moto.wait()
