// What the data plane counts.
#pragma once

#include <cstdint>

namespace ramvol {

// Totals since the daemon started.
struct DataPlaneCounters {
  std::uint64_t write_count = 0;  // Applied batches that this node acknowledged.
  std::uint64_t write_bytes = 0;
  std::uint64_t read_count = 0;
  std::uint64_t read_bytes = 0;
  std::uint64_t expired_count = 0;   // Requests refused as expired.
  std::uint64_t election_count = 0;  // Terms that a replica of this node started.
  std::uint64_t copied_bytes = 0;    // Received in copy passes.
  std::uint64_t corrupt_page_count = 0;
  std::uint64_t repaired_page_count = 0;
};

}  // namespace ramvol
