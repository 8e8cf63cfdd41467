// Runs a process's clocks and timed waits CLOCK_RATE times as fast, from DELAY_NANOS after its start.
// libfaketime cannot: it turns an unlimited epoll_wait into one that returns at once.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <sys/epoll.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define NANOS_PER_SECOND 1000000000L
#define DELAY_NANOS (12 * NANOS_PER_SECOND)

// By clock id: CLOCK_REALTIME and CLOCK_MONOTONIC.
static long origin_nanos[2];

static long to_nanos(struct timespec time) { return time.tv_sec * NANOS_PER_SECOND + time.tv_nsec; }

static struct timespec to_timespec(long nanos) {
  return (struct timespec){nanos / NANOS_PER_SECOND, nanos % NANOS_PER_SECOND};
}

static int (*real_timedwait)(pthread_cond_t *, pthread_mutex_t *, const struct timespec *);

__attribute__((constructor)) static void initialize_origins(void) {
  real_timedwait = dlsym(RTLD_NEXT, "pthread_cond_timedwait");
  for (int clock = 0; clock < 2; clock++) {
    struct timespec now;
    syscall(SYS_clock_gettime, clock, &now);
    origin_nanos[clock] = to_nanos(now) + DELAY_NANOS;
  }
}

int clock_gettime(clockid_t clock, struct timespec *time) {
  int result = syscall(SYS_clock_gettime, clock, time);
  if ((clock == CLOCK_REALTIME || clock == CLOCK_MONOTONIC) && origin_nanos[clock] != 0) {
    long elapsed_nanos = to_nanos(*time) - origin_nanos[clock];
    if (elapsed_nanos > 0) *time = to_timespec(origin_nanos[clock] + elapsed_nanos * CLOCK_RATE);
  }
  return result;
}

int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *mutex,
                           const struct timespec *deadline) {
  long origin = origin_nanos[deadline->tv_sec > 1500000000 ? CLOCK_REALTIME : CLOCK_MONOTONIC];
  long offset = to_nanos(*deadline) - origin;
  struct timespec real_deadline = to_timespec(origin + (offset > 0 ? offset / CLOCK_RATE : offset));
  return real_timedwait(condition, mutex, &real_deadline);
}

int epoll_wait(int descriptor, struct epoll_event *events, int max_count, int timeout_millis) {
  int real_millis = timeout_millis > 0 ? 1 + timeout_millis / CLOCK_RATE : timeout_millis;
  return epoll_pwait(descriptor, events, max_count, real_millis, NULL);
}
