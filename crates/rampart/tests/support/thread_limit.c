// A library for LD_PRELOAD. It fails every start of a thread after the first MAX_THREAD_COUNT.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <pthread.h>
#include <stdlib.h>

int pthread_create(pthread_t *thread, const pthread_attr_t *attributes, void *(*run)(void *), void *argument) {
    static _Atomic int thread_count;
    if (thread_count++ >= atoi(getenv("MAX_THREAD_COUNT"))) return EAGAIN;
    return ((typeof(&pthread_create))dlsym(RTLD_NEXT, "pthread_create"))(thread, attributes, run, argument);
}
