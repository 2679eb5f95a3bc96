#include "daemon/copy_window.h"

#include <gtest/gtest.h>

namespace ramvol {
namespace {

constexpr Time kStartTime = Time{} + 1h;

// Sends requests until the window closes, and returns their count.
std::uint64_t fill_window(CopyWindow window, Time now) {
  std::uint64_t count = 0;
  while (window.get_open_time() <= now) {
    window.add_request(++count, now);
  }
  return count;
}

void complete_chunks(CopyWindow& window, int count, Duration latency,
                     std::size_t chunk_bytes = 56 * kKiB) {
  for (int index = 0; index < count; ++index) {
    window.add_request(1, kStartTime);
    window.complete_request(1, chunk_bytes, kStartTime + latency);
  }
}

TEST(CopyWindow, GrowsOnFastLinksAndShrinksToOneRequestOnSlowOnes) {
  CopyWindow window;
  complete_chunks(window, 100, 1ms);
  EXPECT_EQ(fill_window(window, kStartTime), 16);
  complete_chunks(window, 100, 20ms);
  EXPECT_EQ(fill_window(window, kStartTime), 1);
}

TEST(CopyWindow, AdmitsFewerLargeChunks) {
  CopyWindow window;
  complete_chunks(window, 100, 1ms, 256 * kKiB);
  EXPECT_EQ(fill_window(window, kStartTime), 4);
}

TEST(CopyWindow, OpensAgainIfARequestGetsNoChunk) {
  CopyWindow window;
  window.add_request(100, kStartTime);
  EXPECT_EQ(fill_window(window, kStartTime + 10ms), 0);
  EXPECT_EQ(fill_window(window, kStartTime + 100ms), 1);
}

}  // namespace
}  // namespace ramvol
