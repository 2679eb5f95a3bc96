#include "base/signals.h"

#include <gtest/gtest.h>

namespace ramvol {
namespace {

TEST(Signals, DescriptorReceivesEachPendingSignalOnce) {
  const FileDescriptor descriptor = open_signal_descriptor({SIGUSR1}).value();
  EXPECT_FALSE(receive_signal(descriptor));
  std::raise(SIGUSR1);
  EXPECT_EQ(receive_signal(descriptor).value().ssi_signo, SIGUSR1);
  EXPECT_FALSE(receive_signal(descriptor));
  set_signal_blocked(SIGUSR1, false);
}

TEST(Signals, DescriptorForSigchldRestoresItsDefaultAction) {
  std::signal(SIGCHLD, SIG_IGN);
  EXPECT_TRUE(is_signal_ignored(SIGCHLD));
  ASSERT_TRUE(open_signal_descriptor({SIGCHLD}));
  EXPECT_FALSE(is_signal_ignored(SIGCHLD));
  set_signal_blocked(SIGCHLD, false);
}

}  // namespace
}  // namespace ramvol
