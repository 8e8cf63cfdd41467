// Makes statx answer as on a file system that stores no birth time.
#define _GNU_SOURCE
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int statx(int directory, const char *path, int flags, unsigned mask, struct statx *result) {
  int status = syscall(SYS_statx, directory, path, flags, mask, result);
  result->stx_mask &= ~STATX_BTIME;
  result->stx_btime = (struct statx_timestamp){0};
  return status;
}
