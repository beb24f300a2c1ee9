// Delays each wake-up of a blocked thread, as a hypervisor does whose cores are busy with other tenants.
// The delays are exponential, with a mean of MEAN_DELAY_MS, which the compiler's command line defines.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <linux/futex.h>
#include <math.h>
#include <stdarg.h>
#include <stdint.h>
#include <sys/epoll.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

// A call that returns sooner has not left its core idle.
#define MIN_BLOCKED_NS 200000

static int64_t read_time_ns(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000000000LL + time.tv_nsec;
}

static void delay_wakeup(int64_t blocked_at_ns) {
    int64_t now_ns = read_time_ns();
    if (now_ns - blocked_at_ns < MIN_BLOCKED_NS) return;
    int saved_errno = errno;
    double uniform = (((uint64_t)now_ns * 0x9e3779b97f4a7c15ULL >> 40) + 1) / (double)(1 << 24);
    int64_t delay_ns = -log(uniform) * MEAN_DELAY_MS * 1e6;
    nanosleep(&(struct timespec){delay_ns / 1000000000, delay_ns % 1000000000}, NULL);
    errno = saved_errno;
}

long syscall(long number, ...) {
    static long (*next)(long, ...);
    if (!next) next = dlsym(RTLD_NEXT, "syscall");
    long arguments[6];
    va_list list;
    va_start(list, number);
    for (int index = 0; index < 6; index++) arguments[index] = va_arg(list, long);
    va_end(list);
    int64_t started_at_ns = read_time_ns();
    long result = next(number, arguments[0], arguments[1], arguments[2], arguments[3], arguments[4], arguments[5]);
    int command = arguments[1] & FUTEX_CMD_MASK;
    if (number == SYS_futex && (command == FUTEX_WAIT || command == FUTEX_WAIT_BITSET)) delay_wakeup(started_at_ns);
    return result;
}

int epoll_wait(int descriptor, struct epoll_event *events, int max_event_count, int timeout_ms) {
    int64_t started_at_ns = read_time_ns();
    int result = epoll_pwait(descriptor, events, max_event_count, timeout_ms, NULL);
    delay_wakeup(started_at_ns);
    return result;
}

int fdatasync(int descriptor) {
    int result = syscall(SYS_fdatasync, descriptor);
    delay_wakeup(0);
    return result;
}

int fsync(int descriptor) {
    int result = syscall(SYS_fsync, descriptor);
    delay_wakeup(0);
    return result;
}
