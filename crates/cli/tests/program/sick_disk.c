// Preloaded into a node, to make its disk fail once a file appears in its working directory:
// `syncs-fail`, `manifest-syncs-fail` or `disk-full`. None can be had from the kernel without privileges.

#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int fails(int fd, const char *trigger, int error) {
    struct stat file;
    if (fstat(fd, &file) != 0 || !S_ISREG(file.st_mode) || access(trigger, F_OK) != 0) return 0;
    errno = error;
    return 1;
}

int fsync(int fd) { return fails(fd, "syncs-fail", EIO) ? -1 : syscall(SYS_fsync, fd); }

// RocksDB syncs its manifest before and after it links a new table. Only the second sync lists it.
static __thread int has_linked;

int link(const char *from, const char *to) {
    has_linked = 1;
    return syscall(SYS_linkat, AT_FDCWD, from, AT_FDCWD, to, 0);
}

static int is_manifest(int fd) {
    char name[64], path[4096] = {0};
    snprintf(name, sizeof name, "/proc/self/fd/%d", fd);
    return readlink(name, path, sizeof path - 1) > 0 && strstr(path, "MANIFEST");
}

int fdatasync(int fd) {
    if (has_linked && is_manifest(fd)) {
        has_linked = 0;
        if (fails(fd, "manifest-syncs-fail", EIO)) return -1;
    }
    return fails(fd, "syncs-fail", EIO) ? -1 : syscall(SYS_fdatasync, fd);
}

ssize_t write(int fd, const void *bytes, size_t count) {
    return fails(fd, "disk-full", ENOSPC) ? -1 : syscall(SYS_write, fd, bytes, count);
}

ssize_t pwrite64(int fd, const void *bytes, size_t count, off64_t at) {
    return fails(fd, "disk-full", ENOSPC) ? -1 : syscall(SYS_pwrite64, fd, bytes, count, at);
}
