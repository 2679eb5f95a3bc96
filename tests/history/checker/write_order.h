// The only order in which the writes of a volume can have been applied.
//
// One attachment's writes apply in submission order. Attachments that applied a write are ordered
// by the completion of their attach: that precedes their writes, which precede the next grant.
// Because this order is known, linearizability needs no search.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "checker/history.h"

namespace ramvol::history {

// The number of steps applied. State 0 is the empty volume.
using StateIndex = std::size_t;

// A write that was, or may have been, applied, or the grant of a writer that applied one.
struct Step {
  const ClientHistory* client;
  const Record* record;
  // False for a discard with an unknown outcome and no observed tag: zeros do not identify a write.
  bool is_certain;
};

class WriteOrder {
 public:
  // A write with an unknown outcome counts as applied if a read observed its tag, and so do all
  // deferred writes before it. Reports reads of corrupt, unknown or refused tags. `history` is a
  // committed view, and must outlive this object.
  WriteOrder(const VolumeHistory& history, Report& report);

  // Step i produces state i + 1.
  [[nodiscard]] const std::vector<Step>& get_steps() const { return steps_; }

  // Returns the first state, from `minimum` on, that has all the tags of `read`.
  [[nodiscard]] std::optional<StateIndex> find_matching_state(const Record& read,
                                                              StateIndex minimum) const;

  // Returns the write that replaced `tag` in `slot`, or nullptr, as it does for kZeroTag.
  [[nodiscard]] const Step* find_overwrite(std::size_t slot, Timestamp tag) const;

  // Returns the last state that a write reported with a log index of at most `log_index`.
  [[nodiscard]] StateIndex find_state_at_log_index(std::uint64_t log_index) const;

 private:
  struct SlotHistory {
    std::vector<StateIndex> certain_changes;
    std::vector<StateIndex> discards{0};
  };

  void append_step(const Step& step);
  [[nodiscard]] std::optional<StateIndex> find_state_with_tag(std::size_t slot, Timestamp tag,
                                                              StateIndex minimum) const;

  std::vector<Step> steps_;
  std::array<SlotHistory, kSlotCount> slots_;
  absl::flat_hash_map<Timestamp, StateIndex> state_by_tag_;
  std::vector<std::pair<std::uint64_t, StateIndex>> state_by_log_index_;  // Both increase.
};

}  // namespace ramvol::history
