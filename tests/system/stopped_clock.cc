// With LD_PRELOAD, makes CLOCK_BOOTTIME omit long pauses of the process, as the clock of a paused
// virtual machine can.
#include <sys/syscall.h>
#include <unistd.h>

#include <ctime>
#include <mutex>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" [[gnu::visibility("default")]] int clock_gettime(clockid_t clock_id,
                                                            timespec* result) noexcept {
  if (clock_id != CLOCK_BOOTTIME) {
    return static_cast<int>(syscall(SYS_clock_gettime, clock_id, result));
  }
  constexpr time_t kMinPauseSeconds = 6;
  static std::mutex mutex;
  static time_t previous_seconds = 0;
  static time_t omitted_seconds = 0;

  const std::scoped_lock lock(mutex);
  syscall(SYS_clock_gettime, clock_id, result);
  if (previous_seconds != 0 && result->tv_sec - previous_seconds >= kMinPauseSeconds) {
    omitted_seconds += result->tv_sec - previous_seconds - 1;
  }
  previous_seconds = result->tv_sec;
  result->tv_sec -= omitted_seconds;
  return 0;
}
