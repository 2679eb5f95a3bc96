#include "block/block_session.h"

#include <poll.h>
#include <sys/eventfd.h>

#include <array>

#include "api/cancellable_attach.h"
#include "base/error.h"

namespace ramvol {
namespace {

// How long a signal waits for an attach in flight, in order to release it. It covers an election.
constexpr Duration kMaxAttachDelay = 2500ms;

}  // namespace

Result<std::unique_ptr<BlockSession>> BlockSession::open(const std::string& config_path,
                                                         const std::string& volume_name,
                                                         const AttachOptions& options,
                                                         TerminationHandler handler) {
  std::unique_ptr<BlockSession> session(new BlockSession(std::move(handler)));
  RAMVOL_RETURN_IF_ERROR(session->start_signal_thread());
  const auto client = Client::open({.config_path = config_path});
  RAMVOL_RETURN_IF_ERROR(client);
  RAMVOL_RETURN_IF_ERROR(session->attach_device(**client, volume_name, options));
  return session;
}

Result<void> BlockSession::attach_device(Client& client, const std::string& volume_name,
                                         AttachOptions options) {
  const std::scoped_lock lock(device_mutex_);
  return attach_until_cancelled(
             options.busy_timeout, [this] { return has_signal_.load(); },
             [&](Duration busy_timeout) {
               options.busy_timeout = busy_timeout;
               return BlockDevice::attach(client, volume_name, options);
             })
      .map([this](BlockDevice device) { device_ = std::move(device); });
}

BlockSession::~BlockSession() {
  if (signal_thread_.joinable()) {
    eventfd_write(stop_event_.get(), 1);
    signal_thread_.join();
  }
  if (device_) {
    // Every write has reported its own outcome. After a failed release the attachment lapses.
    static_cast<void>(device_->get_attachment().release());
  }
}

Result<void> BlockSession::start_signal_thread() {
  auto signal_descriptor = block_termination_signals();
  RAMVOL_RETURN_IF_ERROR(signal_descriptor);
  signal_descriptor_ = std::move(*signal_descriptor);
  stop_event_.reset(eventfd(0, EFD_CLOEXEC));
  if (!stop_event_.is_valid()) {
    return make_system_error("cannot watch for signals");
  }
  signal_thread_ = std::thread([this] { wait_for_signal(); });
  return {};
}

void BlockSession::wait_for_signal() {
  std::array<pollfd, 2> descriptors{
      {{signal_descriptor_.get(), POLLIN, 0}, {stop_event_.get(), POLLIN, 0}}};
  while (poll(descriptors.data(), descriptors.size(), -1) < 0) {
  }
  const auto signal = receive_signal(signal_descriptor_);
  if (!signal) {
    return;
  }
  const auto signal_number = static_cast<int>(signal->ssi_signo);
  has_signal_ = true;
  const std::unique_lock lock(device_mutex_, std::chrono::system_clock::now() + kMaxAttachDelay);
  if (!lock.owns_lock() || !device_) {
    exit_by_signal(signal_number);
  }
  handler_(signal_number, device_->get_attachment());
}

}  // namespace ramvol
