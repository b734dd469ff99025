"""A cluster of `lockstep up`, whose commands get its certificate and a token."""

import atexit
import glob
import os
import subprocess
import time

from common import BINARY, lockstep


class Up:
    """`lockstep up`, once it is ready."""

    def __init__(self, folder, port, *flags):
        self.dir, self.port, self.token = folder, port, None
        self.log = open(folder + ".log", "w+")
        self.process = subprocess.Popen(
            [BINARY, "up", "--dir", folder, "--port", str(port), *flags],
            env={},
            stdout=self.log,
            stderr=self.log,
        )
        atexit.register(self.stop, True)
        end = time.time() + 60
        while "ready at" not in open(self.log.name).read():
            assert self.process.poll() is None and time.time() < end, open(self.log.name).read()
            time.sleep(0.1)

    def env(self):
        env = {"LOCKSTEP_ENDPOINT": f"127.0.0.1:{self.port}"}
        if os.path.exists(self.dir + "/certs"):
            env.update(
                LOCKSTEP_CA=self.dir + "/certs/ca.pem",
                LOCKSTEP_TOKEN=self.token or open(self.dir + "/certs/root.token").read().strip(),
            )
        return env

    def run(self, *arguments, **options):
        return lockstep(*arguments, env=self.env(), **options)

    def stop(self, for_good=False):
        self.process.terminate()
        self.process.wait()
        if for_good and os.path.exists(self.dir + "/cluster.toml"):
            name = next(
                line.split('"')[1]
                for line in open(self.dir + "/cluster.toml")
                if line.startswith("id")
            )
            for note in glob.glob(f"/dev/shm/lockstep-{name}-*"):
                os.remove(note)
