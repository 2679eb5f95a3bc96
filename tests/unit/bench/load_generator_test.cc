#include "bench/load_generator.h"

#include <gmock/gmock.h>

#include <map>

#include "base/error.h"

namespace ramvol::bench {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr std::size_t kVolumeBytes = 4 * kMiB;
constexpr Duration kServiceTime = 1ms;

struct EventQueue {
  Time now{};
  std::multimap<Time, std::function<void()>> events;
};

// A volume in memory. Each operation takes kServiceTime, or lasts until the end of the stall.
class FakeVolume : public VolumeIo {
 public:
  explicit FakeVolume(EventQueue& queue) : queue_(queue) {}

  [[nodiscard]] AttachmentInfo get_info() const override { return {}; }
  void release_async(Callback<void> /*callback*/) override {}
  Result<void> check_attachment() override { return {}; }

  void write_async(WriteBatch batch, Callback<WriteResult> callback) override {
    schedule_event([this, write = batch.get_operations().at(0), callback] {
      if (is_full) {
        callback(make_error(ErrorCode::kNoSpace, "the volume is full"));
        return;
      }
      if (!drops_writes) {
        std::copy_n(write.data, write.extent.length, &contents.at(write.extent.offset));
      }
      callback(WriteResult{});
    });
  }

  void read_async(ReadRequest request, Callback<ReadResult> callback) override {
    schedule_event([this, extent = request.extents.at(0), callback] {
      callback(ReadResult{.data = Bytes(contents).subspan(extent.offset, extent.length)});
    });
  }

  std::vector<std::byte> contents = std::vector<std::byte>(kVolumeBytes);
  bool drops_writes = false;
  bool is_full = false;
  Time stall_start_time = kNever;
  Time stall_end_time = kNever;

 private:
  void schedule_event(std::function<void()> event) {
    const Time time = queue_.now + kServiceTime;
    const bool is_stalled = time >= stall_start_time && time < stall_end_time;
    queue_.events.emplace(is_stalled ? stall_end_time : time, std::move(event));
  }

  EventQueue& queue_;
};

class LoadGeneratorTest : public testing::Test {
 protected:
  void create_generator(const Workload& workload) {
    generator.emplace(workload, /*seed=*/1, [this] { return queue.now; });
    const std::size_t block_size = workload.sizes.get_block_size();
    for (std::size_t index = 0; index < volumes.size(); ++index) {
      const std::uint64_t block_count = kVolumeBytes / block_size;
      volumes[index] = {index,
                        {},
                        block_count,
                        std::make_unique<VolumeChecker>(index, block_size, block_count, true)};
      fakes[index] = std::make_shared<FakeVolume>(queue);
    }
  }

  Target make_target(std::size_t index, bool is_write, double share = 1) {
    return {&volumes[index], fakes[index], is_write, share};
  }

  const Measurements& finish_phase() {
    Time deadline = generator->submit_operations();
    while (!generator->is_finished()) {
      const bool has_event = !queue.events.empty() && queue.events.begin()->first <= deadline;
      queue.now = has_event ? queue.events.begin()->first : deadline;
      if (has_event) {
        queue.events.extract(queue.events.begin()).mapped()();
      }
      deadline = generator->submit_operations();
    }
    return generator->get_measurements();
  }

  const Measurements& run_load(const std::vector<Target>& targets) {
    generator->start_load(targets, queue.now);
    return finish_phase();
  }

  const Measurements& run_sweep(bool is_write) {
    generator->start_sweep({make_target(0, is_write)});
    return finish_phase();
  }

