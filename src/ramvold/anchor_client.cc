#include "ramvold/anchor_client.h"

#include <absl/strings/numbers.h>
#include <linux/sockios.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>

#include <csignal>
#include <cstdlib>

#include "base/error.h"

namespace ramvol {

Result<AnchorClient> AnchorClient::open_inherited_channel() {
  const char* text = std::getenv(kChannelVariable);
  int descriptor = -1;
  if (text == nullptr || !absl::SimpleAtoi(text, &descriptor)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "ramvold runs only under an anchor; see `ramvol-anchor --help`, or "
                      "`ramvol cluster up --help` for a local cluster");
  }
  return AnchorClient(FileDescriptor(descriptor));
}

Result<DaemonStart> AnchorClient::wait_for_start() {
  // The kernel clears the anchor's request if the binary has file capabilities, or if a wrapper
  // changes the user. The start message proves that the anchor was alive after this call.
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0) {
    return make_system_error("prctl(PR_SET_PDEATHSIG)");
  }
  RAMVOL_RETURN_IF_ERROR(send_message(channel_.get(), {kLoadedMessage}));
  std::optional<ReceivedMessage> message;
  do {
    message = receive_message(channel_.get(), 0);
  } while (message && message->type != kStartMessage);
  if (!message || message->descriptors.size() < kStartDescriptorCount) {
    return make_error(ErrorCode::kSystem, "the anchor sent no segment");
  }
  Result<StartParameters> parameters = decode_start_message(*message);
  RAMVOL_RETURN_IF_ERROR(parameters);
  // The anchor could neither kill a grandchild nor wait for it, so two daemons could overlap.
  if (std::cmp_not_equal(getpid(), parameters->node.daemon_pid)) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "pid={} is not the anchor's child, daemon_pid={}; a wrapper must exec ramvold", getpid(),
        parameters->node.daemon_pid);
  }
  return DaemonStart{.parameters = std::move(*parameters),
                     .segment = std::move(message->descriptors[kSegment]),
                     .tcp_listener = std::move(message->descriptors[kTcpListener]),
                     .unix_listener = std::move(message->descriptors[kUnixListener])};
}

// A report fails only while the anchor is stopped and its queue is full of earlier ones.
void AnchorClient::report_ready() const {
  std::ignore = send_message(channel_.get(), {kReadyMessage});
}

void AnchorClient::report_failure(const Error& error) const {
  std::ignore = send_message(channel_.get(), {kFailedMessage, {{"reason", error.message}}});
}

Time AnchorClient::report_progress(Time now) {
  if (now >= progress_time_) {
    std::ignore = send_message(channel_.get(), {kProgressMessage});
    progress_time_ = now + kProgressInterval;
  }
  return progress_time_;
}

bool AnchorClient::has_unread_messages() const {
  int unread_bytes = 0;
  return ioctl(channel_.get(), SIOCOUTQ, &unread_bytes) == 0 && unread_bytes > 0;
}

void AnchorClient::request_upgrade(std::uint64_t upgrade_id, const std::string& path) const {
  const Result<void> result =
      send_message(channel_.get(),
                   {kUpgradeMessage, {{"upgrade_id", fmt::to_string(upgrade_id)}, {"path", path}}});
  if (!result) {
    spdlog::error("upgrade_id={}: {}", upgrade_id, result.error().message);
  }
}

}  // namespace ramvol
