"""Runs the shipped alert rules on a real Prometheus, set up as docs/deploying.md says. `prometheus`
must be on the PATH, or named by PROMETHEUS.
"""

import http.client
import json
import os
import re
import shutil
import subprocess
import urllib.parse
import urllib.request

from common import PORT, SRC, until


class Prometheus:
    def __init__(self, site, port=PORT + 99):
        program, folder, self.port = (
            os.environ.get("PROMETHEUS") or shutil.which("prometheus"),
            site.top + "/prometheus",
            port,
        )
        assert program, "this needs Prometheus"
        os.mkdir(folder)
        shutil.copy(SRC + "/ops/alerts.yml", folder)
        shutil.copy(site.desk + "/certs/ca.pem", folder)
        open(folder + "/prometheus.yml", "w").write(
            re.sub(
                r"# (scheme|tls_config|authorization):",
                r"\1:",
                open(SRC + "/ops/prometheus.yml").read(),
            )
        )
        open(folder + "/lockstep-targets.json", "w").write(site.must("targets"))
        open(folder + "/prometheus.token", "w").write(
            site.must("token", "create", "prometheus", "--role", "read-only")
        )
        log = open(site.top + "/prometheus.log", "w")
        site.others.append(
            subprocess.Popen(
                [
                    program,
                    "--config.file=prometheus.yml",
                    "--storage.tsdb.path=data",
                    f"--web.listen-address=127.0.0.1:{port}",
                ],
                cwd=folder,
                env={},
                stdout=log,
                stderr=log,
            )
        )
        assert until(lambda: self.query("sum(up)") == [len(site.names)], 60), (
            "Prometheus does not reach the nodes"
        )
        assert until(lambda: not self.alerts(), 30), (
            "the alerts of its first, partial scrapes do not clear"
        )

    def get(self, path):
        link = http.client.HTTPConnection("127.0.0.1", self.port, timeout=5)
        link.request("GET", "/api/v1/" + path)
        return json.loads(link.getresponse().read())["data"]

    def query(self, text):
        try:
            return [
                float(it["value"][1])
                for it in self.get("query?query=" + urllib.parse.quote(text))["result"]
            ]
        except (OSError, ValueError):
            return None

    def alerts(self):
        """Those that fire, and those that are pending and so would fire in time. Those about speed
        depend on the machine, and are left out."""
        names = {it["labels"]["alertname"] for it in self.get("alerts")["alerts"]}
        return sorted(names - {"LockstepSlow", "LockstepSlowMachine", "LockstepNodeSaturated"})
