#include "net/event_loop.h"

#include <sys/eventfd.h>

#include <algorithm>
#include <cstdlib>

#include "base/check.h"
#include "base/error.h"
#include "net/boot_clock.h"
#include "net/epoll.h"
#include "net/transport.h"

namespace ramvol {

using net::Epoll;
using net::EventKey;
using net::EventSource;
using net::Transport;

Result<std::unique_ptr<EventLoop>> EventLoop::create(TransportOptions options) {
  FileDescriptor epoll_descriptor(epoll_create1(EPOLL_CLOEXEC));
  FileDescriptor wake_event(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!epoll_descriptor.is_valid() || !wake_event.is_valid()) {
    return make_system_error("cannot create an event loop");
  }
  const int wake_descriptor = wake_event.get();
  auto epoll = std::make_unique<Epoll>(std::move(epoll_descriptor), options.max_spin);
  RAMVOL_RETURN_IF_ERROR(epoll->create_timer());
  std::unique_ptr<EventLoop> loop(
      new EventLoop(std::move(options), std::move(epoll), std::move(wake_event)));
  RAMVOL_RETURN_IF_ERROR(loop->watch_descriptor(wake_descriptor, [wake_descriptor] {
    eventfd_t count = 0;
    eventfd_read(wake_descriptor, &count);
  }));
  return loop;
}

EventLoop::EventLoop(TransportOptions options, std::unique_ptr<Epoll> epoll,
                     FileDescriptor wake_event)
    : epoll_(std::move(epoll)),
      transport_(std::make_unique<Transport>(std::move(options), *epoll_)),
      wake_event_(std::move(wake_event)) {}

EventLoop::~EventLoop() = default;

void EventLoop::add_listener(FileDescriptor listener, const Address& node_address) {
  transport_->add_listener(std::move(listener), node_address);
}

Result<void> EventLoop::watch_descriptor(int descriptor, std::function<void()> callback,
                                         std::uint32_t events, Poller* sole_poller) {
  RAMVOL_RETURN_IF_ERROR(epoll_->add_descriptor(
      descriptor, {EventSource::kDescriptor, static_cast<std::uint32_t>(descriptor)}, events));
  descriptor_watches_[descriptor] =
      std::make_shared<DescriptorWatch>(DescriptorWatch{std::move(callback), sole_poller});
  return {};
}

void EventLoop::populate_output_rings() const { transport_->populate_output_rings(); }

void EventLoop::unwatch_descriptor(int descriptor) {
  if (descriptor_watches_.erase(descriptor) != 0) {
    epoll_->remove_descriptor(descriptor);
  }
}

void EventLoop::run_once(Duration max_wait) {
  handle_events(epoll_->wait_for_events(get_wait_deadline(max_wait)));
}

void EventLoop::run_once(Duration max_wait, std::unique_lock<std::mutex>& lock) {
  const Time deadline = get_wait_deadline(max_wait);
  lock.unlock();
  const std::span<const epoll_event> events = epoll_->wait_for_events(deadline);
  lock.lock();
  handle_events(events);
}

Time EventLoop::get_wait_deadline(Duration max_wait) const {
  RAMVOL_CHECK(!is_dispatching_, "run_once() was called from a callback");
  if (max_wait == Duration::max()) {
    return get_deadline();
  }
  const Time now = read_boot_clock();
  return std::min(get_deadline(), now + std::min(max_wait, kNever - now));
}

void EventLoop::handle_events(std::span<const epoll_event> events) {
  is_dispatching_ = true;
  Poller* sole_poller = nullptr;
  for (const epoll_event& event : events) {
    const EventKey key = Epoll::get_key(event);
    if (key.source != EventSource::kDescriptor) {
      transport_->handle_event(key, event.events);
    } else if (const auto position = descriptor_watches_.find(static_cast<int>(key.id));
               position != descriptor_watches_.end()) {
      const auto watch = position->second;  // Survives unwatch_descriptor() in the callback.
      watch->callback();
      sole_poller = events.size() == 1 ? watch->sole_poller : nullptr;
    }
  }
  transport_->finish_events();
  const bool has_polled = sole_poller != nullptr && run_sole_poller(*sole_poller);
  is_dispatching_ = false;
  if (!has_polled) {
    run_pollers();
  }
}

// If that poller sends or requests a poll, the next iteration does not wait, and runs all pollers.
bool EventLoop::run_sole_poller(Poller& poller) {
  if (get_deadline() <= epoll_->get_wake_time() ||
      std::ranges::find(pollers_, &poller) == pollers_.end()) {
    return false;
  }
  const Time deadline = poller.poll();
  poller_deadline_ = std::min(poller_deadline_, deadline);
  return true;
}

void EventLoop::run_pollers() {
  RAMVOL_CHECK(!is_dispatching_, "run_pollers() was called from a callback");
  is_dispatching_ = true;
  is_poll_requested_ = false;
  poller_deadline_ = kNever;
  transport_->start_polling();
  for (std::size_t index = 0; index < pollers_.size(); ++index) {  // A poller may add another.
    if (pollers_[index] != nullptr) {
      const Time deadline = pollers_[index]->poll();
      poller_deadline_ = std::min(poller_deadline_, deadline);
    }
  }
  std::erase(pollers_, nullptr);
  transport_->flush();
  is_dispatching_ = false;
}

void EventLoop::run() {
  while (!is_stop_requested_) {
    run_once();
  }
  is_stop_requested_ = false;
}

void EventLoop::set_polling_mode(net::PollingMode mode) { epoll_->set_polling_mode(mode); }

Duration EventLoop::get_polling_time() const { return epoll_->get_polling_time(); }

void EventLoop::stop() {
  is_stop_requested_ = true;
  wake();
}

void EventLoop::wake() { eventfd_write(wake_event_.get(), 1); }

Time EventLoop::get_deadline() const {
  return is_poll_requested_ ? Time{} : std::min(poller_deadline_, transport_->get_deadline());
}

int EventLoop::get_descriptor() const { return epoll_->get_descriptor(); }

void EventLoop::suspend_polling() {
  if (!epoll_->enable_ring_signals()) {
    wake();
  }
}

Time EventLoop::get_time() { return read_boot_clock(); }

WallTime EventLoop::get_wall_time() {
  return std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
}

std::uint64_t EventLoop::generate_random() {
  if (random_value_count_ == 0) {
    arc4random_buf(random_values_.data(), sizeof(random_values_));  // One getrandom() call.
    random_value_count_ = random_values_.size();
  }
  return random_values_[--random_value_count_];
}

void EventLoop::add_poller(Poller& poller) {
  pollers_.push_back(&poller);
  request_poll();
}

void EventLoop::remove_poller(Poller& poller) {
  std::ranges::replace(pollers_, &poller, static_cast<Poller*>(nullptr));
}

void EventLoop::request_poll() { is_poll_requested_ = true; }

void EventLoop::set_accept_handler(ConnectionHandler& handler) {
  transport_->set_accept_handler(handler);
}

Time EventLoop::get_backlog_deadline() { return transport_->get_backlog_deadline(); }

bool EventLoop::has_handshake_backlog() { return transport_->has_handshake_backlog(); }

bool EventLoop::has_unread_control_input() { return transport_->has_unread_control_input(); }

void EventLoop::set_control_input_interval(Duration interval) {
  transport_->set_control_input_interval(interval);
  set_polling_mode(interval == 0s ? net::PollingMode::kYielding : net::PollingMode::kDisabled);
}

void EventLoop::set_key_ring(const KeyRing& key_ring) { transport_->set_key_ring(key_ring); }

std::vector<ConnectionId> EventLoop::find_accepted_connections(
    const std::function<bool(ConnectionId, const Principal&)>& predicate) {
  return transport_->find_accepted_connections(predicate);
}

void EventLoop::replace_principal(ConnectionId connection_id, const Principal& principal) {
  transport_->replace_principal(connection_id, principal);
}

const Error* EventLoop::find_credential_error() { return transport_->find_credential_error(); }

void EventLoop::set_payload_observer(PayloadObserver* observer) {
  transport_->set_payload_observer(observer);
}

ConnectionId EventLoop::connect(const Address& address, ConnectionHandler& handler) {
  return transport_->connect(address, handler);
}

void EventLoop::send(ConnectionId connection_id, FrameType type, std::initializer_list<Bytes> body,
                     std::span<const Bytes> payload) {
  transport_->send(connection_id, type, body, payload);
}

void EventLoop::flush() { transport_->flush(); }

void EventLoop::lend_memory(Bytes memory) { transport_->get_offloader().lend_memory(memory); }

std::uint64_t EventLoop::pass_send_barrier(std::uint64_t position) {
  return transport_->get_offloader().pass_send_barrier(position);
}

std::size_t EventLoop::get_queued_bytes(ConnectionId connection_id) {
  return transport_->get_queued_bytes(connection_id);
}

bool EventLoop::check_transfer_progress(ConnectionId connection_id) {
  return transport_->check_transfer_progress(connection_id);
}

bool EventLoop::is_connecting(ConnectionId connection_id) {
  return transport_->is_connecting(connection_id);
}

IpAddress EventLoop::get_peer_ip(ConnectionId connection_id) {
  return transport_->get_peer_ip(connection_id);
}

bool EventLoop::is_retransmitting(ConnectionId connection_id) {
  return transport_->is_retransmitting(connection_id);
}

void EventLoop::close(ConnectionId connection_id) { transport_->close(connection_id); }

bool EventLoop::is_local_address(const Address& address) {
  return transport_->is_local_address(address);
}

}  // namespace ramvol
