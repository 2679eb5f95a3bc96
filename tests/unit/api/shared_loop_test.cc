#include "api/shared_loop.h"

#include <gmock/gmock.h>

#include <future>
#include <latch>

#include "unit/net/loop_fixture.h"

namespace ramvol {
namespace {

// A client of an echo server, with the calling conventions of DataClient.
class EchoClient : public Poller, public ConnectionHandler {
 public:
  EchoClient(Runtime& runtime, const Address& address)
      : runtime_(runtime), connection_id_(runtime.connect(address, *this)) {
    runtime_.add_poller(*this);
  }

  void echo_text(const std::string& text, Callback<ReadResult> callback) {
    runtime_.send(connection_id_, FrameType::kControl, {to_bytes(text)}, {});
    echo_callbacks_.push_back(std::move(callback));
  }

  // Completes in poll(), as an operation that is refused locally or times out does.
  void complete_after(Duration delay, const std::string& text, Callback<ReadResult> callback) {
    timers_.emplace(runtime_.get_time() + delay, [text, callback = std::move(callback)] {
      std::string buffer = text;
      callback(ReadResult{.data = to_bytes(buffer)});
      std::ranges::fill(buffer, '?');
    });
  }

  Time poll() override {
    while (!timers_.empty() && timers_.begin()->first <= runtime_.get_time()) {
      timers_.extract(timers_.begin()).mapped()();
    }
    return timers_.empty() ? kNever : timers_.begin()->first;
  }

  void handle_frame(ConnectionId, const Frame& frame) override {
    const Callback<ReadResult> callback = std::move(echo_callbacks_.front());
    echo_callbacks_.pop_front();
    callback(ReadResult{.data = frame.body});
  }

  void handle_close(ConnectionId, CloseReason) override { ADD_FAILURE(); }

 private:
  Runtime& runtime_;
  ConnectionId connection_id_;
  std::deque<Callback<ReadResult>> echo_callbacks_;
  std::multimap<Time, std::function<void()>> timers_;
};

std::string get_text(const Result<ReadResult>& result) {
  return std::string(to_string_view(result->data));
}

class SharedLoopTest : public ::testing::Test {
 protected:
  SharedLoopTest() {
    server_.frame_observer = [this](ConnectionId id) {
      server_.send_frame(id, server_.frames.back().body);
      server_.frames.clear();
    };
    server_thread_ = std::jthread([this] { server_.loop->run(); });
  }

  ~SharedLoopTest() override {
    shared_loop_.reset();
    server_.loop->stop();
  }

  Result<std::string> echo_text(const std::string& text) {
    return shared_loop_->wait_for_result<std::string>([&](const auto& callback) {
      client_.echo_text(text, [callback](const auto& result) { callback(get_text(result)); });
    });
  }

  void echo_text_async(const std::string& text, Callback<ReadResult> callback) {
    shared_loop_->submit_operation([&](const auto& wrapper) { client_.echo_text(text, wrapper); },
                                   std::move(callback));
  }

  void complete_after(Duration delay, const std::string& text, Callback<ReadResult> callback) {
    shared_loop_->submit_operation(
        [&](const auto& wrapper) { client_.complete_after(delay, text, wrapper); },
        std::move(callback));
  }

