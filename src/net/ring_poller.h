// The shared rings that were in use recently. They do not signal their input while the loop is
// running, so the loop checks them itself. Only for the thread that waits for events.
#pragma once

#include <algorithm>
#include <memory>
#include <vector>

#include "net/shared_rings.h"

namespace ramvol::net {

class RingPoller {
 public:
  // Call it after each signal from the rings, and each time that they had input.
  void add_rings(const std::shared_ptr<SharedRings>& rings, std::uint64_t key) {
    const auto entry = std::ranges::find(entries_, rings, &Entry::rings);
    if (entry == entries_.end()) {
      entries_.push_back({rings, key});
    } else {
      entry->is_recent = true;
    }
  }

  // Calls visitor(key) for the rings that have input. Forgets closed rings, so that their memory is
  // freed even if the loop never sleeps.
  template <typename Visitor>
  void visit_ready_rings(const Visitor& visitor) {
    std::erase_if(entries_, [](const Entry& entry) { return entry.rings->is_closed(); });
    for (const Entry& entry : entries_) {
      if (entry.rings->has_input()) {
        visitor(entry.key);
      }
    }
  }

  void disable_signals() const {
    for (const Entry& entry : entries_) {
      entry.rings->set_input_signal(false);
    }
  }

  // Returns false if input has already arrived, for which no signal will come. Forgets the rings
  // that were unused since the previous call.
  bool enable_signals() {
    bool has_input = false;
    for (Entry& entry : entries_) {
      entry.rings->set_input_signal(true);
      if (entry.rings->has_input()) {
        has_input = true;
      } else if (!std::exchange(entry.is_recent, false)) {
        entry.rings.reset();
      }
    }
    std::erase_if(entries_, [](const Entry& entry) { return !entry.rings; });
    return !has_input;
  }

 private:
  struct Entry {
    std::shared_ptr<SharedRings> rings;
    std::uint64_t key;
    bool is_recent = true;
  };

  std::vector<Entry> entries_;
};

}  // namespace ramvol::net
