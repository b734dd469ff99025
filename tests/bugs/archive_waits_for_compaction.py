"""One dead replica gets requests refused, on any machine, if its siblings' archives are compacted with their rows.

Each request borrows 100 KB and writes a few bytes, so the rows need next to no compaction, and the archives take 10 MB a second.
The replicas run with a small library, built here with `cc`, that lets compaction read 1 MB a second.
"""
from order_tools import *

SLOW_COMPACTION = """
#define _GNU_SOURCE
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread(int file, void *to, size_t count, off_t at) {
    char thread[16] = "";
    ssize_t got = syscall(SYS_pread64, file, to, count, at);
    prctl(PR_GET_NAME, thread);
    if (got > 0 && !strcmp(thread, "compaction")) usleep(got);
    return got;
}
ssize_t pread64(int file, void *to, size_t count, off_t at) { return pread(file, to, count, at); }
"""
cluster = Tuned({"memory_mb": 512}, partitions=2)
subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", f"{cluster.dir}/slow.so"], input=SLOW_COMPACTION.encode(), check=True)
os.environ["LD_PRELOAD"] = f"{cluster.dir}/slow.so"
cluster.restart_cold()
lists, hosts = tags_on(0, 2, 20), tags_on(1, 2, 50)
for tag in lists:
    assert word(cluster.send("PUT", "/v1/keys/{%s}/list" % tag, os.urandom(100_000))) == "committed"


def borrows(number):
    rows = [{"key": "{%s}/%d" % (hosts[number % 50], row), "add": 1} for row in range(3)]
    checks = [{"key": "{%s}/list" % lists[number % 20], "exists": True}]
    return "/v1/update", {"checks": checks, "mutations": rows, "timeout_ms": 5000}


load = Stream(cluster, 100, borrows)
time.sleep(15)
cluster.kill("rep-1-2")
died = time.time()
time.sleep(30)
before, after = load.stop().between(died - 10, died - 1), load.between(died)
assert before.failed == 0, f"the machine is too slow for the load: {before}"
assert counter(cluster, "rep-1-0", "archive_stored"), "nothing was archived"
conclude(after.failed > 0.01, f"with one of three replicas dead, requests had {after}")