  Credential credential_{.key = generate_key()};
  net::Endpoint server_{{.credential = credential_}};
  net::Endpoint endpoint_{{.credential = credential_, .prefers_unix_socket = true}};
  EchoClient client_{*endpoint_.loop, server_.start_listening()};
  std::unique_ptr<SharedLoop> shared_loop_ = SharedLoop::create(*endpoint_.loop).value();
  std::jthread server_thread_;
};

TEST_F(SharedLoopTest, BlockingCallReturnsAfterCallbacksOfEarlierCompletions) {
  for (int round = 0; round < 200; ++round) {
    const auto has_run = std::make_shared<std::atomic<bool>>(false);
    complete_after(0ms, "first", [has_run](const auto&) { *has_run = true; });
    ASSERT_TRUE(shared_loop_->wait_for_result<ReadResult>(
        [&](const auto& callback) { client_.complete_after(0ms, "second", callback); }));
    ASSERT_TRUE(*has_run) << "round=" << round;
  }
}

TEST_F(SharedLoopTest, BlockingCallReadsItsOwnResponse) {
  for (int round = 0; round < 3; ++round) {
    std::this_thread::sleep_for(30ms);  // The background thread now watches the loop.
    const auto thread_id =
        shared_loop_->wait_for_result<std::thread::id>([&](const auto& callback) {
          client_.echo_text("", [callback](const auto&) { callback(std::this_thread::get_id()); });
        });
    EXPECT_EQ(*thread_id, std::this_thread::get_id());
  }
}

TEST_F(SharedLoopTest, BackgroundThreadRunsTimersOfIdleClient) {
  ASSERT_EQ(echo_text("a").value(), "a");
  std::promise<void> is_fired;
  ASSERT_TRUE(shared_loop_->wait_for_result<void>([&](const auto& callback) {
    client_.complete_after(200ms, "", [&](const auto&) { is_fired.set_value(); });
    client_.echo_text("", [callback](const auto&) { callback({}); });
  }));
  EXPECT_EQ(is_fired.get_future().wait_for(10s), std::future_status::ready);
  shared_loop_.reset();
}

TEST_F(SharedLoopTest, ImmediateCompletionRunsOutsideSubmissionWithItsData) {
  const std::thread::id submitter_id = std::this_thread::get_id();
  std::string texts;
  for (const char* text : {"a", "b", "c"}) {
    complete_after(0s, text, [&](const auto& result) {
      EXPECT_NE(std::this_thread::get_id(), submitter_id);
      texts += get_text(result);
    });
  }
  shared_loop_.reset();  // Waits for them.
  EXPECT_EQ(texts, "abc");
}

TEST_F(SharedLoopTest, BlockingCallInCallbackIsAnError) {
  std::promise<Error> error;
  echo_text_async("a", [&](const auto&) { error.set_value(echo_text("b").error()); });
  EXPECT_THAT(error.get_future().get().message, testing::HasSubstr("from a callback"));
  shared_loop_.reset();
}

TEST_F(SharedLoopTest, SubmitterMayHoldMutexThatCallbacksTake) {
  constexpr int kCount = 2000;
  std::mutex mutex;
  int completed_count = 0;
  for (int index = 0; index < kCount; ++index) {
    const std::lock_guard lock(mutex);
    echo_text_async("a", [&](const auto&) {
      const std::lock_guard callback_lock(mutex);
      ++completed_count;
    });
  }
  shared_loop_.reset();
  EXPECT_EQ(completed_count, kCount);
}

TEST_F(SharedLoopTest, SubmissionShortensWaitOfSleepingLeader) {
  std::latch is_started(1);
  Callback<void> finish_wait;
  const std::jthread leader([&] {
    EXPECT_TRUE(shared_loop_->wait_for_result<void>([&](const auto& callback) {
      finish_wait = callback;
      is_started.count_down();
    }));
  });
  is_started.wait();
  std::this_thread::sleep_for(50ms);  // The leader now waits without any deadline.
  EXPECT_TRUE(shared_loop_->wait_for_result<ReadResult>(
      [&](const auto& callback) { client_.complete_after(20ms, "", callback); }));
  // This completes the leader's operation on another thread.
  EXPECT_TRUE(shared_loop_->wait_for_result<ReadResult>([&](const auto& callback) {
    client_.complete_after(0s, "", [&, callback](const auto& result) {
      finish_wait({});
      callback(result);
    });
  }));
}

TEST_F(SharedLoopTest, ManyBlockingCallersEachGetTheirOwnResults) {
  std::vector<std::jthread> threads(48);
  for (std::size_t thread_index = 0; thread_index < threads.size(); ++thread_index) {
    threads[thread_index] = std::jthread([this, thread_index] {
      // The threads end one by one, so the leadership passes back to a caller.
      for (std::size_t round = 0; round < 10 * thread_index; ++round) {
        const std::string text = fmt::format("{}/{}", thread_index, round);
        EXPECT_EQ(echo_text(text).value(), text);
        EXPECT_TRUE(shared_loop_->wait_for_result<ReadResult>(
            [&](const auto& callback) { client_.complete_after(0s, "", callback); }));
      }
    });
  }
}

TEST_F(SharedLoopTest, MixedThreadsEachGetTheirOwnResults) {
  constexpr int kThreadCount = 6;
  constexpr int kRoundCount = 1500;
  std::atomic<int> async_count = 0;
  std::atomic<bool> is_callback_running = false;
  const auto check_result = [&](const std::string& expected, const Result<ReadResult>& result) {
    EXPECT_FALSE(is_callback_running.exchange(true));
    EXPECT_EQ(get_text(result), expected);
    ++async_count;
    is_callback_running = false;
  };
  std::vector<std::jthread> threads(kThreadCount);
  for (int thread_index = 0; thread_index < kThreadCount; ++thread_index) {
    threads[thread_index] = std::jthread([&, thread_index] {
      for (int round = 0; round < kRoundCount; ++round) {
        const std::string text = fmt::format("{}/{}", thread_index, round);
        echo_text_async(text, [&, text, round](const auto& result) {
          check_result(text, result);
          complete_after((round % 2) * 50us, text,
                         [&, text](const auto& nested) { check_result(text, nested); });
        });
        complete_after(0s, text, [&, text](const auto& result) { check_result(text, result); });
        if (round % (thread_index + 1) == 0) {
          EXPECT_EQ(echo_text(text).value(), text);
        }
      }
    });
  }
  threads.clear();
  // A nested submission needs shared_loop_, so it must stay until the last one.
  while (async_count < 3 * kThreadCount * kRoundCount) {
    std::this_thread::sleep_for(1ms);
  }
  shared_loop_.reset();
  EXPECT_EQ(async_count, 3 * kThreadCount * kRoundCount);
}

}  // namespace
}  // namespace ramvol
