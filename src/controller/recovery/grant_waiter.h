// Holds answers back until half of the grantors (name_lease.h) have shown that no recovery had
// fenced them when the answer was decided. Unlike the lease, that needs no clock: a grant returns
// the time of its request, which here only serves as a sequence number. Not thread-safe.
#pragma once

#include <algorithm>
#include <functional>
#include <map>

#include "base/time.h"

namespace ramvol {

class GrantWaiter {
 public:
  // Returns the time for a LeaseRequest. It increases even while the clock stands still.
  Time allocate_request_time(Time now) {
    const Time request_time = std::max(now, next_request_time_);
    next_request_time_ = request_time + 1ns;
    return request_time;
  }

  // Returns a time that only requests after this call reach. needs_round() holds until they do.
  Time request_round() { return awaited_time_ = next_request_time_; }
  [[nodiscard]] bool needs_round() const { return !is_granted(awaited_time_); }
  [[nodiscard]] bool is_granted(Time request_time) const { return request_time <= granted_time_; }

  // Runs `function` once `request_time` is granted, which may be at once, or in release_all().
  void run_after_grants(Time request_time, std::function<void()> function) {
    if (is_granted(request_time)) {
      function();
    } else {
      functions_.emplace(request_time, std::move(function));
    }
  }

  // Half of the grantors have granted a request with at least `request_time`.
  void record_grants(Time request_time) {
    granted_time_ = std::max(granted_time_, request_time);
    run_functions(granted_time_);
  }

  // Call it only while the lease has lapsed, which the functions must check.
  void release_all() { run_functions(kNever); }

 private:
  void run_functions(Time max_request_time) {
    while (!functions_.empty() && functions_.begin()->first <= max_request_time) {
      functions_.extract(functions_.begin()).mapped()();
    }
  }

  Time next_request_time_ = Time::min() + 1ns;
  Time awaited_time_ = Time::min();
  Time granted_time_ = Time::min();
  std::multimap<Time, std::function<void()>> functions_;
};

}  // namespace ramvol
