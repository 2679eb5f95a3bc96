// A thread that encrypts and sends the output of TLS connections (docs/design/io-threads.md).
// While it has no work it sleeps, and after a second it frees its buffers.
#pragma once

#include <deque>
#include <list>
#include <mutex>
#include <optional>
#include <thread>

#include "base/time.h"
#include "net/thread_signal.h"
#include "net/tls_records.h"

namespace ramvol::net {

class IoThread;

// The sending half of a connection. The thread may use it while queued_bytes is not zero, and the
// event loop may use the socket for output, and the records for encryption, only while it is zero.
struct OffloadedOutput {
  OffloadedOutput(IoThread& io_thread, int descriptor, std::shared_ptr<TlsRecordLayer> layer)
      : thread(io_thread), socket(descriptor), records(std::move(layer)) {}

  IoThread& thread;
  const int socket;
  const std::shared_ptr<TlsRecordLayer> records;
  // Plaintext and ciphertext. After a failed send it never returns to zero, and the thread has shut
  // the socket down, which the loop sees as the end of its input.
  std::atomic<std::size_t> queued_bytes = 0;
  // If set, the thread signals the loop the next time that the socket takes bytes.
  std::atomic<bool> is_queue_observed = false;
  // If set, the thread sends only what the socket takes at once, as the loop's flush would have.
  std::atomic<bool> is_closed = false;
  FileDescriptor closed_socket;  // Keeps `socket` open for that.
  bool has_failed = false;       // Only the thread uses this. It then drops the remaining bytes.
};

// The bytes of one flush of one connection.
struct OutputJob {
  std::shared_ptr<OffloadedOutput> output;
  std::vector<iovec> parts;  // Each is in the lent memory or in `copied_bytes`.
  std::unique_ptr<std::byte[]> copied_bytes;
};

// Only the event loop calls the public methods.
class IoThread {
 public:
  // `loop_signal` must outlive the thread.
  static Result<std::unique_ptr<IoThread>> start(ThreadSignal& loop_signal);
  ~IoThread();

  void submit_job(OutputJob job);
  // Takes the output's socket, and closes it after the jobs that were submitted.
  void close_output(OffloadedOutput& output, FileDescriptor socket);

  // Jobs finish in order. A job has finished once its parts are read, however slow the socket is.
  [[nodiscard]] std::uint64_t get_submitted_count() const { return submitted_count_; }
  [[nodiscard]] std::uint64_t get_finished_count() const { return finished_count_; }
  // Returns the total duration of the finished jobs.
  [[nodiscard]] Duration get_busy_time() const { return busy_time_; }

 private:
  // Ciphertext that its socket has not yet taken.
  struct Backlog {
    std::shared_ptr<OffloadedOutput> output;
    ByteQueue ciphertext;
  };

  explicit IoThread(ThreadSignal& loop_signal) : loop_signal_(loop_signal) {}

  void run_thread();
  bool run_next_job();
  void run_job(OutputJob& job);
  void send_backlog(Backlog& backlog);
  bool poll_backlogs(int timeout_ms);

  ThreadSignal& loop_signal_;
  ThreadSignal signal_;
  std::uint64_t submitted_count_ = 0;
  std::atomic<std::uint64_t> finished_count_ = 0;
  std::atomic<Duration> busy_time_{};
  std::atomic<bool> is_stopping_ = false;

  std::mutex mutex_;
  std::deque<OutputJob> jobs_;  // Guarded by mutex_.

  // Only the thread uses these.
  std::optional<BufferPool> pool_;
  std::list<Backlog> backlogs_;

  std::jthread thread_;  // The last member, so that the thread ends before the others do.
};

}  // namespace ramvol::net
