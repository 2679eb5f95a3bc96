#include "os/process_status.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <regex>

namespace ramvol {
namespace {

// Returns the status of this process, as if SIGKILL were in the set `field_name`.
ProcessStatus parse_status_with_sigkill(const std::string& field_name) {
  std::string text;
  std::getline(std::ifstream("/proc/self/status"), text, '\0');
  return parse_process_status(
             std::regex_replace(text, std::regex(field_name + ":\t.*"),
                                fmt::format("{}:\t{:016x}", field_name, get_signal_mask(SIGKILL))))
      .value_or(ProcessStatus());
}

TEST(ProcessStatusText, ShowsAKillOfTheProcess) {
  EXPECT_TRUE(parse_status_with_sigkill("ShdPnd").is_killed);
}

// exit_group() sends SIGKILL to each other thread.
TEST(ProcessStatusText, ShowsNoKillDuringTheExitOfAnotherThread) {
  const ProcessStatus status = parse_status_with_sigkill("SigPnd");
  EXPECT_EQ(status.process_id, getpid());
  EXPECT_EQ(status.pending_signals, get_signal_mask(SIGKILL));
  EXPECT_FALSE(status.is_killed);
}

}  // namespace
}  // namespace ramvol
