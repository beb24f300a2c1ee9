// A library for LD_PRELOAD. It limits the file writes of each process to DISK_BYTES_PER_SECOND.

#define _GNU_SOURCE
#include <pthread.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static pthread_mutex_t disk_mutex = PTHREAD_MUTEX_INITIALIZER;
// Short writes add up to one sleep, because a sleep lasts longer than requested.
static double pending_seconds;

ssize_t pwrite64(int descriptor, const void *bytes, size_t size, off64_t offset) {
    pthread_mutex_lock(&disk_mutex);
    pending_seconds += size / atof(getenv("DISK_BYTES_PER_SECOND"));
    if (pending_seconds >= 0.002) {
        usleep(pending_seconds * 1e6);
        pending_seconds = 0;
    }
    pthread_mutex_unlock(&disk_mutex);
    return syscall(SYS_pwrite64, descriptor, bytes, size, offset);
}
