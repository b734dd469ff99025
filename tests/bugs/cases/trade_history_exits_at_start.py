"""examples/trade-history exits if Lockstep is down as it starts, and does not wait that out.

It needs PostgreSQL's programs and psycopg. CONTROL=1 leaves the cluster running.
"""

import glob
import os
import subprocess
import sys
import tempfile
import time

from client_drivers import CONTROL
from common import PORT, Cluster, conclude

PROGRAMS = max(glob.glob("/usr/lib/postgresql/*/bin"))


def postgres(program, *arguments):
    user = None if os.getuid() else "nobody"
    arguments = [f"{PROGRAMS}/{program}", "-D", f"{folder}/data", *arguments]
    subprocess.run(arguments, user=user, cwd=folder, check=True, stdout=subprocess.DEVNULL)


cluster = Cluster()
with tempfile.TemporaryDirectory() as folder:
    os.chmod(folder, 0o777)
    postgres("initdb", "--username", "shop", "--auth", "trust")
    postgres("pg_ctl", "-o", f"-k {folder} -h ''", "start")
    try:
        if not CONTROL:
            cluster.kill(*cluster.names)
        arguments = [f"127.0.0.1:{PORT}", f"host={folder} user=shop dbname=postgres"]
        program = subprocess.Popen(
            [sys.executable, "examples/trade-history/history.py", *arguments],
            env={**os.environ, "PYTHONPATH": "clients/python/src"},
            stderr=subprocess.PIPE,
            text=True,
        )
        time.sleep(8)
        program.kill()
        said = program.communicate()[1].strip()
    finally:
        postgres("pg_ctl", "-m", "immediate", "stop")
assert not said or "unreachable" in said, said
conclude(program.returncode == 1, said or "it kept running")
