// While the file $SLOW_SYNCS exists, each sync takes from a half to one and a half times $SLOW_SYNC_MS.
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static int slowly(long call, int file) {
    struct timespec now;
    long ms = atol(getenv("SLOW_SYNC_MS"));
    clock_gettime(CLOCK_MONOTONIC, &now);
    if (!access(getenv("SLOW_SYNCS"), F_OK)) usleep((ms / 2 + now.tv_nsec / 1000 % ms) * 1000);
    return syscall(call, file);
}

int fsync(int file) { return slowly(SYS_fsync, file); }
int fdatasync(int file) { return slowly(SYS_fdatasync, file); }
