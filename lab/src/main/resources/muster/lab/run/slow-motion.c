// Slows the clocks of a process, and stretches its timeouts to match. CPU time stays real.
//
// It is preloaded, with MUSTER_SLOW_MOTION="FACTOR ORIGIN". The origin is a Unix time in
// nanoseconds, at which the slow wall clock and the real one agree. Processes with the same setting
// have the same clocks. It covers the calls by which the JVM, Netty and RocksDB tell time and wait.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <limits.h>
#include <poll.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/time.h>
#include <sys/timerfd.h>
#include <time.h>

#define SECOND 1000000000LL

// A longer wait is as good as endless, and stretching it could overflow.
#define LONGEST_WAIT_SECONDS 10000000LL

// Declares `real`, the C library's function of that name.
#define REAL(name)                                      \
  static __typeof__(name) *found;                       \
  if (!found) found = dlsym(RTLD_NEXT, #name);          \
  __typeof__(name) *real = found

static double factor = 1;
static int64_t wall_origin;

__attribute__((constructor)) static void read_setting(void) {
  char *rest = getenv("MUSTER_SLOW_MOTION");
  if (rest) {
    factor = strtod(rest, &rest);
    wall_origin = strtoll(rest, NULL, 10);
  }
}

static int64_t nanos_of(struct timespec time) { return time.tv_sec * SECOND + time.tv_nsec; }

static struct timespec time_of(int64_t nanos) {
  return (struct timespec){.tv_sec = nanos / SECOND, .tv_nsec = nanos % SECOND};
}

static struct timespec scaled(struct timespec time, int64_t origin, double by) {
  return time_of(origin + (int64_t)((nanos_of(time) - origin) * by));
}

static struct timespec real_wait(struct timespec wait) {
  return wait.tv_sec > LONGEST_WAIT_SECONDS ? wait : scaled(wait, 0, factor);
}

static int real_millis(int millis) {
  return millis <= 0 ? millis : millis * factor >= INT_MAX ? INT_MAX : (int)(millis * factor + 0.5);
}

// A condition variable does not tell which clock it has, but no machine has been up since 1970.
static struct timespec real_deadline(struct timespec deadline) {
  int64_t origin = deadline.tv_sec >= wall_origin / SECOND / 2 ? wall_origin : 0;
  struct timespec now;
  clock_gettime(origin ? CLOCK_REALTIME : CLOCK_MONOTONIC, &now);
  if (deadline.tv_sec - now.tv_sec > LONGEST_WAIT_SECONDS) {
    deadline.tv_sec = now.tv_sec + LONGEST_WAIT_SECONDS;
  }
  return scaled(deadline, origin, factor);
}

int clock_gettime(clockid_t clock, struct timespec *now) {
  REAL(clock_gettime);
  int result = real(clock, now);
  if (result == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) {
    *now = scaled(*now, wall_origin, 1 / factor);
  } else if (result == 0 && (clock == CLOCK_MONOTONIC || clock == CLOCK_MONOTONIC_COARSE)) {
    *now = scaled(*now, 0, 1 / factor);
  }
  return result;
}

int gettimeofday(struct timeval *now, void *zone) {
  struct timespec exact;
  clock_gettime(CLOCK_REALTIME, &exact);
  TIMESPEC_TO_TIMEVAL(now, &exact);
  return 0;
}

int nanosleep(const struct timespec *wait, struct timespec *left) {
  REAL(nanosleep);
  struct timespec longer = real_wait(*wait);
  int result = real(&longer, left);
  if (result != 0 && errno == EINTR && left) *left = scaled(*left, 0, 1 / factor);
  return result;
}

int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *mutex,
                           const struct timespec *deadline) {
  // On x86-64, a look-up with no version may find the function for the layout of before 2003.
  static __typeof__(pthread_cond_timedwait) *real;
  if (!real) real = dlvsym(RTLD_NEXT, "pthread_cond_timedwait", "GLIBC_2.3.2");
  if (!real) real = dlsym(RTLD_NEXT, "pthread_cond_timedwait");
  struct timespec later = real_deadline(*deadline);
  return real(condition, mutex, &later);
}

int pthread_cond_clockwait(pthread_cond_t *condition, pthread_mutex_t *mutex, clockid_t clock,
                           const struct timespec *deadline) {
  REAL(pthread_cond_clockwait);
  struct timespec later = real_deadline(*deadline);
  return real(condition, mutex, clock, &later);
}

int sem_timedwait(sem_t *semaphore, const struct timespec *deadline) {
  REAL(sem_timedwait);
  struct timespec later = real_deadline(*deadline);
  return real(semaphore, &later);
}

int poll(struct pollfd *files, nfds_t count, int millis) {
  REAL(poll);
  return real(files, count, real_millis(millis));
}

int epoll_wait(int set, struct epoll_event *events, int count, int millis) {
  REAL(epoll_wait);
  return real(set, events, count, real_millis(millis));
}

#if __GLIBC_PREREQ(2, 35)
int epoll_pwait2(int set, struct epoll_event *events, int count, const struct timespec *wait,
                 const sigset_t *signals) {
  REAL(epoll_pwait2);
  struct timespec longer = wait ? real_wait(*wait) : time_of(0);
  return real(set, events, count, wait ? &longer : NULL, signals);
}
#endif

int timerfd_settime(int timer, int flags, const struct itimerspec *setting, struct itimerspec *old) {
  REAL(timerfd_settime);
  struct timespec first = setting->it_value;
  struct itimerspec longer = {
      .it_interval = real_wait(setting->it_interval),
      .it_value = flags & TFD_TIMER_ABSTIME ? real_deadline(first) : real_wait(first)};
  return real(timer, flags, &longer, old);
}
