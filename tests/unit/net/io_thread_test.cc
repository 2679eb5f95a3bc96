// TLS output on I/O threads: its order, the send barrier, and the ends of connections.
#include <sys/mman.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <random>
#include <thread>

#include "unit/net/loop_fixture.h"

namespace ramvol::net {
namespace {

std::ptrdiff_t count_io_threads() {
  return std::ranges::count_if(std::filesystem::directory_iterator("/proc/self/task"),
                               [](const auto& thread) {
                                 std::string name;
                                 std::ifstream(thread.path() / "comm") >> name;
                                 return name == "ramvol-io";
                               });
}

// The sender offloads every flush that has enough lent bytes, whatever its load.
class IoThreadTest : public ::testing::Test {
 protected:
  static constexpr std::size_t kLentBytes = kMaxFramePayloadBytes;

  IoThreadTest() {
    EXPECT_EQ(ftruncate(file_.get(), kLentBytes), 0);
    memory_ = {static_cast<std::byte*>(
                   mmap(nullptr, kLentBytes, PROT_READ | PROT_WRITE, MAP_SHARED, file_.get(), 0)),
               kLentBytes};
    sender_.loop->lend_memory(memory_);
    connection_id_ = sender_.connect(receiver_.start_listening());
    EXPECT_TRUE(run_until({&sender_, &receiver_}, [&] { return !receiver_.accepted.empty(); }));
  }

  ~IoThreadTest() override {
    sender_.loop.reset();
    munmap(memory_.data(), memory_.size());
  }

  void send_lent_frame(std::size_t payload_bytes) {
    sender_.send_frame(connection_id_, "lent", to_string_view(memory_.first(payload_bytes)));
  }

  [[nodiscard]] bool wait_for_barrier() {
    const std::uint64_t position = ++barrier_position_;
    return run_until({&sender_},
                     [&] { return sender_.loop->pass_send_barrier(position) == position; });
  }

  // Returns the number of frames. The receiver does not run, so most of them stay with the thread.
  std::size_t fill_socket() {
    constexpr std::size_t kFrameCount = 16;
    for (std::size_t index = 0; index < kFrameCount; ++index) {
      send_lent_frame(kLentBytes);
    }
    EXPECT_TRUE(wait_for_barrier());
    EXPECT_GT(sender_.loop->get_queued_bytes(connection_id_), 0);
    return kFrameCount;
  }

