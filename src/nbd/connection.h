// One client of an NBD export. Its requests run concurrently, and are answered in any order.
#pragma once

#include "base/file_descriptor.h"
#include "base/read_backoff.h"
#include "block/write_combiner.h"
#include "nbd/error_reporter.h"
#include "nbd/input_buffer.h"
#include "nbd/negotiation.h"
#include "nbd/receive_thread.h"
#include "net/event_loop.h"

namespace ramvol::nbd {

// What all connections share.
struct Export {
  EventLoop& loop;
  VolumeIo& volume;
  ExportInfo info;
  WriteCombiner combiner;
  ErrorReporter errors;
  ReadBackoff read_backoff;
};

class Connection {
 public:
  // `socket` must be non-blocking.
  Connection(Export& nbd_export, FileDescriptor socket);
  // No callback of a request may run afterwards.
  ~Connection() { export_.loop.unwatch_descriptor(socket_.get()); }
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;

  // Sends the queued replies, and resumes the input if they freed capacity. Call it in each poll.
  // Returns when it needs the next one.
  Time poll();

  // Returns whether the input has ended, and every request is complete and answered.
  [[nodiscard]] bool is_finished() const {
    return has_input_ended_ && open_request_count_ == 0 && output_.empty();
  }

 private:
  // A write whose payload is being skipped.
  struct RefusedWrite {
    std::uint64_t cookie;
    int error_number;
    std::size_t remaining_bytes;
  };

  [[nodiscard]] bool has_capacity() const;
  // Returns from when the open reads count as stalled, or kNever.
  [[nodiscard]] Time get_stall_time() const;
  [[nodiscard]] bool needs_input() const;
  void receive_input();
  void start_receive_on_thread();
  void finish_receive_on_thread();
  void commit_input(std::size_t byte_count);
  void handle_input();
  // Handles the next message if it is complete. Returns its size, or else a lower bound of that.
  Result<std::size_t> handle_message(Bytes input);
  std::size_t skip_payload(std::size_t input_bytes);
  Result<std::size_t> handle_request(Bytes input);
  // Returns 0, or the errno with which `request` is refused.
  [[nodiscard]] int validate_request(const Request& request) const;
  void start_request(const Request& request, Bytes payload);
  void start_read(const Request& request);
  void complete_request(std::uint64_t cookie, std::size_t byte_count, const Result<Bytes>& result);
  void append_reply(std::uint64_t cookie, int error_number, Bytes data = {});
  void send_output();
  [[nodiscard]] bool is_receiving_on_thread() const {
    return receive_thread_ && !receive_thread_->is_idle();
  }
  void update_events();
  void close_socket();

  Export& export_;
  FileDescriptor socket_;
  std::uint32_t watched_events_ = 0;

  std::vector<std::byte> output_;
  std::size_t sent_bytes_ = 0;  // Of output_.
  bool is_output_blocked_ = false;
  Negotiation negotiation_;

  InputBuffer input_;
  std::size_t message_bytes_ = 1;  // Needed in input_ for the next step.
  std::optional<RefusedWrite> refused_write_;
  bool has_input_ended_ = false;
  std::size_t mean_receive_bytes_ = 0;
  std::optional<ReceiveThread> receive_thread_;  // Writes to input_, so it is destroyed first.

  std::size_t open_request_count_ = 0;
  std::size_t open_read_count_ = 0;
  std::size_t open_request_bytes_ = 0;
  Time progress_time_;  // Of the last completion, or of the start of the only open request.
};

}  // namespace ramvol::nbd
