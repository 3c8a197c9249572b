// Gives one node of a demo a slow or full disk or a wrong clock, with no privileges. It is preloaded,
// and obeys the file $AUDIT_SHIM/NODE, which shim.py changes while the node runs.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define REAL(name) ({ static __typeof__(&name) real; real ? real : (real = dlsym(RTLD_NEXT, #name)); })

static const int64_t SECOND = 1000000000, NAP_MICROS = 2000;

// Times are in nanoseconds. The monotonic clock's lead only grows.
struct shim {
    int64_t sync, wall, monotonic, is_full;
};

static const struct shim none;
static const volatile struct shim *shim = &none;

__attribute__((constructor)) static void find_quirks(int count, char **words) {
    for (int at = 1; at + 1 < count; at++) {
        if (strcmp(words[at], "--node") == 0) {
            char path[4096];
            snprintf(path, sizeof path, "%s/%s", getenv("AUDIT_SHIM"), words[at + 1]);
            int file = open(path, O_RDONLY);
            shim = mmap(NULL, sizeof none, PROT_READ, MAP_SHARED, file, 0);
            if (shim == MAP_FAILED) abort();
            close(file);
        }
    }
}

static struct timespec shifted(struct timespec time, int64_t by) {
    __int128 sum = (__int128)time.tv_sec * SECOND + time.tv_nsec + by;
    return sum < 0 ? (struct timespec){0} : (struct timespec){sum / SECOND, sum % SECOND};
}

static int64_t true_time(void) {
    struct timespec time;
    REAL(clock_gettime)(CLOCK_MONOTONIC, &time);
    return time.tv_sec * SECOND + time.tv_nsec;
}

// It looks again after each nap, so that mending a disk frees the syncs that hang on it.
static void wait_for_disk(void) {
    for (int64_t began = true_time(); true_time() - began < shim->sync;) usleep(NAP_MICROS);
}

int fsync(int file) {
    wait_for_disk();
    return REAL(fsync)(file);
}

int fdatasync(int file) {
    wait_for_disk();
    return REAL(fdatasync)(file);
}

// On a full disk no file gets another block, but for the node's log. `at` is -1 for the file's offset.
static int lacks_room(int file, off_t at, size_t bytes) {
    struct stat about;
    if (!shim->is_full || file <= STDERR_FILENO || fstat(file, &about) || !S_ISREG(about.st_mode)) return 0;
    if ((at < 0 ? lseek(file, 0, SEEK_CUR) : at) + (off_t)bytes <= about.st_blocks * 512) return 0;
    return errno = ENOSPC;
}

ssize_t write(int file, const void *data, size_t bytes) {
    return lacks_room(file, -1, bytes) ? -1 : REAL(write)(file, data, bytes);
}

ssize_t pwrite64(int file, const void *data, size_t bytes, off64_t at) {
    return lacks_room(file, at, bytes) ? -1 : REAL(pwrite64)(file, data, bytes, at);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = REAL(clock_gettime)(clock, time);
    if (clock == CLOCK_REALTIME) *time = shifted(*time, shim->wall);
    if (clock == CLOCK_MONOTONIC) *time = shifted(*time, shim->monotonic);
    return result;
}

// A thread that waits until a time names it by the wrong clock, and the kernel has the right one.
long syscall(long number, ...) {
    long a[6];
    va_list list;
    va_start(list, number);
    for (int at = 0; at < 6; at++) a[at] = va_arg(list, long);
    va_end(list);
    struct timespec deadline;
    if (number == SYS_futex && (a[1] & ~FUTEX_PRIVATE_FLAG & 0xffff) == FUTEX_WAIT_BITSET && a[3]) {
        deadline = shifted(*(struct timespec *)a[3], -shim->monotonic);
        a[3] = (long)&deadline;
    }
    return REAL(syscall)(number, a[0], a[1], a[2], a[3], a[4], a[5]);
}
