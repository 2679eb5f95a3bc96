#include "net/io_thread.h"

#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <cerrno>
#include <csignal>

#include "base/error.h"
#include "base/thread.h"
#include "base/thread_priority.h"
#include "net/boot_clock.h"
#include "net/io_parts.h"

namespace ramvol::net {
namespace {

constexpr int kBufferLifetimeMs = 1000;

// The kernel kills a process that has this signal blocked when it reads a poisoned page, without
// running the handler that would replace the page.
void unblock_bus_errors() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGBUS);
  pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
}

}  // namespace

Result<std::unique_ptr<IoThread>> IoThread::start(ThreadSignal& loop_signal) {
  std::unique_ptr<IoThread> io_thread(new IoThread(loop_signal));
  if (io_thread->signal_.get_descriptor() < 0) {
    return make_system_error("cannot create the eventfd of an I/O thread");
  }
  Result<std::jthread> thread =
      start_thread("ramvol-io", std::bind_front(&IoThread::run_thread, io_thread.get()));
  RAMVOL_RETURN_IF_ERROR(thread);
  io_thread->thread_ = std::move(*thread);
  return io_thread;
}

IoThread::~IoThread() {
  is_stopping_ = true;
  signal_.send_signal();
}

void IoThread::submit_job(OutputJob job) {
  ++submitted_count_;
  {
    const std::lock_guard lock(mutex_);
    jobs_.push_back(std::move(job));
  }
  signal_.send_signal();
}

void IoThread::close_output(OffloadedOutput& output, FileDescriptor socket) {
  output.closed_socket = std::move(socket);
  output.is_closed = true;
  signal_.send_signal();
}

// The signal is cleared only before a sleep, so a job for a busy thread costs no system call.
void IoThread::run_thread() {
  raise_thread_priority();  // A new thread does not inherit that of the event loop.
  unblock_bus_errors();
  while (true) {
    while (run_next_job()) {
      if (!backlogs_.empty()) {
        poll_backlogs(/*timeout_ms=*/0);
      }
    }
    signal_.clear_signal();
    if (is_stopping_) {
      return;
    }
    if (!run_next_job() && !poll_backlogs(pool_ && backlogs_.empty() ? kBufferLifetimeMs : -1) &&
        backlogs_.empty()) {
      pool_.reset();
    }
  }
}

// Returns whether there was one.
bool IoThread::run_next_job() {
  std::unique_lock lock(mutex_);
  if (jobs_.empty()) {
    return false;
  }
  OutputJob job = std::move(jobs_.front());
  jobs_.pop_front();
  lock.unlock();
  const Time start_time = read_boot_clock();
  run_job(job);
  busy_time_ = busy_time_.load() + (read_boot_clock() - start_time);
  ++finished_count_;
  return true;
}

// The whole job is encrypted even if the socket is full, so no peer can hold the lent memory.
void IoThread::run_job(OutputJob& job) {
  if (!pool_) {
    pool_.emplace();
  }
  auto backlog = std::ranges::find(backlogs_, job.output, &Backlog::output);
  if (backlog == backlogs_.end()) {
    backlog = backlogs_.insert(backlog, {job.output, ByteQueue(*pool_)});
  }
  ByteQueue& ciphertext = backlog->ciphertext;
  for (std::span<iovec> parts = job.parts; !parts.empty() && !job.output->has_failed;) {
    const std::size_t previous_size = ciphertext.get_size();
    const std::size_t byte_count =
        job.output->records->encrypt_parts(parts, TlsRecordLayer::kSliceBytes, ciphertext);
    parts = skip_bytes(parts, byte_count);
    job.output->queued_bytes += ciphertext.get_size() - previous_size - byte_count;
    if (previous_size == 0) {
      send_backlog(*backlog);
    }
  }
  if (ciphertext.is_empty()) {
    backlogs_.erase(backlog);
  }
}

void IoThread::send_backlog(Backlog& backlog) {
  OffloadedOutput& output = *backlog.output;
  while (!backlog.ciphertext.is_empty()) {
    const Bytes front = backlog.ciphertext.get_front();
    const ssize_t result = send(output.socket, front.data(), front.size(), MSG_NOSIGNAL);
    if (result < 0) {
      if (errno != EAGAIN) {
        output.has_failed = true;
        shutdown(output.socket, SHUT_RDWR);
      }
      return;
    }
    const auto byte_count = static_cast<std::size_t>(result);
    backlog.ciphertext.consume_front(byte_count);
    output.queued_bytes -= byte_count;
    if (output.is_queue_observed.exchange(false)) {
      loop_signal_.send_signal();
    }
    if (byte_count < front.size()) {
      return;
    }
  }
}

// Waits for a signal or for space in a socket, and fills that space. Returns false at the timeout.
bool IoThread::poll_backlogs(int timeout_ms) {
  // No later job of a dropped backlog may be sent, since its records would follow a gap.
  backlogs_.remove_if([](const Backlog& backlog) {
    return backlog.output->has_failed |= backlog.output->is_closed;
  });
  std::vector<pollfd> descriptors;
  for (const Backlog& backlog : backlogs_) {
    descriptors.push_back({backlog.output->socket, POLLOUT});
  }
  descriptors.push_back({signal_.get_descriptor(), POLLIN});
  const int event_count = poll(descriptors.data(), descriptors.size(), timeout_ms);
  auto descriptor = descriptors.begin();
  backlogs_.remove_if([&](Backlog& backlog) {
    if ((descriptor++)->revents != 0) {
      send_backlog(backlog);
    }
    return backlog.ciphertext.is_empty();
  });
  return event_count != 0;
}

}  // namespace ramvol::net
