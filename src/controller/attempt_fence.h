// Keeps an abandoned attempt of a request from taking effect. A broken path can deliver one long
// after its call has completed through another node, or has timed out. Not thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>
#include <optional>
#include <utility>

#include "base/runtime.h"
#include "control/encoding.h"

namespace ramvol {

class AttemptFence {
 public:
  struct Operation {
    std::uint32_t latest_number = 0;
    Time expiry_time{};
    // An attempt has started in this leadership, or may have started in an earlier one.
    bool may_have_started = false;
  };

  // An attempt that has arrived in time. It may wait in a queue before it starts.
  struct Admission {
    std::uint32_t number = 0;
    std::shared_ptr<Operation> operation;  // Null for a request without an Attempt.
    Time deadline = kNever;

    [[nodiscard]] bool is_superseded() const {
      return operation && number < operation->latest_number;
    }

    // Returns whether an earlier attempt may have started.
    [[nodiscard]] bool record_start() const {
      return operation && std::exchange(operation->may_have_started, true);
    }
  };

  explicit AttemptFence(Runtime& runtime)
      : runtime_(runtime), leadership_nonce_(runtime.generate_random()) {}

  [[nodiscard]] control::LeaderClock read_clock() const;

  // Returns nothing if the attempt is for another leadership, late or superseded. Otherwise
  // deducts its time in transit from request.timeout_ns.
  std::optional<Admission> admit_request(control::Request& request);

 private:
  // A tenant that guesses the id of another tenant's operation must not supersede it.
  using OperationKey = std::pair<TenantId, std::uint64_t>;

  void erase_expired_operations(Time now);

  Runtime& runtime_;
  std::uint64_t leadership_nonce_;
  Time start_time_ = runtime_.get_time();
  absl::flat_hash_map<OperationKey, std::shared_ptr<Operation>> operations_;
  std::deque<std::pair<Time, OperationKey>> check_times_;  // One for each operation.
};

}  // namespace ramvol
