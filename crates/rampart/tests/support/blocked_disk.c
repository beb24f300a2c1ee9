// A library for LD_PRELOAD. It blocks fdatasync while the file named by BLOCK_MARKER_PATH exists.

#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int descriptor) {
    while (access(getenv("BLOCK_MARKER_PATH"), F_OK) == 0) usleep(10000);
    return syscall(SYS_fdatasync, descriptor);
}
