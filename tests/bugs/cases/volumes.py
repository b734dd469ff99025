"""What the scripts here share: a cluster whose replicas each have a small volume of their own, in a
private mount namespace.
"""

import os
import subprocess
import sys

if "INSIDE" not in os.environ:
    if subprocess.run(["unshare", "-rm", "true"]).returncode:
        sys.exit(2)
    os.execvpe(
        "unshare", ["unshare", "-rm", sys.executable, *sys.argv], {**os.environ, "INSIDE": "1"}
    )

from common import Cluster


class Volumes(Cluster):
    def __init__(self, mib, *arguments, on=("rep",), **named):
        self.mib, self.on, self.mounted = mib, on, []
        super().__init__(*arguments, **named)

    def mount(self, name):
        if name not in self.mounted and name.startswith(self.on):
            os.mkdir(f"{self.dir}/{name}")
            subprocess.run(
                ["mount", "-t", "tmpfs", "-o", f"size={self.mib}m", "disk", f"{self.dir}/{name}"],
                check=True,
            )
            self.mounted.append(name)

    def start(self, *names):
        for name in names:
            self.mount(name)
        super().start(*names)

    def grow(self, name, mib):
        subprocess.run(["mount", "-o", f"remount,size={mib}m", f"{self.dir}/{name}"], check=True)

    def used_mib(self):
        disks = [os.statvfs(f"{self.dir}/{name}") for name in self.mounted]
        return [(it.f_blocks - it.f_bfree) * it.f_frsize >> 20 for it in disks]

    def close(self):
        self.kill(*list(self.processes))
        for name in self.mounted:
            subprocess.run(["umount", f"{self.dir}/{name}"])
        super().close()
