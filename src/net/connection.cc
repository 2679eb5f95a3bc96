#include "net/connection.h"

#include <sys/socket.h>

#include <algorithm>
#include <cerrno>
#include <climits>
#include <system_error>

#include "auth/credential_frames.h"
#include "net/io_parts.h"
#include "net/socket.h"
#include "wire/frame_type.h"

namespace ramvol::net {
namespace {

// After this much input, the other connections and the pollers get their turn.
constexpr std::size_t kReceiveBudgetBytes = 256 * kKiB;
// A shorter payload arrives in one packet, and stays in the cache until it is handled.
constexpr std::size_t kMinObservedPayloadBytes = 64 * kKiB;

// The kernel reports a poisoned page of a send only as EFAULT. A load from it raises SIGBUS.
void touch_pages(std::span<const iovec> parts) {
  for (const iovec& part : parts) {
    const auto* bytes = static_cast<const volatile char*>(part.iov_base);
    for (std::size_t offset = 0; offset < part.iov_len; ++offset) {
      std::ignore = char{bytes[offset]};
    }
  }
}

}  // namespace

bool Connection::start_outbound() {
  outbound_key_ = context_.credential.get_credential().key;
  const Result<void>& result = protocol_.get_start_result();
  if (!result) {
    fail_with_error(result.error());
  }
  return result.has_value();
}

void Connection::start_io(FileDescriptor socket, Epoll& epoll) {
  if (socket_.is_valid()) {
    std::exchange(epoll_, nullptr)->remove_descriptor(socket_.get());
  }
  socket_ = std::move(socket);
  if (watch_socket(epoll)) {
    schedule_flush();
  }
}

// Returns false if it has closed the connection.
bool Connection::watch_socket(Epoll& epoll) {
  if (Epoll* previous_epoll = std::exchange(epoll_, &epoll)) {
    previous_epoll->remove_descriptor(socket_.get());
  }
  const std::uint32_t events = (is_blocked_ && !rings_ ? EPOLLIN | EPOLLOUT : EPOLLIN) |
                               (protocol_.has_started_handshake() ? 0U : EPOLLRDHUP);
  const Result<void> result = epoll.add_descriptor(socket_.get(), get_event_key(), events);
  if (!result) {
    fail_with_error(result.error());
  }
  return result.has_value();
}

bool Connection::peek_node_mark() const {
  std::array<std::byte, ConnectionProtocol::kMaxHandshakeBytes> bytes{};
  const ssize_t byte_count = recv(socket_.get(), bytes.data(), bytes.size(), MSG_PEEK);
  return byte_count > 0 && has_node_mark(std::span(bytes).first(byte_count));
}

void Connection::handle_ring_events(std::uint32_t events) {
  bool is_peer_gone = false;
  if (events != Epoll::kRingInput) {
    std::array<std::byte, 64> signals{};
    const ssize_t signal_count = read_socket(signals);
    is_peer_gone = signal_count == 0 || (signal_count < 0 && errno != EAGAIN);
  }
  context_.epoll.poll_rings(rings_, get_event_key());
  receive_input();
  if (is_peer_gone) {
    // As on a socket, what it has sent is still delivered, but never more than one ring of it.
    for (std::size_t total_bytes = 0; total_bytes < SharedRings::kRingBytes && rings_->has_input();
         total_bytes += kReceiveBudgetBytes) {
      receive_input();
    }
    close_socket(CloseReason::kBroken);
  } else if (is_blocked_) {
    is_blocked_ = false;
    send_queued_output();
  }
}

void Connection::handle_events(std::uint32_t events) {
  if (rings_) {
    handle_ring_events(events);
    return;
  }
  // The initiator has given up. If a backlog of such handshakes were answered, the later ones
  // would time out behind it too.
  if ((events & EPOLLRDHUP) != 0 && !protocol_.has_started_handshake()) {
    close_socket(CloseReason::kBroken);
    return;
  }
  if (epoll_ == context_.arrival_epoll && !protocol_.has_started_handshake()) {
    is_marked_as_node_ = peek_node_mark();
    if (!is_marked_as_node_) {
      watch_socket(*context_.client_handshake_epoll);
      return;
    }
  }
  if ((events & ~EPOLLOUT) != 0) {
    receive_input();
  }
  if ((events & EPOLLOUT) != 0 && !close_reason_) {
    send_queued_output();
    set_blocked(!protocol_.get_output().is_empty());
  }
}

void Connection::receive_input() {
  for (std::size_t total_bytes = 0; total_bytes < kReceiveBudgetBytes && !close_reason_;) {
    MutableBytes space;
    std::size_t byte_count = 0;
    if (protocol_.is_transparent()) {
      space = decoder_.get_input_space();
      byte_count = receive_bytes(space);
      decoder_.commit_input(byte_count);
      dispatch_frames();
    } else {
      const BufferPool::Buffer buffer = context_.pool.acquire_buffer();
      space = {buffer.get(), get_principal() ? FrameDecoder::kWindowBytes
                                             : ConnectionProtocol::kMaxHandshakeBytes};
      byte_count = receive_bytes(space);
      consume_input(space.first(byte_count));
    }
    context_.epoll.record_transfer(get_event_key(), byte_count);
    if (byte_count < space.size()) {
      break;  // The socket is empty, which another recv() would only confirm.
    }
    total_bytes += byte_count;
  }
  if (decoder_.get_incomplete_frame()) {
    context_.epoll.record_partial_frame();
  }
  decoder_.release_idle_buffer();
}

std::size_t Connection::receive_bytes(MutableBytes space) {
  if (rings_) {
    return take_ring_result(rings_->read_bytes(space));
  }
  const ssize_t byte_count = read_socket(space);
  if (byte_count > 0) {
    if (!refuses_descriptors_ &&
        std::exchange(input_age_, InputAge::kThisInterval) == InputAge::kOlder) {
      context_.recent_input_ids.push_back(id_);
    }
    has_unchecked_input_ |= !get_principal();  // A Unix socket has no counters.
    return static_cast<std::size_t>(byte_count);
  }
  if (byte_count == 0) {
    close_socket(CloseReason::kBroken);
  } else if (errno != EAGAIN) {
    fail_with_errno(errno);
  }
  return 0;
}

std::size_t Connection::take_ring_result(const Result<std::size_t>& byte_count) {
  if (!byte_count) {
    fail_with_error(byte_count.error());
  }
  return byte_count.value_or(0);
}

ssize_t Connection::read_socket(MutableBytes space) {
  if (refuses_descriptors_) {
    return receive_without_descriptors(socket_.get(), space);
  }
  if (get_principal() || !protocol_.uses_shared_memory()) {
    return recv(socket_.get(), space.data(), space.size(), 0);
  }
  FileDescriptor memory;
  const ssize_t byte_count = receive_with_descriptor(socket_.get(), space, memory);
  if (memory.is_valid()) {
    accept_rings(memory);
  }
  return byte_count;
}

void Connection::accept_rings(const FileDescriptor& memory) {
  if (auto rings = SharedRings::map_memory(memory, SharedRings::Side::kInitiator, socket_.get())) {
    rings_ = std::move(*rings);
    protocol_.record_rings();
  } else {
    fail_with_error(rings.error());
  }
}

// The output is the last byte of the handshake. If that is not sent here, the next flush sends it
// without a descriptor, and the connection stays on the socket.
void Connection::offer_rings() {
  const Result<FileDescriptor> memory = SharedRings::create_memory();
  auto rings = memory.and_then([&](const FileDescriptor& descriptor) {
    return SharedRings::map_memory(descriptor, SharedRings::Side::kAcceptor, socket_.get(),
                                   context_.options.ring_reclaimer);
  });
  const Bytes message = protocol_.get_output().get_front();
  const Result<void> result = rings.and_then([&](const auto& /*rings*/) {
    return send_with_descriptor(socket_.get(), message, *memory,
                                context_.options.max_descriptors_in_flight);
  });
  if (result) {
    rings_ = std::move(*rings);
    protocol_.get_output().consume_front(message.size());
  } else {
    context_.report_warning("a local client gets no shared memory: " + result.error().message);
  }
}

void Connection::consume_input(Bytes input) {
  if (!get_principal() && !input.empty()) {
    advance_handshake(input);
  }
  while (get_principal() && !close_reason_) {
    const Result<std::size_t> byte_count =
        protocol_.decode_input(input, decoder_.get_input_space());
    if (!byte_count) {
      fail_with_error(byte_count.error());
    } else if (*byte_count == 0) {
      break;
    } else {
      decoder_.commit_input(*byte_count);
      dispatch_frames();
    }
  }
  if (!protocol_.get_output().is_empty()) {
    schedule_flush();
  }
}

void Connection::advance_handshake(Bytes& input) {
  if (const Result<void> result = protocol_.advance_handshake(input); !result) {
    const Bytes refusal = protocol_.get_output().get_front();
    ::send(socket_.get(), refusal.data(), refusal.size(), MSG_NOSIGNAL);
    fail_with_error(result.error());
  } else if (get_principal() && handler_ == nullptr) {
    context_.admit_connection(*this);
  } else if (handler_ == nullptr && epoll_ != context_.control_epoll &&
             !protocol_.get_output().is_empty()) {
    // The key exchange is done. Its cheap last step must not time out behind those of others.
    watch_socket(*context_.control_epoll);
  }
}

void Connection::handle_denial(Bytes body) {
  const WallTime now = std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
  const CloseReason reason =
      context_.credential.handle_denial(outbound_key_.value_or(Key{}), body, now);
  if (reason == CloseReason::kUnauthenticated && context_.credential.find_error() == nullptr) {
    context_.report_warning(fmt::format("connection with peer={}: {}", peer_name_,
                                        to_string_view(body.subspan(sizeof(Denial)))));
  }
  close_socket(reason);
}

// A connection between node caches also carries the frames of flow control.
Epoll& Connection::select_epoll(FrameType type) const {
  if (context_.cache_epoll != nullptr && !rings_ &&
      (type == FrameType::kCacheRequest || type == FrameType::kCacheResponse ||
       epoll_ == context_.cache_epoll)) {
    return *context_.cache_epoll;
  }
  return type == FrameType::kControl && context_.control_epoll != nullptr ? *context_.control_epoll
                                                                          : context_.epoll;
}

void Connection::dispatch_frames() {
  while (!close_reason_) {
    const Result<std::optional<Frame>> frame = decoder_.decode_frame();
    if (!frame) {
      fail_with_error(frame.error());
    } else if (*frame && (*frame)->type == FrameType::kRefusal &&
               context_.control_epoll == nullptr) {
      fail_with_error(
          {ErrorCode::kBusy, fmt::format("refused: {}", to_string_view((*frame)->body))});
    } else if (*frame && (*frame)->type == FrameType::kCredentialDenial &&
               context_.control_epoll == nullptr) {
      handle_denial((*frame)->body);
    } else if (*frame && (*frame)->type == FrameType::kInterimCredential) {
      if (context_.control_epoll == nullptr) {  // A daemon has the key ring instead.
        context_.credential.store_interim_credential(outbound_key_.value_or(Key{}), (*frame)->body);
      }
    } else if (*frame) {
      if (!std::exchange(has_received_frame_, true) && is_outbound()) {
        set_keepalive_time(socket_.get(), kKeepaliveTime);
      }
      Epoll& epoll = select_epoll((*frame)->type);
      if (epoll_ != &epoll && !watch_socket(epoll)) {
        break;
      }
      const bool is_observed = report_payload_prefix(**frame, (*frame)->payload.size());
      handler_->handle_frame(id_, **frame);
      if (is_observed) {
        context_.payload_observer->handle_frame_end(id_);
      }
    } else {
      if (const auto incomplete = decoder_.get_incomplete_frame()) {
        report_payload_prefix(incomplete->frame, incomplete->payload_bytes);
      }
      break;
    }
  }
}

// Returns whether the payload is observed.
bool Connection::report_payload_prefix(const Frame& frame, std::size_t payload_bytes) {
  if (payload_bytes < kMinObservedPayloadBytes || context_.payload_observer == nullptr) {
    return false;
  }
  context_.payload_observer->handle_payload_prefix(
      id_, {*get_principal(), frame.type, frame.body, frame.payload, payload_bytes});
  return true;
}

void Connection::stage_bytes(Bytes bytes) {
  if (bytes.empty()) {
    return;
  }
  staged_bytes_ += bytes.size();
  if (staged_parts_.empty()) {
    schedule_flush();
    if (!context_.spare_part_lists.empty()) {
      staged_parts_ = std::move(context_.spare_part_lists.back());
      context_.spare_part_lists.pop_back();
    }
  } else if (iovec& last = staged_parts_.back();
             std::to_address(get_part_bytes(last).end()) == bytes.data()) {
    last.iov_len += bytes.size();
    return;
  }
  staged_parts_.push_back(to_iovec(bytes));
}

void Connection::schedule_flush() {
  if (!std::exchange(is_flush_scheduled_, true)) {
    context_.unflushed_ids.push_back(id_);
  }
}

void Connection::flush_output() {
  is_flush_scheduled_ = false;
  if (!staged_parts_.empty()) {
    if (!close_reason_ && !offload_staged_parts()) {
      send_staged_parts();
    }
    staged_bytes_ = 0;
    staged_parts_.clear();
    context_.spare_part_lists.push_back(std::exchange(staged_parts_, {}));
  }
  if (!is_blocked_) {
    send_queued_output();
  }
}

void Connection::observe_queue() {
  is_queue_observed_ = true;
  if (offloaded_output_) {
    offloaded_output_->is_queue_observed = true;
  }
}

// Returns whether an I/O thread sends them. It must while it has earlier bytes of this connection.
bool Connection::offload_staged_parts() {
  if (!protocol_.get_records()) {
    return false;
  }
  Offloader& offloader = context_.offloader;
  const bool should_offload = offloader.record_flush(staged_parts_);
  if (!offloaded_output_ || offloaded_output_->queued_bytes == 0) {
    offloaded_output_.reset();
    if (!should_offload || !protocol_.get_output().is_empty()) {
      return false;
    }
    const Result<IoThread*> thread = offloader.select_thread();
    if (!thread) {
      context_.report_warning(thread.error().message);
      return false;
    }
    offloaded_output_ =
        std::make_shared<OffloadedOutput>(**thread, socket_.get(), protocol_.get_records());
  }
  if (std::exchange(is_queue_observed_, false)) {
    offloaded_output_->is_queue_observed = true;
  }
  offloader.submit_parts(offloaded_output_, staged_parts_);
  context_.epoll.record_transfer(get_event_key(), staged_bytes_);
  return true;
}

void Connection::send_staged_parts() {
  std::span<iovec> parts = staged_parts_;
  while (!parts.empty() && !close_reason_) {
    if (protocol_.is_transparent() && protocol_.get_output().is_empty() && !is_blocked_) {
      const std::size_t part_count = std::min<std::size_t>(parts.size(), IOV_MAX);
      parts = skip_bytes(parts, send_parts(parts.first(part_count)));
      continue;
    }
    parts = skip_bytes(parts, protocol_.encode_output(parts, TlsRecordLayer::kSliceBytes));
    if (!is_blocked_) {
      send_queued_output();
    }
  }
}

void Connection::send_queued_output() {
  ByteQueue& output = protocol_.get_output();
  while (!output.is_empty() && !close_reason_) {
    iovec front = to_iovec(output.get_front());
    const std::size_t byte_count = send_parts({&front, 1});
    output.consume_front(byte_count);
    if (byte_count < front.iov_len) {
      break;
    }
  }
}

std::size_t Connection::send_parts(std::span<iovec> parts) {
  std::size_t byte_count = 0;
  if (rings_) {
    byte_count = take_ring_result(rings_->write_parts(parts));
  } else {
    const msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
    const ssize_t result = sendmsg(socket_.get(), &message, MSG_NOSIGNAL);
    if (result < 0 && errno == EFAULT) {
      touch_pages(parts);
    }
    if (result < 0 && errno != EAGAIN) {
      fail_with_errno(errno);
    }
    byte_count = static_cast<std::size_t>(std::max<ssize_t>(result, 0));
  }
  std::size_t requested_bytes = 0;
  for (const iovec& part : parts) {
    requested_bytes += part.iov_len;
  }
  context_.epoll.record_transfer(get_event_key(), byte_count);
  if (byte_count < requested_bytes) {
    set_blocked(true);
  }
  if (byte_count > 0 && std::exchange(is_queue_observed_, false)) {
    context_.has_observed_queue_shrunk = true;
  }
  return byte_count;
}

// Once a delayed ACK has been sent by itself, Linux acknowledges the next segment at once. That
// packet is wasted if an answer follows (journal/design/packets-of-a-job.md).
bool Connection::restore_delayed_acks() {
  if (std::exchange(input_age_, InputAge::kPreviousInterval) == InputAge::kThisInterval) {
    return false;
  }
  input_age_ = InputAge::kOlder;
  enable_delayed_acks(socket_.get());
  return true;
}

// A paused process's kernel acknowledges small frames for minutes, but a backlog fills its window.
bool Connection::check_transfer_progress() {
  const TcpCounters previous = std::exchange(checked_counters_, read_tcp_counters(socket_.get()));
  return std::exchange(has_unchecked_input_, false) ||
         checked_counters_.received_bytes > previous.received_bytes ||
         (previous.has_backlog &&
          checked_counters_.acknowledged_bytes > previous.acknowledged_bytes);
}

void Connection::set_blocked(bool is_blocked) {
  if (std::exchange(is_blocked_, is_blocked) != is_blocked && !close_reason_ && !rings_) {
    epoll_->modify_descriptor(socket_.get(), get_event_key(),
                              is_blocked ? EPOLLIN | EPOLLOUT : EPOLLIN);
  }
}

void Connection::close_socket(CloseReason reason) {
  if (close_reason_) {
    return;
  }
  close_reason_ = reason;
  if (rings_) {
    rings_->close_rings();
  }
  if (socket_.is_valid()) {
    epoll_->remove_descriptor(socket_.get());
    if (is_retransmitting()) {  // TCP would repeat its backlog for minutes, outside every budget.
      disable_linger(socket_.get());
    }
    if (refuses_descriptors_) {
      context_.socket_closer.close_socket(std::move(socket_));
    }
    if (const auto output = std::exchange(offloaded_output_, nullptr)) {
      output->thread.close_output(*output, std::move(socket_));
    }
    socket_.reset();
  }
  context_.closed_ids.push_back(id_);
}

void Connection::fail_with_error(const Error& error) {
  context_.report_warning(fmt::format("connection with peer={}: {}", peer_name_, error.message));
  if (error.code != ErrorCode::kPermissionDenied) {
    close_socket(CloseReason::kBroken);
  } else {
    close_socket(outbound_key_ ? context_.credential.handle_failed_handshake(*outbound_key_)
                               : CloseReason::kUnauthenticated);
  }
}

void Connection::fail_with_errno(int errno_value) {
  if (errno_value == ECONNREFUSED) {
    close_socket(CloseReason::kRefused);
  } else if (errno_value == EPROTO && refuses_descriptors_) {
    fail_with_error({ErrorCode::kInvalidArgument, "the client sent a file descriptor"});
  } else if (errno_value == ECONNRESET || errno_value == EPIPE) {
    close_socket(CloseReason::kBroken);  // Every daemon restart causes these.
  } else {
    fail_with_error({ErrorCode::kSystem, std::generic_category().message(errno_value)});
  }
}

}  // namespace ramvol::net
