// Loaded into each node with LD_PRELOAD. It applies the clock faults that NodeClock writes.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

#define NANOS_PER_SECOND 1000000000LL

static const volatile struct {
  int64_t wall_offset_nanos;
  // The monotonic clock runs at this multiple of the true rate from start_nanos to end_nanos.
  int64_t rate, start_nanos, end_nanos;
} *fault;

static int (*real_clock_gettime)(clockid_t, struct timespec *);

__attribute__((constructor)) static void map_clock_file(void) {
  real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
  int file = open(getenv("FAULT_CLOCK_FILE"), O_RDWR | O_CREAT, 0600);
  if (file < 0 || ftruncate(file, sizeof *fault) != 0) abort();
  fault = mmap(NULL, sizeof *fault, PROT_READ, MAP_SHARED, file, 0);
  if (fault == MAP_FAILED) abort();
  close(file);
}

static int64_t to_nanos(const struct timespec *time) {
  return time->tv_sec * NANOS_PER_SECOND + time->tv_nsec;
}

static struct timespec to_timespec(int64_t nanos) {
  return (struct timespec){nanos / NANOS_PER_SECOND, nanos % NANOS_PER_SECOND};
}

int clock_gettime(clockid_t clock, struct timespec *time) {
  int result = real_clock_gettime(clock, time);
  if (result != 0) return result;
  int64_t nanos = to_nanos(time);
  if (clock == CLOCK_REALTIME) {
    nanos += fault->wall_offset_nanos;
  } else if (clock == CLOCK_MONOTONIC) {
    int64_t end_nanos = fault->end_nanos;
    int64_t elapsed_nanos = (nanos < end_nanos ? nanos : end_nanos) - fault->start_nanos;
    if (elapsed_nanos > 0) nanos += (fault->rate - 1) * elapsed_nanos;
  }
  *time = to_timespec(nanos);
  return 0;
}

// The JVM derives deadlines from the faulty clocks, but the kernel compares them with the true ones.
int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *mutex,
                           const struct timespec *deadline) {
  struct timespec faulty_now, true_now;
  // Only a wall clock deadline is more than 30 years after its epoch.
  clock_gettime(deadline->tv_sec > 1000000000 ? CLOCK_REALTIME : CLOCK_MONOTONIC, &faulty_now);
  real_clock_gettime(CLOCK_MONOTONIC, &true_now);
  struct timespec true_deadline =
      to_timespec(to_nanos(&true_now) + to_nanos(deadline) - to_nanos(&faulty_now));
  return pthread_cond_clockwait(condition, mutex, CLOCK_MONOTONIC, &true_deadline);
}
