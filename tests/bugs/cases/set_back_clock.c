// For LD_PRELOAD: sets the wall clock back by as many milliseconds as the file $BEHIND has bytes.
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *now) {
    struct stat file;
    int result = syscall(SYS_clock_gettime, clock, now);
    if (clock == CLOCK_REALTIME && !stat(getenv("BEHIND"), &file)) {
        long nanos = now->tv_sec * 1000000000 + now->tv_nsec - file.st_size * 1000000;
        *now = (struct timespec){nanos / 1000000000, nanos % 1000000000};
    }
    return result;
}
