// Random batches and reads within a few small regions of one volume, so that they overlap often.
#pragma once

#include <vector>

#include "sim/check/payload_pool.h"
#include "wire/configuration.h"

namespace ramvol::sim {

class RequestGenerator {
 public:
  // With `is_heavy` the regions fill the volume, and batches have up to kMaxBatchBytes.
  RequestGenerator(Random random, const VolumeParameters& parameters, bool is_heavy);

  [[nodiscard]] bool is_heavy() const { return is_heavy_; }

  WriteBatch draw_batch();
  ReadRequest draw_read();

  // Together they cover everything that a batch can write. Each fits into one read.
  [[nodiscard]] const std::vector<Extent>& get_regions() const { return regions_; }

 private:
  void add_descending_writes(WriteBatch& batch);
  Extent draw_extent(std::uint64_t max_length);

  Random random_;
  bool is_heavy_;
  std::vector<Extent> regions_;
  // The first region only takes up quota, so that the others exceed what remains.
  bool has_padding_region_ = false;
  bool is_first_batch_ = true;
  double discard_probability_;
  double alignment_probability_;
};

}  // namespace ramvol::sim
