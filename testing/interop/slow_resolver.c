// A stand-in for getaddrinfo, which never answers for "localhost".
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <string.h>
#include <unistd.h>

int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints,
                struct addrinfo **found) {
    while (name && strcmp(name, "localhost") == 0) {
        pause();
    }
    __typeof__(&getaddrinfo) real = dlsym(RTLD_NEXT, "getaddrinfo");
    return real(name, service, hints, found);
}
