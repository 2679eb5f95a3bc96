#include "job/writer_history.h"

#include <gtest/gtest.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <utility>

#include "net/boot_clock.h"

namespace {

pid_t child_id_to_reap = 0;

}  // namespace

// Replaces the function of the C library, to reap a child just after its session has been read.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" pid_t getsid(pid_t process_id) noexcept {
  const auto session_id = static_cast<pid_t>(syscall(SYS_getsid, process_id));
  if (process_id != 0 && process_id == child_id_to_reap) {
    waitpid(std::exchange(child_id_to_reap, 0), nullptr, 0);
  }
  return session_id;
}

namespace ramvol {
namespace {

TEST(WriterHistoryRecord, CountsAWriterThatIsReapedMeanwhileForAnyParent) {
  const pid_t writer_id = fork();
  if (writer_id == 0) {
    _exit(0);
  }
  const std::unique_ptr<EventLoop> loop = EventLoop::create({}).value();
  WriterHistory history(*loop);
  const DescendantRecord parent{.id = getpid(), .may_have_had_children = true};
  ASSERT_FALSE(history.may_have_change_by(parent, /*command_id=*/0));

  child_id_to_reap = writer_id;
  history.record_change(writer_id, read_boot_clock());

  ASSERT_EQ(child_id_to_reap, 0);
  EXPECT_FALSE(history.has_change_by(parent));
  EXPECT_TRUE(history.may_have_change_by(parent, /*command_id=*/0));
}

}  // namespace
}  // namespace ramvol
