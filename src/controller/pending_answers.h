// Requests whose answer waits for a condition that the nodes' reports bring about. Not thread-safe.
#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <list>
#include <optional>

#include "controller/controller_context.h"

namespace ramvol {

class PendingAnswers {
 public:
  // Returns the answer, or nothing to keep waiting. It must answer if `is_overdue`.
  using Check = std::function<std::optional<Result<void>>(bool is_overdue)>;

  // Returns false to keep waiting. It must answer its request, or pass it on, if `is_overdue`.
  using Step = std::function<bool(bool is_overdue)>;

  // Like a Step, but returns the volume for which it waits, or else nothing.
  using VolumeStep = std::function<std::optional<VolumeId>(bool is_overdue)>;

  explicit PendingAnswers(ControllerContext& context) : context_(context) {}

  // Returns how long a step may wait if its client waits for `timeout`.
  [[nodiscard]] static Duration get_max_wait_time(Duration timeout);

  // These three run their function at once, and then in every poll.
  void add_step(Duration timeout, Step step) {
    add_long_step(get_max_wait_time(timeout), std::move(step));
  }
  void add_long_step(Duration max_wait_time, Step step);
  void add_request(const RequestOrigin& origin, Duration timeout, Check check);

  // Runs `step` at once, after each change or report of its volume, and every kScanInterval. So
  // thousands may wait without a cost for each poll.
  void add_volume_step(Duration max_wait_time, VolumeStep step);

  // Call it in every poll.
  void answer_ready_requests();

 private:
  // For the conditions that depend on the time.
  static constexpr Duration kScanInterval = 200ms;

  struct Request {
    Time deadline;
    Step step;
  };

  struct VolumeRequest {
    Time deadline;
    VolumeStep step;
  };

  bool try_answer(const Request& request) {
    return request.step(context_.runtime.get_time() >= request.deadline);
  }

  void run_volume_step(VolumeRequest request, Time now);

  ControllerContext& context_;
  std::list<Request> requests_;
  absl::btree_multimap<VolumeId, VolumeRequest> volume_requests_;  // By the awaited volume.
  Time next_scan_time_{};
};

}  // namespace ramvol
