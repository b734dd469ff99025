"""A cluster of `lockstep up`."""

import atexit
import glob
import os
import shutil
import subprocess
import tempfile
import tomllib

from common import BINARY, PORT, say, until


class Up:
    def __init__(self, *flags, program=BINARY):
        self.program = program
        self.top = tempfile.mkdtemp(prefix="up-")
        self.dir, self.process, self.others = self.top + "/c", None, []
        atexit.register(self.close)
        assert self.up("--port", PORT, *flags), self.said()

    def up(self, *flags):
        log = open(self.top + "/up.log", "w")
        self.process = subprocess.Popen(
            [self.program, "up", "--dir", self.dir, *map(str, flags)], stdout=log, stderr=log
        )
        until(lambda: "ready at" in self.said() or self.process.poll() is not None, 45)
        return "ready at" in self.said()

    def said(self):
        return open(self.top + "/up.log").read()

    def file(self):
        return tomllib.load(open(self.dir + "/cluster.toml", "rb"))

    def ports(self):
        return {n["name"]: int(n["api"].split(":")[1]) for n in self.file()["node"]}

    def run(self, *words, env=None, seconds=70):
        if env is None:
            env = {}
        where = (
            ["--dir", self.dir]
            if words[0] == "resize"
            else ["--endpoint", f"127.0.0.1:{self.ports()['seq-0-0']}"]
        )
        try:
            done = subprocess.run(
                [BINARY, *map(str, words), *where],
                text=True,
                timeout=seconds,
                env=os.environ | env,
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
            )
        except subprocess.TimeoutExpired as late:
            done = subprocess.CompletedProcess(words, 124, (late.stdout or b"").decode())
        say(*words, "->", done.returncode, done.stdout.strip().splitlines()[-1:])
        return done

    def stop(self):
        self.process.terminate()
        self.process.wait()

    def close(self):
        for process in self.others:
            process.kill()
        self.stop()
        for note in glob.glob(f"/dev/shm/lockstep-{self.file()['id']}-*"):
            shutil.rmtree(note) if os.path.isdir(note) else os.remove(note)
        shutil.rmtree(self.top, ignore_errors=True)
