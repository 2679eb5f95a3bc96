#include "net/offloader.h"

#include <algorithm>

#include "base/error.h"
#include "net/boot_clock.h"

namespace ramvol::net {

bool Offloader::is_lent(const iovec& part) const {
  const auto offset = reinterpret_cast<std::uintptr_t>(part.iov_base) -
                      reinterpret_cast<std::uintptr_t>(lent_memory_.data());
  return offset < lent_memory_.size() && part.iov_len <= lent_memory_.size() - offset;
}

std::size_t Offloader::count_bytes(std::span<const iovec> parts, bool are_lent) const {
  std::size_t byte_count = 0;
  for (const iovec& part : parts) {
    byte_count += is_lent(part) == are_lent ? part.iov_len : 0;
  }
  return byte_count;
}

bool Offloader::record_flush(std::span<const iovec> parts) {
  const std::size_t byte_count =
      options_.max_thread_count > 0 ? count_bytes(parts, /*are_lent=*/true) : 0;
  if (byte_count < options_.min_job_bytes) {
    return false;
  }
  Duration idle_time = epoll_.get_wait_time();
  for (const Thread& thread : threads_) {
    idle_time -= thread.io_thread->get_busy_time();
  }
  return policy_.record_flush(byte_count, read_boot_clock(), idle_time);
}

Result<IoThread*> Offloader::select_thread() {
  if (!loop_signal_) {
    auto signal = std::make_unique<ThreadSignal>();
    RAMVOL_RETURN_IF_ERROR(
        epoll_.add_descriptor(signal->get_descriptor(), {EventSource::kIoThreads, 0}, EPOLLIN));
    loop_signal_ = std::move(signal);
  }
  const auto count_jobs = [](const Thread& thread) {
    return thread.io_thread->get_submitted_count() - thread.io_thread->get_finished_count();
  };
  const auto thread = std::ranges::min_element(threads_, {}, count_jobs);
  if (thread != threads_.end() &&
      (count_jobs(*thread) == 0 || threads_.size() == options_.max_thread_count)) {
    return thread->io_thread.get();
  }
  Result<std::unique_ptr<IoThread>> io_thread = IoThread::start(*loop_signal_);
  RAMVOL_RETURN_IF_ERROR(io_thread);
  threads_.push_back({std::move(*io_thread)});
  return threads_.back().io_thread.get();
}

void Offloader::submit_parts(const std::shared_ptr<OffloadedOutput>& output,
                             std::span<const iovec> parts) {
  OutputJob job{
      output,
      {parts.begin(), parts.end()},
      std::make_unique_for_overwrite<std::byte[]>(count_bytes(parts, /*are_lent=*/false))};
  std::byte* copy_position = job.copied_bytes.get();
  std::size_t byte_count = 0;
  for (iovec& part : job.parts) {
    byte_count += part.iov_len;
    if (!is_lent(part)) {
      const Bytes bytes = get_part_bytes(part);
      part.iov_base = copy_position;
      copy_position = copy_bytes(bytes, copy_position);
    }
  }
  output->queued_bytes += byte_count;
  output->thread.submit_job(std::move(job));
}

bool Offloader::is_barrier_passed() const {
  return std::ranges::all_of(threads_, [](const Thread& thread) {
    return thread.io_thread->get_finished_count() >= thread.barrier_count;
  });
}

// One barrier is pending at a time, so threads that are never idle still pass each one.
std::uint64_t Offloader::pass_send_barrier(std::uint64_t position) {
  if (is_barrier_passed()) {
    passed_position_ = std::exchange(pending_position_, position);
    for (Thread& thread : threads_) {
      thread.barrier_count = thread.io_thread->get_submitted_count();
    }
    passed_position_ = is_barrier_passed() ? position : passed_position_;
  }
  return passed_position_;
}

}  // namespace ramvol::net
