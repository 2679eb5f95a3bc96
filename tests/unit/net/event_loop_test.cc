#include <fcntl.h>
#include <sys/eventfd.h>

#include <set>
#include <thread>

#include "unit/net/loop_fixture.h"

namespace ramvol::net {
namespace {

struct FunctionPoller : Poller {
  explicit FunctionPoller(std::function<Time()> function) : function(std::move(function)) {}
  Time poll() override { return function(); }

  std::function<Time()> function;
};

class EventLoopTest : public ::testing::Test {
 protected:
  Credential credential_{.key = generate_key()};
  Endpoint endpoint_{{.credential = credential_}};
  EventLoop& loop_ = *endpoint_.loop;
};

TEST_F(EventLoopTest, SleepsUntilPollerDeadline) {
  const Time deadline = loop_.get_time() + 50ms;
  int poll_count = 0;
  FunctionPoller poller([&] {
    ++poll_count;
    if (loop_.get_time() >= deadline) {
      loop_.stop();
    }
    return deadline;
  });
  loop_.add_poller(poller);
  loop_.run();
  EXPECT_LE(poll_count, 3);
}

TEST_F(EventLoopTest, WaitEndsAtItsOwnTimeoutAfterAnInterruptedWait) {
  loop_.run_once();  // The first iteration does not wait.
  for (const Duration interrupted_timeout : {Duration(5ms), Duration(1h)}) {
    loop_.wake();
    loop_.run_once(interrupted_timeout);
    const Time start_time = loop_.get_time();
    loop_.run_once(50ms);
    EXPECT_GE(loop_.get_time() - start_time, 50ms);
  }
}

TEST_F(EventLoopTest, AddsAndRemovesPollersDuringPoll) {
  std::string calls;
  const auto make_poller = [&](char name) {
    return FunctionPoller([&calls, name] {
      calls += name;
      return kNever;
    });
  };
  FunctionPoller removed = make_poller('r');
  FunctionPoller added = make_poller('a');
  FunctionPoller first([&] {
    loop_.remove_poller(first);
    loop_.remove_poller(removed);
    loop_.add_poller(added);
    return kNever;
  });
  loop_.add_poller(first);
  loop_.add_poller(removed);
  loop_.run_once();
  loop_.run_once();  // add_poller() requested this poll.
  EXPECT_EQ(calls, "aa");
}

TEST_F(EventLoopTest, StopsFromAnotherThreadAndRunsAgain) {
  for (int round = 0; round < 2; ++round) {
    std::atomic<bool> is_stop_called = false;
    const std::jthread thread([&] {
      std::this_thread::sleep_for(10ms);
      is_stop_called = true;
      loop_.stop();
    });
    loop_.run();
    EXPECT_TRUE(is_stop_called);
  }
}

TEST_F(EventLoopTest, WatchesDescriptorUntilItsCallbackUnwatchesIt) {
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe2(ends.data(), O_CLOEXEC), 0);
  const FileDescriptor reader(ends[0]);
  const FileDescriptor writer(ends[1]);
  int call_count = 0;
  ASSERT_TRUE(loop_.watch_descriptor(reader.get(), [&] {
    if (++call_count == 2) {
      loop_.unwatch_descriptor(reader.get());
    }
  }));
  loop_.run_once(0s);
  EXPECT_EQ(call_count, 0);
  ASSERT_EQ(write(writer.get(), "x", 1), 1);
  for (int iteration = 0; iteration < 4; ++iteration) {
    loop_.run_once(0s);
  }
  EXPECT_EQ(call_count, 2);
  EXPECT_EQ(loop_.watch_descriptor(-1, [] {}).error().code, ErrorCode::kSystem);
}

// The descriptor is always readable, like the device of a saturated mount.
class SolePollerTest : public EventLoopTest {
 protected:
  void SetUp() override {
    loop_.add_poller(other_poller_);
    loop_.add_poller(sole_poller_);
    loop_.run_pollers();
    sole_poll_count_ = other_poll_count_ = 0;
    ASSERT_TRUE(
        loop_.watch_descriptor(descriptor_.get(), [this] { callback_(); }, EPOLLIN, &sole_poller_));
  }

  FileDescriptor descriptor_{eventfd(1, EFD_CLOEXEC)};
  std::function<void()> callback_ = [] {};
  int sole_poll_count_ = 0;
  int other_poll_count_ = 0;
  Time other_deadline_ = kNever;
  FunctionPoller sole_poller_{[this] {
    ++sole_poll_count_;
    return kNever;
  }};
  FunctionPoller other_poller_{[this] {
    ++other_poll_count_;
    return other_deadline_;
  }};
};

TEST_F(SolePollerTest, RunsNoOtherPoller) {
  loop_.run_once();
  loop_.run_once();
  EXPECT_EQ(sole_poll_count_, 2);
  EXPECT_EQ(other_poll_count_, 0);
}

TEST_F(SolePollerTest, RunsAllPollersAfterAnotherEventOrRequest) {
  loop_.wake();
  loop_.run_once();
  EXPECT_EQ(other_poll_count_, 1);
  callback_ = [this] { loop_.request_poll(); };
  loop_.run_once();
  EXPECT_EQ(other_poll_count_, 2);
}

TEST_F(SolePollerTest, KeepsTheDeadlineOfAnotherPoller) {
  other_deadline_ = loop_.get_time() + 10ms;
  loop_.run_pollers();
  while (loop_.get_time() < other_deadline_) {
    loop_.run_once();
  }
  loop_.run_once();
  EXPECT_GE(other_poll_count_, 2);
}

TEST_F(SolePollerTest, DoesNotRunARemovedPoller) {
  callback_ = [this] { loop_.remove_poller(sole_poller_); };
  loop_.run_once();
  EXPECT_EQ(sole_poll_count_, 0);
}

TEST_F(EventLoopTest, PollsBulkSenderAgainAfterItsQueueShrinks) {
  Endpoint server({.credential = credential_});
  const ConnectionId connection_id = endpoint_.connect(server.start_listening());
  const std::string payload(10 * kKiB, 'x');
  constexpr std::size_t kFrameCount = 2000;
  std::size_t sent_count = 0;
  FunctionPoller sender([&] {
    for (; sent_count < kFrameCount && loop_.get_queued_bytes(connection_id) < 20 * kKiB;
         ++sent_count) {
      loop_.send(connection_id, FrameType::kControl, {}, std::array{to_bytes(payload)});
    }
    return kNever;
  });
  loop_.add_poller(sender);
  server.frame_observer = [&](ConnectionId) {
    if (server.frames.size() == kFrameCount) {
      server.loop->stop();
      loop_.stop();
    }
  };
  std::jthread server_thread([&] { server.loop->run(); });
  loop_.run();  // The server sends nothing after the handshake that would wake this loop.
  server_thread.join();
  EXPECT_EQ(sent_count, kFrameCount);
}

TEST_F(EventLoopTest, GeneratesDistinctRandomValues) {
  std::set<std::uint64_t> values;
  for (int index = 0; index < 1000; ++index) {
    values.insert(loop_.generate_random());
  }
  EXPECT_EQ(values.size(), 1000);
}

TEST_F(EventLoopTest, RecognizesLocalAddresses) {
  EXPECT_TRUE(loop_.is_local_address(resolve_address("127.200.3.1:1").value()));
  EXPECT_TRUE(loop_.is_local_address(resolve_address("[::1]:1").value()));
  EXPECT_FALSE(loop_.is_local_address(resolve_address("203.0.113.9:1").value()));
}

}  // namespace
}  // namespace ramvol::net
