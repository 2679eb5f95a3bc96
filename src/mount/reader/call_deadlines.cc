#include "mount/reader/call_deadlines.h"

#include "base/read_backoff.h"

namespace ramvol {
namespace {

// For which a timeout of a file lasts unless the leader answers earlier.
constexpr Duration kMaxFileTimeoutDuration = 1s;
// Bounds the lateness of a deadline.
constexpr Duration kDeadlineCheckInterval = 100ms;

}  // namespace

Time CallDeadlines::poll() {
  const Duration running_time = read_running_time();
  const Time now = clock_.get_last_time();
  if (std::exchange(answer_count_, reader_session_.get_answer_count()) !=
      reader_session_.get_answer_count()) {
    answer_time_ = running_time;
  }
  absl::erase_if(timeout_times_, [&](const auto& entry) {
    return answer_time_ >= entry.second + ReadBackoff::kDuration ||
           running_time >= entry.second + kMaxFileTimeoutDuration;
  });
  if (reader_session_.has_ended()) {
    answer_time_ = running_time;  // A sealed volume has no polls, and its reads have timeouts.
    return timeout_times_.empty() ? kNever : now + kDeadlineCheckInterval;
  }
  return now + (reader_session_.has_session_lease() ? kReaderPollDuration : kDeadlineCheckInterval);
}

}  // namespace ramvol