  FileDescriptor file_{memfd_create("lent", MFD_CLOEXEC)};
  MutableBytes memory_;
  Key secret_ = generate_key();
  Endpoint receiver_{{.credential = {.key = secret_}, .tls_policy = TlsPolicy::kAlways}};
  Endpoint sender_{{.credential = {.key = secret_},
                    .tls_policy = TlsPolicy::kAlways,
                    .offload = {.max_thread_count = 2,
                                .window_bytes = 1,
                                .max_window_duration = Duration::max(),
                                .min_load = -1}}};
  ConnectionId connection_id_{};
  std::uint64_t barrier_position_ = 0;
};

TEST_F(IoThreadTest, StartsNoThreadForSmallPayloadsOrOtherMemory) {
  send_lent_frame(4 * kKiB);
  sender_.send_frame(connection_id_, "heap", make_pattern(kMiB, 1));

  ASSERT_TRUE(run_until({&sender_, &receiver_}, [&] { return receiver_.frames.size() == 2; }));
  EXPECT_EQ(count_io_threads(), 0);
  EXPECT_EQ(sender_.loop->pass_send_barrier(7), 7);
}

// The connection moves between the loop and the threads, in front of an empty and a full socket.
TEST_F(IoThreadTest, PreservesFramesWhoseMemoryIsReusedAtOnce) {
  std::mt19937_64 random{1};  // NOLINT(cert-msc*): a failure must be repeatable.
  std::vector<ReceivedFrame> expected;
  const auto receive_frames = [&] {
    return run_until({&sender_, &receiver_},
                     [&] { return receiver_.frames.size() == expected.size(); });
  };
  for (int round = 0; round < 200; ++round) {
    const std::string text = make_pattern(random() % kLentBytes >> random() % 8, round);
    copy_bytes(to_bytes(text), memory_.data());
    send_lent_frame(text.size());
    expected.push_back({FrameType::kControl, "lent", text});
    std::string heap_text = make_pattern(random() % kMiB >> random() % 20, round + 1);
    expected.push_back({FrameType::kControl, "heap", heap_text});
    sender_.send_frame(connection_id_, "heap", heap_text);
    std::ranges::fill(heap_text, 0);
    receiver_.send_frame(receiver_.accepted.begin()->first, "reply");
    ASSERT_TRUE(wait_for_barrier());
    ASSERT_TRUE(round % 50 > 10 || receive_frames());
  }

  ASSERT_TRUE(receive_frames());
  EXPECT_TRUE(receiver_.frames == expected);
  EXPECT_TRUE(run_until({&sender_}, [&] { return sender_.frames.size() == 200; }));
  EXPECT_GT(count_io_threads(), 0);
}

std::atomic<bool> has_faulted = false;
std::atomic<bool> may_resume = false;

// The thread faults on a page beyond the end of the file, and waits in the handler.
TEST_F(IoThreadTest, PassesNoBarrierWhileAThreadStillReads) {
  has_faulted = may_resume = false;
  const auto previous_handler = std::signal(SIGBUS, [](int /*signal_number*/) {
    for (has_faulted = true; !may_resume;) {
      sched_yield();
    }
  });
  ASSERT_EQ(sender_.loop->pass_send_barrier(1), 1);
  ASSERT_EQ(ftruncate(file_.get(), kLentBytes / 2), 0);
  send_lent_frame(kLentBytes);
  ASSERT_TRUE(run_until({&sender_}, [] { return has_faulted.load(); }));

  EXPECT_EQ(sender_.loop->pass_send_barrier(2), 1);
  EXPECT_EQ(sender_.loop->pass_send_barrier(3), 1);

  EXPECT_EQ(ftruncate(file_.get(), kLentBytes), 0);
  may_resume = true;
  barrier_position_ = 3;
  EXPECT_TRUE(wait_for_barrier());
  std::ignore = std::signal(SIGBUS, previous_handler);
}

TEST_F(IoThreadTest, WakesTheLoopWhenAnObservedQueueShrinks) {
  const std::size_t frame_count = fill_socket();
  std::jthread receiver([&] {
    EXPECT_TRUE(run_until({&receiver_}, [&] { return receiver_.frames.size() == frame_count; }));
  });

  while (sender_.loop->get_queued_bytes(connection_id_) > 0) {
    sender_.loop->run_once();  // Nothing else would end this wait.
  }
}

TEST_F(IoThreadTest, SendsWhatWasFlushedBeforeAClose) {
  send_lent_frame(OffloadOptions().min_job_bytes);
  sender_.loop->close(connection_id_);

  ASSERT_TRUE(run_until({&sender_, &receiver_}, [&] { return !receiver_.closed.empty(); }));
  EXPECT_EQ(receiver_.frames.size(), 1);
}

TEST_F(IoThreadTest, DropsTheBacklogOfAClosedConnection) {
  const std::size_t frame_count = fill_socket();
  const auto count_descriptors = [] {
    return std::ranges::distance(std::filesystem::directory_iterator("/proc/self/fd"));
  };
  const auto descriptor_count = count_descriptors();

  sender_.loop->close(connection_id_);

  ASSERT_TRUE(run_until({&sender_}, [&] { return count_descriptors() < descriptor_count; }));
  ASSERT_TRUE(run_until({&receiver_}, [&] { return !receiver_.closed.empty(); }));
  EXPECT_LT(receiver_.frames.size(), frame_count);
  EXPECT_EQ(receiver_.warnings, "");
}

TEST_F(IoThreadTest, ReportsAPeerThatClosesBehindABacklog) {
  fill_socket();

  receiver_.loop.reset();
  send_lent_frame(kLentBytes);

  ASSERT_TRUE(run_until({&sender_}, [&] { return !sender_.closed.empty(); }));
  EXPECT_EQ(sender_.closed.at(connection_id_), CloseReason::kBroken);
  EXPECT_TRUE(wait_for_barrier());
}

TEST(OffloadPolicy, UsesThreadsOnlyWhileAFastLoadWouldSaturateTheLoop) {
  const OffloadOptions options;
  OffloadPolicy policy(options);
  Time now{1s};
  Duration total_idle_time{};
  const auto run_window = [&](Duration duration, Duration idle_time) {
    return policy.record_flush(options.window_bytes, now += duration, total_idle_time += idle_time);
  };

  EXPECT_FALSE(run_window(10ms, 0ms));  // That window began with the process.
  EXPECT_FALSE(run_window(10ms, 5ms));
  EXPECT_FALSE(run_window(100ms, 0ms));
  EXPECT_TRUE(run_window(10ms, 1ms));
  EXPECT_TRUE(run_window(10ms, -5ms));  // The threads have worked for longer than the loop waited.
  EXPECT_TRUE(policy.record_flush(1, now + 10ms, total_idle_time));
  EXPECT_FALSE(policy.record_flush(1, now + 1s, total_idle_time));
}

}  // namespace
}  // namespace ramvol::net
