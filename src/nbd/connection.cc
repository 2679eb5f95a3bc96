#include "nbd/connection.h"

#include <sys/socket.h>

#include <cerrno>

#include "base/error.h"
#include "block/block_io.h"

namespace ramvol::nbd {
namespace {

// Beyond these, further requests wait in the socket. Unsent replies count as open bytes.
constexpr std::size_t kMaxOpenRequests = 1024;
constexpr std::size_t kMaxOpenBytes = 4 * kMiB;
// A request's timeout begins when it is started, so one in the socket could wait for two outages.
// The limit is therefore higher while only reads are open, and none has completed for kStallTime.
constexpr std::size_t kMaxStalledReadBytes = 32 * kMiB;
constexpr Duration kStallTime = 500ms;
// While a receive returns this much on average, the next one runs on the connection's thread.
constexpr std::size_t kMinThreadReceiveBytes = 8 * kKiB;
constexpr std::size_t kMaxRetainedOutputBytes = 16 * kMiB;

}  // namespace

Connection::Connection(Export& nbd_export, FileDescriptor socket)
    : export_(nbd_export), socket_(std::move(socket)), negotiation_(nbd_export.info, output_) {}

bool Connection::has_capacity() const {
  const std::size_t max_bytes =
      export_.loop.get_time() >= get_stall_time() ? kMaxStalledReadBytes : kMaxOpenBytes;
  return !has_input_ended_ && open_request_count_ < kMaxOpenRequests &&
         open_request_bytes_ + output_.size() - sent_bytes_ < max_bytes;
}

Time Connection::get_stall_time() const {
  return open_read_count_ > 0 && open_read_count_ == open_request_count_
             ? progress_time_ + kStallTime
             : kNever;
}

Time Connection::poll() {
  finish_receive_on_thread();
  send_output();
  handle_input();
  start_receive_on_thread();
  send_output();
  update_events();
  return has_capacity() || export_.loop.get_time() >= get_stall_time() ? kNever : get_stall_time();
}

void Connection::update_events() {
  const std::uint32_t events =
      (needs_input() ? EPOLLIN : 0U) | (is_output_blocked_ ? EPOLLOUT : 0U);
  if (std::exchange(watched_events_, events) == events) {
    return;
  }
  export_.loop.unwatch_descriptor(socket_.get());
  if (events == 0) {
    return;
  }
  const auto handle_events = [this] {
    is_output_blocked_ = false;
    receive_input();
  };
  if (const auto result = export_.loop.watch_descriptor(socket_.get(), handle_events, events);
      !result) {
    report_error(result.error());
    close_socket();
  }
}

bool Connection::needs_input() const {
  return has_capacity() && input_.get_input().size() < message_bytes_ && !is_receiving_on_thread();
}

void Connection::receive_input() {
  if (!needs_input()) {
    return;
  }
  const MutableBytes space = input_.get_space(message_bytes_);
  const ssize_t byte_count = recv(socket_.get(), space.data(), space.size(), 0);
  if (byte_count > 0) {
    commit_input(static_cast<std::size_t>(byte_count));
    handle_input();
  } else if (byte_count == 0 || errno != EAGAIN) {
    has_input_ended_ = true;
  }
}

// A client that waits for each reply would only pay for two more wake-ups.
void Connection::start_receive_on_thread() {
  if (mean_receive_bytes_ < kMinThreadReceiveBytes || open_request_count_ < 2 || !needs_input()) {
    return;
  }
  if (!receive_thread_) {
    receive_thread_.emplace(export_.loop, socket_.get());
  }
  const std::size_t missing_bytes = message_bytes_ - input_.get_input().size();
  receive_thread_->start_receive(input_.get_space(message_bytes_), missing_bytes);
}

void Connection::finish_receive_on_thread() {
  if (const auto byte_count = receive_thread_ ? receive_thread_->finish_receive() : std::nullopt) {
    commit_input(*byte_count);
    has_input_ended_ |= input_.get_input().size() < message_bytes_;
  }
}

void Connection::commit_input(std::size_t byte_count) {
  input_.commit_space(byte_count);
  mean_receive_bytes_ = (3 * mean_receive_bytes_ + std::min(byte_count, 128 * kKiB)) / 4;
}

void Connection::handle_input() {
  while (has_capacity() && input_.get_input().size() >= message_bytes_) {
    const Bytes input = input_.get_input();
    const Result<std::size_t> byte_count = handle_message(input);
    if (!byte_count) {
      report_error(byte_count.error());
      has_input_ended_ = true;
    } else if (*byte_count <= input.size()) {
      input_.consume_input(*byte_count);
      message_bytes_ = 1;
    } else {
      message_bytes_ = *byte_count;
    }
  }
  export_.combiner.submit_writes();
}

Result<std::size_t> Connection::handle_message(Bytes input) {
  if (refused_write_) {
    return skip_payload(input.size());
  }
  if (negotiation_.get_state() == Negotiation::State::kComplete) {
    return handle_request(input);
  }
  Result<std::size_t> byte_count = negotiation_.get_message_bytes(input);
  if (byte_count && *byte_count <= input.size()) {
    RAMVOL_RETURN_IF_ERROR(negotiation_.handle_message(input.first(*byte_count)));
    has_input_ended_ = negotiation_.get_state() == Negotiation::State::kAborted;
  }
  return byte_count;
}

// A client need not expect the reply before it has sent the whole request.
std::size_t Connection::skip_payload(std::size_t input_bytes) {
  const std::size_t byte_count = std::min(input_bytes, refused_write_->remaining_bytes);
  refused_write_->remaining_bytes -= byte_count;
  if (refused_write_->remaining_bytes == 0) {
    append_reply(refused_write_->cookie, refused_write_->error_number);
    refused_write_.reset();
  }
  return byte_count;
}

Result<std::size_t> Connection::handle_request(Bytes input) {
  if (input.size() < kRequestHeaderBytes) {
    return kRequestHeaderBytes;
  }
  const Request request = parse_request(input);
  if (request.magic != kRequestMagic) {
    return make_error(ErrorCode::kInvalidArgument,
                      "NBD request has magic={:#x}; expected magic={:#x}", request.magic,
                      kRequestMagic);
  }
  const std::size_t payload_bytes = request.command == Command::kWrite ? request.length : 0;
  if (request.command == Command::kDisconnect) {
    has_input_ended_ = true;
  } else if (const int error_number = validate_request(request); error_number == 0) {
    if (input.size() >= kRequestHeaderBytes + payload_bytes) {
      start_request(request, input.subspan(kRequestHeaderBytes, payload_bytes));
    }
    return kRequestHeaderBytes + payload_bytes;
  } else if (payload_bytes > 0) {
    refused_write_ = {request.cookie, error_number, payload_bytes};
  } else {
    append_reply(request.cookie, error_number);
  }
  return kRequestHeaderBytes;
}

int Connection::validate_request(const Request& request) const {
  const bool is_read = request.command == Command::kRead;
  const bool is_write = request.command == Command::kWrite;
  const bool is_zero = request.command == Command::kWriteZeroes;
  const std::uint16_t allowed_flags =
      Request::kForceUnitAccess | (is_zero ? Request::kNoHole | Request::kFastZero : 0);
  if ((request.flags & ~allowed_flags) != 0) {
    return EINVAL;
  }
  if (request.command == Command::kFlush) {
    return request.offset == 0 && request.length == 0 ? 0 : EINVAL;
  }
  if (!is_read && !is_write && !is_zero && request.command != Command::kTrim) {
    return EINVAL;
  }
  if (!is_read && export_.info.is_read_only) {
    return EPERM;
  }
  const std::uint64_t size_bytes = export_.info.size_bytes;
  if (request.offset > size_bytes || request.length > size_bytes - request.offset) {
    return is_write || is_zero ? ENOSPC : EINVAL;
  }
  return request.length == 0 || ((is_read || is_write) && request.length > kMaxPayloadBytes)
             ? EINVAL
             : 0;
}

void Connection::start_request(const Request& request, Bytes payload) {
  const std::uint64_t cookie = request.cookie;
  if (request.command == Command::kFlush) {
    // Every completed write is already on a majority, so only a failed export fails a flush.
    append_reply(cookie, export_.errors.report_result(export_.volume.check_attachment()));
    return;
  }
  const std::size_t byte_count =
      request.command == Command::kRead ? request.length : payload.size();
  if (open_request_count_++ == 0) {
    progress_time_ = export_.loop.get_time();
  }
  open_request_bytes_ += byte_count;
  if (request.command == Command::kRead) {
    start_read(request);
    return;
  }
  auto callback = [this, cookie, byte_count,
                   block = input_.retain_input()](const Result<void>& result) {
    complete_request(cookie, byte_count, result.map([] { return Bytes(); }));
  };
  if (request.command == Command::kWrite) {
    export_.combiner.add_write(request.offset, payload, std::move(callback));
  } else {
    // The volume's full size is reserved, so a hole is as good as stored zeros.
    export_.combiner.add_discard(request.offset, request.length, std::move(callback));
  }
}

void Connection::start_read(const Request& request) {
  if (const auto& error =
          export_.read_backoff.find_error([&] { return export_.loop.get_time(); })) {
    complete_request(request.cookie, request.length, tl::unexpected(*error));
    return;
  }
  ++open_read_count_;
  read_blocks(export_.volume, request.offset, request.length,
              [this, cookie = request.cookie, length = request.length](const Result<Bytes>& data) {
                --open_read_count_;
                if (!data) {
                  export_.read_backoff.record_failure(data.error(), export_.loop.get_time());
                }
                complete_request(cookie, length, data);
              });
}

void Connection::complete_request(std::uint64_t cookie, std::size_t byte_count,
                                  const Result<Bytes>& result) {
  progress_time_ = export_.loop.get_time();
  --open_request_count_;
  open_request_bytes_ -= byte_count;
  append_reply(cookie, export_.errors.report_result(result), result.value_or(Bytes()));
}

void Connection::append_reply(std::uint64_t cookie, int error_number, Bytes data) {
  if (socket_.is_valid()) {
    append_integers(output_, kReplyMagic, static_cast<std::uint32_t>(error_number), cookie);
    output_.insert(output_.end(), data.begin(), data.end());
  }
}

void Connection::send_output() {
  if (output_.empty() || is_output_blocked_) {
    return;
  }
  const ssize_t byte_count =
      send(socket_.get(), &output_[sent_bytes_], output_.size() - sent_bytes_, MSG_NOSIGNAL);
  if (byte_count < 0 && errno != EAGAIN) {
    close_socket();
    return;
  }
  sent_bytes_ += static_cast<std::size_t>(std::max<ssize_t>(byte_count, 0));
  is_output_blocked_ = sent_bytes_ < output_.size();
  if (sent_bytes_ >= output_.size() - sent_bytes_) {  // So that each byte moves at most once.
    output_.erase(output_.begin(), output_.begin() + static_cast<std::ptrdiff_t>(sent_bytes_));
    sent_bytes_ = 0;
  }
  if (output_.empty() && output_.capacity() > kMaxRetainedOutputBytes) {
    output_.shrink_to_fit();
  }
}

void Connection::close_socket() {
  export_.loop.unwatch_descriptor(socket_.get());
  receive_thread_.reset();
  socket_.reset();
  has_input_ended_ = true;
  is_output_blocked_ = false;
  output_.clear();
  sent_bytes_ = 0;
}

}  // namespace ramvol::nbd