  EventQueue queue;
  std::array<BenchVolume, 2> volumes;
  std::array<std::shared_ptr<FakeVolume>, 2> fakes;
  std::optional<LoadGenerator> generator;
};

TEST_F(LoadGeneratorTest, ClosedLoopKeepsTheDepthAndExcludesTheWarmUp) {
  create_generator({.depth = 4, .warm_up = 1s, .duration = 2s});
  const Measurements& result = run_load({make_target(0, true)});
  EXPECT_EQ(result.writes.operation_count, 4 * 2000);
  EXPECT_EQ(result.writes.byte_count, 4 * 2000 * 4096);
  EXPECT_EQ(result.writes.latencies.get_quantile(1), kServiceTime);
}

TEST_F(LoadGeneratorTest, OpenLoopCountsLatencyFromTheScheduledTime) {
  create_generator({.rate = 100, .max_in_flight = 1, .warm_up = 0s, .duration = 10s});
  fakes[0]->stall_start_time = Time(2s);
  fakes[0]->stall_end_time = Time(4s);
  const Measurements& result = run_load({make_target(0, true)});
  // Only one write was in flight during the stall, but a fifth of all writes were due in it.
  EXPECT_NEAR(result.writes.operation_count, 1000, 100);
  EXPECT_NEAR(to_seconds(result.writes.latencies.get_quantile(0.9)), 1.1, 0.25);
  EXPECT_EQ(result.unsent_count, 0);
}

TEST_F(LoadGeneratorTest, ReportsTheOperationsThatAnOverloadLeftUnsent) {
  create_generator({.rate = 3000, .max_in_flight = 1, .warm_up = 0s, .duration = 1s});
  const Measurements& result = run_load({make_target(0, true)});
  EXPECT_NEAR(result.writes.operation_count, 1000, 5);
  EXPECT_NEAR(result.unsent_count, 2000, 200);
}

TEST_F(LoadGeneratorTest, AttributesAStallToItsVolumeAndInterval) {
  create_generator({.rate = 4000, .warm_up = 0s, .duration = 3s, .series_interval = 1s});
  fakes[1]->stall_start_time = Time(1200ms);
  fakes[1]->stall_end_time = Time(1500ms);
  const Measurements& result = run_load({make_target(0, true, 0.75), make_target(1, true, 0.25)});
  EXPECT_LE(result.volumes.at(0).longest_stall, kServiceTime);
  EXPECT_NEAR(to_seconds(result.volumes.at(1).longest_stall), 0.3, 0.01);
  EXPECT_NEAR(result.volumes.at(1).write_count, 3000, 200);
  EXPECT_EQ(result.series.at(0).latencies.get_quantile(1), kServiceTime);
  EXPECT_GT(result.series.at(1).latencies.get_quantile(1), 290ms);
}

TEST_F(LoadGeneratorTest, FindsNoViolationOnACorrectVolume) {
  for (const char* size : {"64", "12KiB", "mix"}) {
    create_generator({.sizes = SizeDistribution::parse_sizes(size).value(),
                      .depth = 16,
                      .warm_up = 0s,
                      .duration = 100ms});
    run_load({make_target(0, true, 0.5), make_target(0, false, 0.5)});
    const Measurements& result = run_sweep(/*is_write=*/false);
    EXPECT_NEAR(result.reads.operation_count, 800, 100);
    EXPECT_GT(result.checked_byte_count, kVolumeBytes);
    EXPECT_THAT(result.violation_counts, IsEmpty()) << result.first_violation->message;
  }
}

TEST_F(LoadGeneratorTest, ReadBackFindsALostWriteAndACorruptByte) {
  create_generator({.warm_up = 0s, .duration = 1ms});
  run_sweep(/*is_write=*/true);
  fakes[0]->contents.back() ^= std::byte{1};
  EXPECT_THAT(run_sweep(/*is_write=*/false).violation_counts, ElementsAre(Pair("corrupt_read", 1)));

  fakes[0]->contents.back() ^= std::byte{1};
  fakes[0]->drops_writes = true;
  run_load({make_target(0, true)});
  EXPECT_EQ(run_sweep(/*is_write=*/false).violation_counts.at("stale_read"), 1);
}

TEST_F(LoadGeneratorTest, CountsErrorsByNameAndNotAsThroughput) {
  create_generator({.warm_up = 0s, .duration = 10ms});
  fakes[0]->is_full = true;
  const Measurements& result = run_load({make_target(0, true)});
  EXPECT_THAT(result.error_counts, ElementsAre(Pair("no_space", 10)));
  EXPECT_EQ(result.writes.operation_count, 0);
}

}  // namespace
}  // namespace ramvol::bench
