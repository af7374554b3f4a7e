// Preloaded, it sets a process's clocks back by the nanoseconds in the file $LOST_TIME: first the uptime, then the time
// of day. The lease's clock is read past libc, so this redirects the process's own vDSO. Only for x86-64.
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { SECOND = 1000000000, PAGE = 4096, MOST_VDSO_PAGES = 8 };

static volatile int64_t *lost;

static int read_clock(clockid_t clock, struct timespec *time) {
    int outcome = syscall(SYS_clock_gettime, clock, time);
    if (outcome == 0 && (clock == CLOCK_BOOTTIME || clock == CLOCK_REALTIME)) {
        int64_t nanos = time->tv_sec * SECOND + time->tv_nsec - lost[clock == CLOCK_REALTIME];
        *time = (struct timespec){nanos / SECOND, nanos % SECOND};
    }
    return outcome;
}

__attribute__((constructor)) static void redirect(void) {
    lost = mmap(NULL, 2 * sizeof *lost, PROT_READ, MAP_SHARED, open(getenv("LOST_TIME"), O_RDONLY), 0);
    // The kernel refuses to split the vDSO, so the first length that it takes is the whole.
    for (int pages = 1; mprotect((void *)getauxval(AT_SYSINFO_EHDR), pages * PAGE, PROT_READ | PROT_WRITE | PROT_EXEC); pages++)
        if (pages == MOST_VDSO_PAGES) abort();
    char *entry = dlsym(dlopen("linux-vdso.so.1", RTLD_LAZY | RTLD_NOLOAD), "__vdso_clock_gettime");
    void *target = read_clock;
    memcpy(entry, "\x48\xb8........\xff\xe0", 12); // mov rax, target; jmp rax
    memcpy(entry + 2, &target, sizeof target);
}
