// Preloaded by power_loss.rs. Each sync of something under $DISK saves what it covers in $SYNCED:
//
//   INODE.pin    a second name of a file, so that its number is never used again
//   INODE        that file's contents
//   %SOME%PATH   a folder's entries, one a line: an inode, or 0 for a folder, and a name

#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <unistd.h>

#define REAL(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))
#define SAVED(path, format, ...) snprintf(path, PATH_MAX, "%s/" format, getenv("SYNCED"), __VA_ARGS__)

// No name is removed while a folder is being listed.
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
#define LOCKED(call) pthread_mutex_lock(&lock); int result = call; pthread_mutex_unlock(&lock); return result;

int rename(const char *from, const char *to) { LOCKED(REAL(rename)(from, to)) }
int unlink(const char *name) { LOCKED(REAL(unlink)(name)) }
int unlinkat(int folder, const char *name, int flags) { LOCKED(REAL(unlinkat)(folder, name, flags)) }

static void pin(int folder, const char *name, ino_t inode) {
    char path[PATH_MAX];
    SAVED(path, "%lu.pin", inode);
    linkat(folder, name, AT_FDCWD, path, AT_SYMLINK_FOLLOW);
}

static void list(int folder, int out) {
    DIR *entries = fdopendir(dup(folder));
    struct stat about;
    for (struct dirent *entry; (entry = readdir(entries));) {
        if (entry->d_name[0] == '.' || fstatat(folder, entry->d_name, &about, 0)) continue;
        if (S_ISREG(about.st_mode)) pin(folder, entry->d_name, about.st_ino);
        dprintf(out, "%lu %s\n", S_ISREG(about.st_mode) ? about.st_ino : 0, entry->d_name);
    }
    closedir(entries);
}

// A sync counts only once it is complete, so what it saves is renamed into place.
static int save(int file) {
    char link[32], path[PATH_MAX] = "", draft[PATH_MAX], saved[PATH_MAX], *disk = getenv("DISK");
    struct stat about;
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, PATH_MAX - 1) < 0 || fstat(file, &about)) abort();
    if (strncmp(path, disk, strlen(disk)) || path[strlen(disk)] != '/' || !about.st_nlink) return 0;
    SAVED(draft, "draft-%d", getpid());
    int in = open(link, O_RDONLY | O_CLOEXEC), out = open(draft, O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600);
    if (S_ISDIR(about.st_mode)) {
        for (char *slash; (slash = strchr(path, '/'));) *slash = '%';
        SAVED(saved, "%s", path + strlen(disk));
        list(in, out);
    } else {
        SAVED(saved, "%lu", about.st_ino);
        pin(AT_FDCWD, link, about.st_ino);
        for (ssize_t sent; (sent = sendfile(out, in, NULL, INT_MAX));) if (sent < 0) abort();
    }
    close(in), close(out);
    // Some file systems write a file out at once if it replaces another, but not if they are swapped.
    return renameat2(AT_FDCWD, draft, AT_FDCWD, saved, RENAME_EXCHANGE) ? REAL(rename)(draft, saved) : REAL(unlink)(draft);
}

int fsync(int file) { LOCKED(save(file)) }
int fdatasync(int file) { return fsync(file); }
