// Detects the copy of a grant or a seal that arrives after a later copy of the same operation.
//
// A client repeats a request on another connection when the first one is silent, and TCP can
// deliver the first copy long after the operation has ended. The log cannot tell that copy from a
// new request, because a refusal leaves no state.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace ramvol {

class DelayedCallFilter {
 public:
  // Returns false if a higher `attempt` has arrived for `operation_id`.
  bool admit_attempt(std::uint64_t operation_id, std::uint64_t attempt) {
    const auto operation = std::ranges::find(operations_, operation_id, &Operation::id);
    if (operation != operations_.end()) {
      operation->attempt = std::max(operation->attempt, attempt);
      return operation->attempt == attempt;
    }
    if (attempt > 0) {
      if (operations_.size() == kMaxOperationCount) {
        operations_.erase(operations_.begin());
      }
      operations_.push_back({operation_id, attempt});
    }
    return true;
  }

 private:
  static constexpr std::size_t kMaxOperationCount = 256;

  struct Operation {
    std::uint64_t id;
    std::uint64_t attempt;
  };

  std::vector<Operation> operations_;  // The latest ones that were repeated, oldest first.
};

}  // namespace ramvol
