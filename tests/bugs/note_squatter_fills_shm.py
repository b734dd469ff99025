"""A local user who also fills /dev/shm with files can keep a sequencer from starting. Run it as root.

This is note_squatter.py, but there is no room for the mark that would void the other user's file. The script mounts a
small /dev/shm that only its own processes see.
"""
from disk_mishaps import *

SERVICE, STRANGER = 64001, 64002
require(os.geteuid() == 0, "it needs root, to act as two users")
if "OWN_SHM" not in os.environ:
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], {**os.environ, "OWN_SHM": "1", "TMPDIR": "/tmp"})
require(not subprocess.run("mount -t tmpfs -o nr_inodes=100 tmpfs /dev/shm".split()).returncode, "it needs to mount")
cluster, name = Cluster(), "seq-0-1"
program = shutil.copy(BINARY, cluster.dir)
os.chmod(cluster.dir, 0o755)


def reboot_and_start(before=lambda: None):
    cluster.kill(name)
    cluster.forget_notes(name)
    before()
    subprocess.run(["chown", "-R", str(SERVICE), f"{cluster.dir}/{name}"], check=True)
    log = open(f"{cluster.dir}/{name}.log", "a")
    cluster.processes[name] = subprocess.Popen([program, "node", "--name", name, "--dir", cluster.dir],
                                               user=SERVICE, stdout=log, stderr=log)
    return cluster.ready(name, seconds=8)


require(reboot_and_start(), f"the sequencer does not run unprivileged: {exited(cluster)}")
files = [f"/dev/shm/lockstep-{cluster.id}-{name}"] + [f"/dev/shm/{number}" for number in range(100)]
serves = reboot_and_start(lambda: subprocess.run(["touch", *files], user=STRANGER, capture_output=True))
conclude(not serves, f"after another user has filled /dev/shm: {exited(cluster) or 'it serves'}")
