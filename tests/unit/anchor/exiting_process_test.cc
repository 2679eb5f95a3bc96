#include "anchor/exiting_process.h"

#include <gtest/gtest.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>

namespace ramvol {
namespace {

void start_successor_thread() { std::thread(start_successor_thread).detach(); }

// The read of a thread's file in /proc fails with ESRCH if the thread has ended since its open.
TEST(PendingExitStatus, DoesNotThrowIfAThreadEndsDuringTheCall) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "ThreadSanitizer does not support new threads after fork()";
#endif
  const pid_t child_pid = fork();
  ASSERT_GE(child_pid, 0);
  if (child_pid == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    start_successor_thread();
    syscall(SYS_exit, 0);  // Ends only the main thread.
  }
  EXPECT_NO_THROW({
    for (int call_index = 0; call_index < 10000; ++call_index) {
      read_pending_exit_status(child_pid);
    }
  });
  kill(child_pid, SIGKILL);
  waitpid(child_pid, nullptr, 0);
}

}  // namespace
}  // namespace ramvol
