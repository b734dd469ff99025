// Preloaded, it makes sectors unreadable. Each is a file $BAD_SECTORS/INODE, which holds its offset and an errno.
// As on a real disk, a write of the whole sector mends it, and a write of a part fails.
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#define SECTOR 4096

static int fails(int fd, off64_t at, size_t bytes, int is_write) {
    struct stat file;
    char path[4096];
    long sector;
    int error;
    if (fstat(fd, &file) || !S_ISREG(file.st_mode)) return 0;
    snprintf(path, sizeof path, "%s/%lu", getenv("BAD_SECTORS"), file.st_ino);
    FILE *note = fopen(path, "r");
    if (!note) return 0;
    int fields = fscanf(note, "%ld %d", &sector, &error);
    fclose(note);
    if (at < 0) at = lseek(fd, 0, SEEK_CUR);
    off64_t end = at + bytes;
    if (fields != 2 || end <= sector || at >= sector + SECTOR) return 0;
    if (is_write && at <= sector && end >= sector + SECTOR) return unlink(path), 0;
    errno = error;
    return 1;
}

ssize_t read(int fd, void *to, size_t bytes) {
    return fails(fd, -1, bytes, 0) ? -1 : syscall(SYS_read, fd, to, bytes);
}

ssize_t pread64(int fd, void *to, size_t bytes, off64_t at) {
    return fails(fd, at, bytes, 0) ? -1 : syscall(SYS_pread64, fd, to, bytes, at);
}

ssize_t pwrite64(int fd, const void *from, size_t bytes, off64_t at) {
    return fails(fd, at, bytes, 1) ? -1 : syscall(SYS_pwrite64, fd, from, bytes, at);
}
