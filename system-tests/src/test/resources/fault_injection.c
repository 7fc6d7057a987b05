/*
 * An LD_PRELOAD library that gives an unmodified node process a faulty disk, clock and network.
 *
 * FAULT_CONTROL_FILE   a shared struct control, which the test changes while the node runs
 * FAULT_DATA_DIRECTORY only files below it are affected
 * FAULT_TRACE_FILE     receives "W inode offset length previous_size" before each write and "S inode" after each
 *                      fsync, from which the test works out what a power loss discards
 * FAULT_FIRST_PORT, FAULT_PORT_COUNT, FAULT_PORT_OFFSET
 *                      connections to these ports go to port + offset, where the test's proxy listens
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <netinet/in.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

/* The layout matches FaultControl.java. */
struct control {
    volatile int64_t disk_full;
    volatile int64_t disk_delay_millis;
    volatile int64_t clock_offset_seconds;
};

static struct control no_faults;
static struct control *control = &no_faults;
static const char *data_directory;
static int trace_descriptor = -1;
static int first_port, port_count, port_offset;

__attribute__((constructor)) static void initialize_library(void) {
    /* No node outlives the test process, even if that is killed. */
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    int descriptor = open(getenv("FAULT_CONTROL_FILE"), O_RDONLY | O_CLOEXEC);
    control = mmap(NULL, sizeof(struct control), PROT_READ, MAP_SHARED, descriptor, 0);
    trace_descriptor = open(getenv("FAULT_TRACE_FILE"), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600);
    if (control == MAP_FAILED || trace_descriptor < 0) {
        perror("cannot open FAULT_CONTROL_FILE or FAULT_TRACE_FILE");
        _exit(1);
    }
    close(descriptor);
    data_directory = getenv("FAULT_DATA_DIRECTORY");
    first_port = atoi(getenv("FAULT_FIRST_PORT"));
    port_count = atoi(getenv("FAULT_PORT_COUNT"));
    port_offset = atoi(getenv("FAULT_PORT_OFFSET"));
}

static int is_data_path(const char *path) {
    return data_directory != NULL && strncmp(path, data_directory, strlen(data_directory)) == 0;
}

static int is_data_file(int descriptor, struct stat *status) {
    if (fstat(descriptor, status) != 0 || !S_ISREG(status->st_mode)) {
        return 0;
    }
    char link[32], path[PATH_MAX] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    return readlink(link, path, sizeof path - 1) > 0 && is_data_path(path);
}

/* Traces a write, or returns -1 if the disk is full. An offset of -1 stands for the file position. */
static int begin_write(int descriptor, off64_t offset, size_t length) {
    struct stat status;
    if (!is_data_file(descriptor, &status)) {
        return 0;
    }
    if (offset < 0) {
        offset = fcntl(descriptor, F_GETFL) & O_APPEND ? status.st_size : lseek64(descriptor, 0, SEEK_CUR);
    }
    if (control->disk_full) {
        errno = ENOSPC;
        return -1;
    }
    if (!(fcntl(descriptor, F_GETFL) & O_DSYNC)) {
        char line[128];
        int size = snprintf(line, sizeof line, "W %lu %ld %zu %ld\n", status.st_ino, offset, length, status.st_size);
        syscall(SYS_write, trace_descriptor, line, size);
    }
    return 0;
}

static int sync_file(long system_call, int descriptor) {
    struct stat status;
    if (!is_data_file(descriptor, &status)) {
        return syscall(system_call, descriptor);
    }
    /* The trace alone decides what survives, so the real device need not be flushed. */
    usleep(control->disk_delay_millis * 1000);
    char line[32];
    syscall(SYS_write, trace_descriptor, line, snprintf(line, sizeof line, "S %lu\n", status.st_ino));
    return 0;
}

ssize_t write(int descriptor, const void *buffer, size_t length) {
    return begin_write(descriptor, -1, length) ? -1 : syscall(SYS_write, descriptor, buffer, length);
}

ssize_t pwrite64(int descriptor, const void *buffer, size_t length, off64_t offset) {
    return begin_write(descriptor, offset, length) ? -1 : syscall(SYS_pwrite64, descriptor, buffer, length, offset);
}

ssize_t pwrite(int descriptor, const void *buffer, size_t length, off_t offset) {
    return pwrite64(descriptor, buffer, length, offset);
}

ssize_t writev(int descriptor, const struct iovec *vectors, int count) {
    size_t length = 0;
    for (int index = 0; index < count; index++) {
        length += vectors[index].iov_len;
    }
    return begin_write(descriptor, -1, length) ? -1 : syscall(SYS_writev, descriptor, vectors, count);
}

int fsync(int descriptor) {
    return sync_file(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) {
    return sync_file(SYS_fdatasync, descriptor);
}

int statvfs64(const char *path, struct statvfs64 *result) {
    int (*real_statvfs)(const char *, struct statvfs64 *) = dlsym(RTLD_NEXT, "statvfs64");
    int status = real_statvfs(path, result);
    if (status == 0 && control->disk_full && is_data_path(path)) {
        result->f_bavail = result->f_bfree = 0;
    }
    return status;
}

int statvfs(const char *path, struct statvfs *result) {
    return statvfs64(path, (struct statvfs64 *) result);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    static int (*real_clock_gettime)(clockid_t, struct timespec *);
    if (real_clock_gettime == NULL) {
        real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
    }
    int status = real_clock_gettime(clock, time);
    if (status == 0 && clock == CLOCK_REALTIME) {
        time->tv_sec += control->clock_offset_seconds;
    }
    return status;
}

int connect(int descriptor, __CONST_SOCKADDR_ARG target, socklen_t length) {
    struct sockaddr_storage address;
    memcpy(&address, target.__sockaddr__, length < sizeof address ? length : sizeof address);
    if (address.ss_family == AF_INET || address.ss_family == AF_INET6) {
        /* The port has the same offset in sockaddr_in and sockaddr_in6. */
        in_port_t *port = &((struct sockaddr_in *) &address)->sin_port;
        if (ntohs(*port) >= first_port && ntohs(*port) < first_port + port_count) {
            *port = htons(ntohs(*port) + port_offset);
        }
    }
    return syscall(SYS_connect, descriptor, &address, length);
}
