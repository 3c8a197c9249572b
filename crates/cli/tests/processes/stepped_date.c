// Puts the date forward by one second for each byte of the file that STEPS names.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <time.h>

static int (*real)(clockid_t, struct timespec *);

int clock_gettime(clockid_t clock, struct timespec *time) {
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(clock, time);
    struct stat steps;
    if (clock == CLOCK_REALTIME && stat(getenv("STEPS"), &steps) == 0) time->tv_sec += steps.st_size;
    return result;
}
