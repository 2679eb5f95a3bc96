#include "block/block_session.h"

#include <poll.h>
#include <sys/eventfd.h>

#include <array>

#include "base/error.h"

namespace ramvol {

Result<std::unique_ptr<BlockSession>> BlockSession::open(const std::string& config_path,
                                                         const std::string& volume_name,
                                                         const AttachOptions& options,
                                                         TerminationHandler handler) {
  std::unique_ptr<BlockSession> session(new BlockSession(std::move(handler)));
  RAMVOL_RETURN_IF_ERROR(session->start_signal_thread());
  const auto client = Client::open({.config_path = config_path});
  RAMVOL_RETURN_IF_ERROR(client);
  auto device = BlockDevice::attach(**client, volume_name, options);
  RAMVOL_RETURN_IF_ERROR(device);
  const std::scoped_lock lock(session->device_mutex_);
  session->device_ = std::move(*device);
  return session;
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
  const std::scoped_lock lock(device_mutex_);
  if (!device_) {
    exit_by_signal(signal_number);
  }
  handler_(signal_number, device_->get_attachment());
}

}  // namespace ramvol
