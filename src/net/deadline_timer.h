// Ends the waits of an event loop. A timeout argument would start and cancel a kernel timer in each
// wait, and in a VM each of the two can cost more than a FUSE request
// (journal/design/scheduling.md). This timer stays set across frequent waits, so it can also expire
// before the current deadline. That costs a wake-up, so it is postponed if only a few waits would
// share it (journal/measurements/fleet-cpu.md).
#pragma once

#include <sys/timerfd.h>

#include <cerrno>
#include <utility>

#include "base/check.h"
#include "base/file_descriptor.h"
#include "net/boot_clock.h"

namespace ramvol::net {

class DeadlineTimer {
 public:
  // Is -1 if the timer could not be created. Must be watched with EPOLLET, because it is not read.
  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }

  // Makes the descriptor report an event at `deadline` or before. Call it before each wait.
  void request_expiry(Time deadline, Time now) {
    mean_interval_ += (now - std::exchange(request_time_, now) - mean_interval_) / kSampleCount;
    if (deadline < expiry_time_ ||
        (deadline > expiry_time_ && expiry_time_ - now < kMinSharingWaitCount * mean_interval_)) {
      expiry_time_ = deadline;
      const itimerspec setting{.it_value = to_timespec(deadline.time_since_epoch())};
      RAMVOL_CHECK(timerfd_settime(descriptor_.get(), TFD_TIMER_ABSTIME, &setting, nullptr) == 0,
                   "errno={}", errno);
    }
  }

  // Call it for each event of the descriptor.
  void record_expiry() { expiry_time_ = kNever; }
  [[nodiscard]] bool is_set() const { return expiry_time_ != kNever; }

 private:
  static constexpr int kMinSharingWaitCount = 4;  // A wake-up costs about as much as 4 settings.
  static constexpr int kSampleCount = 8;

  FileDescriptor descriptor_{timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC)};
  Time expiry_time_ = kNever;
  Time request_time_ = read_boot_clock();
  Duration mean_interval_{};  // Between waits.
};

}  // namespace ramvol::net
