// The future result of an operation in a simulated client.
#pragma once

#include <memory>
#include <optional>

#include "ramvol/volume_io.h"
#include "sim/runtime/scheduler.h"

namespace ramvol::sim {

template <typename T>
class PendingResult {
 public:
  explicit PendingResult(Scheduler& scheduler) : scheduler_(&scheduler) {}

  [[nodiscard]] Callback<T> create_callback() const {
    return [result = result_](Result<T> value) { *result = std::move(value); };
  }

  [[nodiscard]] bool is_ready() const { return result_->has_value(); }

  // Runs the simulation until the operation completes. A timeout is a violation.
  Result<T> wait_for_result(Duration timeout = 120s) const {
    if (!scheduler_->run_until([this] { return is_ready(); }, timeout)) {
      scheduler_->report_violation("an operation did not complete within timeout={} s",
                                   to_seconds(timeout));
    }
    return **result_;
  }

 private:
  Scheduler* scheduler_;
  std::shared_ptr<std::optional<Result<T>>> result_ = std::make_shared<std::optional<Result<T>>>();
};

}  // namespace ramvol::sim
