// The reference model of a volume's contents and quota. Copies share their pages.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <memory>
#include <span>
#include <utility>

#include "sim/check/history.h"

namespace ramvol::sim {

class VolumeModel {
 public:
  void apply_operations(std::span<const WriteOperation> operations);

  [[nodiscard]] std::uint64_t get_used_bytes() const { return pages_.size() * kPageSize; }

  // Returns the CRC32C of the bytes in `extent`.
  [[nodiscard]] std::uint32_t compute_checksum(const Extent& extent) const;

  bool operator==(const VolumeModel& other) const;

 private:
  using Page = std::array<char, kPageSize>;
  using PageKey = std::pair<std::uint64_t, std::uint64_t>;  // Stream id, page index.

  // An empty `data` writes zeros.
  void write_bytes(const Extent& extent, std::string_view data);
  void discard_bytes(const Extent& extent);

  std::map<PageKey, std::shared_ptr<Page>> pages_;
};

}  // namespace ramvol::sim
