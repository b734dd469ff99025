"""The replicas' AWS_ACCESS_KEY_ID ends with a line break, as a secret made by `echo` or a
backup.env from Windows does. `lockstep backup --to s3://...` then kills every replica of the live
cluster, and they die again at each start. VARIABLE= and END= choose another variable and ending.
CONTROL=1 leaves the line break out.
"""

import os
import time

from bucket import Bucket
from common import CONTROL, PORT, Cluster
from local import ENV, main, run, spawn, stop


def story():
    bucket, variable = Bucket(PORT + 99), os.environ.get("VARIABLE", "AWS_ACCESS_KEY_ID")
    ENV.update(bucket.env)
    os.environ.update(bucket.env)
    if not CONTROL:
        os.environ[variable] = bucket.env.get(variable, "dummy") + os.environ.get("END", "\n")
    cluster = Cluster(partitions=2)

    def dead():
        return [name for name in cluster.replicas if cluster.processes[name].poll() is not None]

    assert cluster.pay("ann") == "committed"
    command = spawn("backup", "--to", "s3://backups/shop")
    time.sleep(8)
    stop(command)
    first = dead()
    if not first:
        return None
    print(open(f"{cluster.dir}/{first[0]}.log").read().partition("panicked")[2][:300])
    cluster.start(*first)
    time.sleep(5)
    again, answer = dead(), cluster.pay("ann")
    stopped = run("backup", "--stop", check=False)
    print("backup --stop:", stopped.returncode, stopped.stdout, stopped.stderr)
    for _ in range(3):
        cluster.start(*dead())
        time.sleep(3)
        print(f"after --stop and a start: {len(dead())} dead, and a write is {cluster.pay('ann')}")
    return (
        f"`backup --to` killed {len(first)} of 6 replicas, {len(again)} died again when "
        f"restarted, and a write was {answer}"
    )


main(story)
