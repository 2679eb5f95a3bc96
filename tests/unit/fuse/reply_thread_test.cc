#include "fuse/reply_thread.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <array>
#include <set>

#include "base/file_descriptor.h"

namespace ramvol {
namespace {

class ReplyThreadTest : public testing::Test {
 protected:
  ReplyThreadTest() {
    std::array<int, 2> ends{};
    EXPECT_EQ(pipe2(ends.data(), O_NONBLOCK), 0);
    output.reset(ends[0]);
    input.reset(ends[1]);
    thread.emplace(*loop, input.get());
  }

  // Performs one iteration of a loop that always has a request.
  void answer_request(std::uint32_t opcode, std::uint32_t caller_count) {
    ++request_id;
    const auto thread_id = static_cast<std::uint32_t>(1 + request_id % caller_count);
    thread->record_request({.opcode = opcode, .unique = request_id, .pid = thread_id},
                           /*has_spare_cpu=*/true);
    fuse_out_header reply{.len = sizeof(reply), .unique = request_id};
    if (thread->take_reply(request_id, std::array{iovec{&reply, sizeof(reply)}})) {
      taken_ids.insert(request_id);
    }
    thread->poll();
  }

  void hand_over_replies(std::size_t reply_count) {
    for (const Time deadline = loop->get_time() + 2s;
         taken_ids.size() < reply_count && loop->get_time() < deadline;) {
      answer_request(FUSE_GETATTR, /*caller_count=*/4);
    }
  }

  std::multiset<std::uint64_t> read_written_ids() {
    std::multiset<std::uint64_t> ids;
    for (fuse_out_header reply{}; read(output.get(), &reply, sizeof(reply)) > 0;) {
      ids.insert(reply.unique);
    }
    return ids;
  }

  std::unique_ptr<EventLoop> loop = EventLoop::create({}).value();
  FileDescriptor output;
  FileDescriptor input;
  std::optional<ReplyThread> thread;
  std::uint64_t request_id = 0;
  std::multiset<std::uint64_t> taken_ids;
};

TEST_F(ReplyThreadTest, WritesEachTakenReplyOnce) {
  hand_over_replies(2000);
  if (taken_ids.empty()) {
    GTEST_SKIP() << "the thread never had a CPU beside this one";
  }
  thread.reset();
  EXPECT_EQ(read_written_ids(), taken_ids);
}

TEST_F(ReplyThreadTest, TakesNoReplyOfOneCallerOrForPages) {
  for (int count = 0; count < 100'000; ++count) {
    answer_request(FUSE_GETATTR, /*caller_count=*/1);
  }
  for (int count = 0; count < 100'000; ++count) {
    answer_request(count % 2 == 0 ? FUSE_READ : FUSE_WRITE, /*caller_count=*/4);
  }
  EXPECT_TRUE(taken_ids.empty());
}

}  // namespace
}  // namespace ramvol
