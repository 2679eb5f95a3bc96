// What acknowledges a change in each mode of a writable mount. See docs/files.md.
#pragma once

#include <random>
#include <string>

#include "base/file_descriptor.h"
#include "recorder/target.h"

namespace ramvol::history {

// The last call that a change has made.
enum class LastCall : std::uint8_t { kPathCall, kDescriptorCall, kMunmap, kClose, kSync };

struct Change {
  LastCall last_call = LastCall::kPathCall;
  int descriptor = -1;  // Of the changed file, for kDescriptorCall and kMunmap.
  AccessMethod method = AccessMethod::kReadOrWrite;
};

// Has the effect of `close`, and keeps `descriptor` open.
void close_duplicate(int descriptor);

class Acknowledger {
 public:
  explicit Acknowledger(const TargetOptions& options) : options_(options) {}

  // Returns whether `change` is acknowledged. It makes a call that acknowledges it at random, and
  // whenever the last acknowledgement is old, so that the checker can time a takeover.
  bool finish_change(const Change& change);

 private:
  [[nodiscard]] bool is_acknowledged(LastCall last_call) const;
  void acknowledge_change(const Change& change);

  const TargetOptions& options_;
  Timestamp last_acknowledgement_time_ = 0;
  std::minstd_rand random_{std::random_device{}()};
};

}  // namespace ramvol::history
