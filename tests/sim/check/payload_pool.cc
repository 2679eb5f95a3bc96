#include "sim/check/payload_pool.h"

#include <algorithm>
#include <functional>
#include <vector>

#include "ramvol/volume_io.h"

namespace ramvol::sim {
namespace {

Bytes get_pool() {
  static const std::vector<std::uint64_t> pool = [] {
    std::vector<std::uint64_t> words(2 * kMaxBatchBytes / sizeof(std::uint64_t));
    std::ranges::generate(words, [random = Random(0)]() mutable { return random.generate(); });
    return words;
  }();
  return std::as_bytes(std::span(pool));
}

}  // namespace

Bytes draw_payload(Random& random, std::size_t length) {
  return get_pool().subspan(random.draw_index(kMaxBatchBytes), length);
}

bool is_pooled_payload(const std::byte* data) {
  return std::less_equal()(&get_pool().front(), data) &&
         std::less_equal()(data, &get_pool().back());
}

}  // namespace ramvol::sim
