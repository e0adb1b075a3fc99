// Injects faults into a process through LD_PRELOAD.
//
//   FAULT_PAUSED_SYNC_FILE      Each sync of this file creates the directory FILE.paused, and waits
//                               until that is removed.
//   FAULT_PAUSED_RENAME_PREFIX  The first rename of a path with this prefix waits in the same way.
//   FAULT_NO_HARD_LINKS         If set, no hard link can be created, as on FAT.
//   FAULT_FAST_CLOCK_ARGUMENT   If an argument contains this text, the clock is 5 minutes ahead.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static void wait_for_test(const char *path) {
  char marker[PATH_MAX];
  snprintf(marker, sizeof marker, "%s.paused", path);
  mkdir(marker, 0700);
  while (access(marker, F_OK) == 0) {
    usleep(10000);
  }
}

static int sync_after_pause(long syscall_number, int descriptor) {
  const char *path = getenv("FAULT_PAUSED_SYNC_FILE");
  struct stat paused, actual;
  if (path && stat(path, &paused) == 0 && fstat(descriptor, &actual) == 0 &&
      paused.st_dev == actual.st_dev && paused.st_ino == actual.st_ino) {
    wait_for_test(path);
  }
  return syscall(syscall_number, descriptor);
}

int fsync(int descriptor) { return sync_after_pause(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return sync_after_pause(SYS_fdatasync, descriptor); }

int rename(const char *source, const char *target) {
  static atomic_flag has_paused = ATOMIC_FLAG_INIT;
  const char *prefix = getenv("FAULT_PAUSED_RENAME_PREFIX");
  if (prefix && strncmp(source, prefix, strlen(prefix)) == 0 &&
      !atomic_flag_test_and_set(&has_paused)) {
    wait_for_test(prefix);
  }
  return renameat(AT_FDCWD, source, AT_FDCWD, target);
}

int link(const char *source, const char *target) {
  if (getenv("FAULT_NO_HARD_LINKS")) {
    errno = EPERM;
    return -1;
  }
  return linkat(AT_FDCWD, source, AT_FDCWD, target, 0);
}

static int clock_offset_seconds;
static int (*read_clock)(clockid_t, struct timespec *);

__attribute__((constructor)) static void configure_clock(int argument_count, char **arguments) {
  const char *text = getenv("FAULT_FAST_CLOCK_ARGUMENT");
  for (int index = 0; text && index < argument_count; index++) {
    if (strstr(arguments[index], text)) {
      clock_offset_seconds = 300;
    }
  }
  read_clock = dlsym(RTLD_NEXT, "clock_gettime");
}

int clock_gettime(clockid_t clock_id, struct timespec *time) {
  int result = read_clock ? read_clock(clock_id, time) : syscall(SYS_clock_gettime, clock_id, time);
  if (clock_id == CLOCK_REALTIME) {
    time->tv_sec += clock_offset_seconds;
  }
  return result;
}
