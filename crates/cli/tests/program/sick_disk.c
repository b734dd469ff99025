// Preloaded into a node, to make its disk fail once a file appears in its working directory:
// `syncs-fail`, `manifest-syncs-fail`, `disk-full` or `vault-full`. None can be had from the kernel without privileges.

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

// The sync that follows a manifest's renaming decides whether a commit counts.
static __thread int has_renamed_manifest;

int rename(const char *from, const char *to) {
    has_renamed_manifest = strstr(to, "MANIFEST") != NULL;
    return renameat(AT_FDCWD, from, AT_FDCWD, to);
}

int fsync(int fd) {
    int ends_commit = has_renamed_manifest;
    has_renamed_manifest = 0;
    if (ends_commit && access("manifest-syncs-fail", F_OK) == 0) return errno = EIO, -1;
    return fails(fd, "syncs-fail", EIO) ? -1 : syscall(SYS_fsync, fd);
}

int fdatasync(int fd) { return fails(fd, "syncs-fail", EIO) ? -1 : syscall(SYS_fdatasync, fd); }

// The folder `vault` stands for another disk.
static int is_in_vault(int fd) {
    char link[32], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    return readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/vault/") != NULL;
}

ssize_t write(int fd, const void *bytes, size_t count) {
    if (fails(fd, "vault-full", ENOSPC) && is_in_vault(fd)) return errno = ENOSPC, -1;
    return fails(fd, "disk-full", ENOSPC) ? -1 : syscall(SYS_write, fd, bytes, count);
}

ssize_t pwrite64(int fd, const void *bytes, size_t count, off64_t at) {
    return fails(fd, "disk-full", ENOSPC) ? -1 : syscall(SYS_pwrite64, fd, bytes, count, at);
}
