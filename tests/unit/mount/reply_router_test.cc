#include "mount/reply_router.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sys/socket.h>
#include <unistd.h>

#include <set>
#include <string>

#include "base/file_descriptor.h"
#include "net/boot_clock.h"

namespace ramvol {
namespace {

// A sleeping thread stands for the caller, and a datagram socket for /dev/fuse.
class ReplyRouterTest : public testing::Test {
 protected:
  ReplyRouterTest() {
    std::array<int, 2> descriptors{};
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK, 0, descriptors.data()), 0);
    device.reset(descriptors[0]);
    kernel.reset(descriptors[1]);
    caller_id.wait(0);
  }

  ~ReplyRouterTest() override {
    is_finished = true;
    is_finished.notify_one();
  }

  // Returns whether a worker took the reply. Every third request has no known caller.
  bool answer_request(ReplyRouter& router, std::string reply) {
    ++request_id;
    router.record_request(request_id, request_id % 3 == 0 ? 0 : caller_id.load(),
                          read_boot_clock());
    const std::array<iovec, 2> parts{{{reply.data(), 1}, {&reply[1], reply.size() - 1}}};
    return router.route_reply(request_id, parts, read_boot_clock());
  }

  void receive_replies(std::set<std::string>& replies) const {
    std::array<char, 4096> buffer{};
    for (ssize_t length = 0; (length = read(kernel.get(), buffer.data(), buffer.size())) > 0;) {
      replies.emplace(buffer.data(), length);
    }
  }

  FileDescriptor device;
  FileDescriptor kernel;
  std::uint64_t request_id = 0;
  std::atomic<pid_t> caller_id = 0;
  std::atomic<bool> is_finished = false;
  std::jthread caller{[this] {
    caller_id = gettid();
    caller_id.notify_one();
    is_finished.wait(false);
  }};
};

// How many replies a worker takes depends on the load of the machine.
TEST_F(ReplyRouterTest, EveryRoutedReplyIsWrittenIntactByTheNextDeadline) {
  ReplyRouter router(device.get(), /*max_worker_count=*/2);
  std::set<std::string> expected_replies;
  std::set<std::string> replies;
  const Time end_time = read_boot_clock() + 500ms;
  for (int index = 0; expected_replies.size() < 200 && read_boot_clock() < end_time; ++index) {
    const std::string reply = fmt::format("{:>{}}", index, 1 + index % 4000);
    if (answer_request(router, reply)) {
      expected_replies.insert(reply);
      const Time deadline = router.poll(Time{});
      ASSERT_LE(deadline, read_boot_clock() + 1ms);
      ASSERT_EQ(router.poll(deadline), kNever);
      receive_replies(replies);
      ASSERT_TRUE(replies.contains(reply)) << "index=" << index;
    }
  }
  while (!router.stop_workers()) {
    std::this_thread::sleep_for(1ms);
  }
  receive_replies(replies);
  EXPECT_EQ(replies, expected_replies);
}

TEST_F(ReplyRouterTest, RoutesNothingIfDisabledOrStopped) {
  ReplyRouter disabled_router(device.get(), /*max_worker_count=*/0);
  ReplyRouter stopped_router(device.get(), /*max_worker_count=*/2);
  ASSERT_TRUE(stopped_router.stop_workers());
  for (int index = 0; index < 10'000; ++index) {
    ASSERT_FALSE(answer_request(disabled_router, "reply"));
    ASSERT_FALSE(answer_request(stopped_router, "reply"));
  }
}

TEST_F(ReplyRouterTest, DoesNotRouteAReplyThatExceedsASlot) {
  ReplyRouter router(device.get(), /*max_worker_count=*/2);
  for (int index = 0; index < 1000; ++index) {
    ASSERT_FALSE(answer_request(router, std::string(ReplyWorker::kMaxReplyBytes + 1, 'x')));
  }
}

}  // namespace
}  // namespace ramvol
