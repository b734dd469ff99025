// Preloaded into every node. Keeps in $SYNCED what a disk would hold after a power cut: for each
// inode, a file's bytes or a folder's names as of its last sync. Syncs of files whose names contain
// $UNSYNCED are ignored. A log's sync takes up to $LOG_SYNC_US.
#define _GNU_SOURCE
#include <dirent.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#define BLOCK 4096

// What this thread has written in place since its last sync. A log is too large to copy each time.
static __thread struct { int fd; off_t from, to; } dirty;

ssize_t pwrite64(int fd, const void *bytes, size_t count, off_t at) {
    if (dirty.fd != fd) dirty.fd = fd, dirty.from = dirty.to = at;
    if (at < dirty.from) dirty.from = at;
    if (at + (off_t)count > dirty.to) dirty.to = at + count;
    return syscall(SYS_pwrite64, fd, bytes, count, at);
}

// The last block goes first, and a kill may tear the write.
static void copy_dirty_blocks(int source, int copy) {
    char block[BLOCK];
    for (off_t at = (dirty.to - 1) / BLOCK * BLOCK; at + BLOCK > dirty.from; at -= BLOCK)
        syscall(SYS_pwrite64, copy, block, pread(source, block, BLOCK, at), at);
}

static void copy_names(const char *path, int copy) {
    DIR *folder = opendir(path);
    for (struct dirent *it; (it = readdir(folder));)
        if (strcmp(it->d_name, ".") && strcmp(it->d_name, ".."))
            dprintf(copy, "%lu %d %s\n", it->d_ino, it->d_type == DT_DIR, it->d_name);
    closedir(folder);
}

int fsync(int fd) {
    static char is_locked;
    char path[64], name[4096] = {0}, kept[4096], draft[4200];
    struct stat about;
    snprintf(path, sizeof path, "/proc/self/fd/%d", fd);
    if (fstat(fd, &about) || readlink(path, name, sizeof name - 1) < 0) return -1;
    if (*getenv("UNSYNCED") && strstr(name, getenv("UNSYNCED"))) return 0;
    snprintf(kept, sizeof kept, "%s/%lu", getenv("SYNCED"), about.st_ino);
    snprintf(draft, sizeof draft, "%s.%d", kept, gettid());
    int is_log = dirty.fd == fd && strstr(name, "/seq-");
    int source = open(path, O_RDONLY), copy = is_log ? open(kept, O_WRONLY) : -1;
    // Slow syncs make it likely that a cut falls within a commit.
    const char *log_us = getenv("LOG_SYNC_US");
    usleep(rand() % (copy < 0 ? 40000 : log_us ? atoi(log_us) : 2000));
    if (copy >= 0) {
        copy_dirty_blocks(source, copy);
    } else {
        // Or one thread's older list of names could replace another's.
        while (__atomic_test_and_set(&is_locked, __ATOMIC_ACQUIRE)) usleep(100);
        copy = open(draft, O_WRONLY | O_CREAT | O_TRUNC, 0600);
        if (S_ISDIR(about.st_mode)) copy_names(path, copy);
        else while (sendfile(copy, source, NULL, 1 << 30) > 0) {}
        rename(draft, kept);
        __atomic_clear(&is_locked, __ATOMIC_RELEASE);
    }
    if (dirty.fd == fd) dirty.fd = 0;
    close(source);
    return close(copy);
}

int fdatasync(int fd) { return fsync(fd); }
