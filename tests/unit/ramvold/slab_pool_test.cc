#include "ramvold/slab_pool.h"

#include <gtest/gtest.h>

#include <filesystem>

namespace ramvol {
namespace {

std::ptrdiff_t count_own_threads() {
  return std::distance(std::filesystem::directory_iterator("/proc/self/task"), {});
}

TEST(SlabPool, GrowsPastItsFirstSlabsWithoutAThread) {
  const std::ptrdiff_t initial_thread_count = count_own_threads();
  SlabPool pool(/*allows_threads=*/false);
  std::vector<std::unique_ptr<SlabMemory>> slabs;
  while (slabs.size() < 40) {
    if (std::unique_ptr<SlabMemory> slab = pool.allocate_slab()) {
      slabs.push_back(std::move(slab));
    }
  }
  EXPECT_LE(count_own_threads(), initial_thread_count);
}

}  // namespace
}  // namespace ramvol
