#include "archive/background_output.h"

#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include "archive/tar_writer.h"
#include "base/error.h"
#include "base/thread.h"

namespace ramvol {
namespace {

constexpr std::size_t kOutputBufferBytes = 1 * kMiB;

// A signal ends a write to a pipe or a file between two pages, and one to a Unix socket between two
// of its buffers. Another process that shares the descriptor may have made it non-blocking.
Result<void> write_all_bytes(int descriptor, Bytes bytes) {
  struct stat status{};
  const bool is_socket = fstat(descriptor, &status) == 0 && S_ISSOCK(status.st_mode);
  const std::size_t max_length = is_socket ? kTarTruncationUnitBytes : bytes.size();
  while (!bytes.empty()) {
    if (const ssize_t length = write(descriptor, bytes.data(), std::min(bytes.size(), max_length));
        length >= 0) {
      bytes = bytes.subspan(length);
    } else if (pollfd output{descriptor, POLLOUT}; errno != EAGAIN || poll(&output, 1, -1) < 0) {
      return make_system_error("write the tar stream");
    }
  }
  return {};
}

}  // namespace

Result<std::unique_ptr<BackgroundOutput>> BackgroundOutput::start(
    int descriptor, ConditionWaiter wait_until, std::function<void()> wake_waiter) {
  auto self = std::make_unique<BackgroundOutput>();
  self->wait_until_ = std::move(wait_until);
  self->wake_waiter_ = std::move(wake_waiter);
  Result<std::jthread> thread = start_thread(
      "ramvol-output", [output = self.get(), descriptor] { output->write_buffers(descriptor); });
  RAMVOL_RETURN_IF_ERROR(thread);
  self->thread_ = std::move(*thread);
  return self;
}

BackgroundOutput::~BackgroundOutput() {
  const std::scoped_lock lock(mutex_);
  is_stopping_ = true;
  state_changed_.notify_one();
}

Result<void> BackgroundOutput::write_bytes(Bytes bytes) {
  filling_buffer_.insert(filling_buffer_.end(), bytes.begin(), bytes.end());
  return filling_buffer_.size() >= kOutputBufferBytes
             ? submit_buffer(filling_buffer_.size() % kTarTruncationUnitBytes)
             : Result<void>();
}

Result<void> BackgroundOutput::flush_bytes() {
  return submit_buffer(0).and_then([this] { return submit_buffer(0); });
}

Result<void> BackgroundOutput::submit_buffer(std::size_t kept_bytes) {
  wait_until_([this] {
    const std::scoped_lock lock(mutex_);
    return writing_buffer_.empty();
  });
  const std::scoped_lock lock(mutex_);
  RAMVOL_RETURN_IF_ERROR(result_);
  writing_buffer_.swap(filling_buffer_);
  const Bytes kept_part = Bytes(writing_buffer_).last(kept_bytes);
  filling_buffer_.assign(kept_part.begin(), kept_part.end());
  writing_buffer_.resize(writing_buffer_.size() - kept_bytes);
  state_changed_.notify_one();
  return {};
}

void BackgroundOutput::write_buffers(int descriptor) {
  std::unique_lock lock(mutex_);
  while (true) {
    state_changed_.wait(lock, [this] { return is_stopping_ || !writing_buffer_.empty(); });
    if (is_stopping_) {
      return;
    }
    lock.unlock();
    Result<void> result = write_all_bytes(descriptor, writing_buffer_);
    lock.lock();
    result_ = std::move(result);
    writing_buffer_.clear();
    wake_waiter_();
  }
}

}  // namespace ramvol
