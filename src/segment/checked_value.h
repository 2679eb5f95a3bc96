// A small value that is stored in the segment with a checksum, and cached on the heap.
#pragma once

#include <cstdint>

#include "segment/page_allocator.h"

namespace ramvol {

template <Record T>
struct CheckedCell {
  T value;
  std::uint64_t checksum;

  static CheckedCell create(const T& value = {}) {
    return {value, compute_crc32c(get_record_bytes(value))};
  }

  [[nodiscard]] bool is_intact() const {
    return checksum == compute_crc32c(get_record_bytes(value));
  }
};

// The cell is read only here, at recovery, so that is where it is verified.
template <Record T>
class CheckedValue {
 public:
  CheckedValue(const ReplicaPages& pages, const CheckedCell<T>& cell)
      : segment_(pages.get_segment()), cell_(cell), value_(cell.value) {
    pages.verify_metadata(cell.is_intact(), "replica header");
  }

  const T& operator*() const { return value_; }
  const T* operator->() const { return &value_; }

  // Calls mutator(T&), and stores the result in the segment's open transaction.
  template <typename Mutator>
  void update(const Mutator& mutator) {
    mutator(value_);
    CheckedCell<T>& cell = segment_.modify(cell_);
    cell.value = value_;
    cell.checksum = compute_crc32c(get_record_bytes(value_));
  }

  void store(const T& value) {
    update([&](T& target) { target = value; });
  }

 private:
  Segment& segment_;
  const CheckedCell<T>& cell_;
  T value_;
};

}  // namespace ramvol
