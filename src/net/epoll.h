// A level-triggered epoll instance. Events carry a key instead of a pointer, so an event for an
// object that was destroyed since the wait is harmless.
#pragma once

#include <sys/epoll.h>

#include <atomic>
#include <optional>
#include <span>
#include <vector>

#include "base/file_descriptor.h"
#include "base/time.h"
#include "net/deadline_timer.h"
#include "net/ring_poller.h"
#include "net/spin_policy.h"
#include "ramvol/error.h"

namespace ramvol::net {

enum class EventSource : std::uint8_t {
  kConnection,
  kListener,
  kBackground,
  kDescriptor,
  kTimer,
  kIoThreads
};

struct EventKey {
  EventSource source : 8;
  std::uint64_t id : 56;
};

class Epoll {
 public:
  // Reported in place of epoll's flags when a connection's shared rings have input.
  static constexpr std::uint32_t kRingInput = EPOLLPRI;
  // See TransportOptions::max_spin.
  Epoll(FileDescriptor descriptor, Duration max_spin, std::size_t max_event_count = 256)
      : descriptor_(std::move(descriptor)), spin_policy_(max_spin), events_(max_event_count) {}

  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }

  Result<void> add_descriptor(int descriptor, EventKey key, std::uint32_t events);
  void modify_descriptor(int descriptor, EventKey key, std::uint32_t events);
  // Needed before close(), because a forked child may keep the open file alive.
  void remove_descriptor(int descriptor);

  // Must precede any wait for a future deadline.
  Result<void> create_timer();

  // Does not wait if `deadline` has passed. The events are valid until the next call. May run
  // concurrently with the other methods.
  std::span<const epoll_event> wait_for_events(Time deadline);
  // Returns when the last wait ended. Only for the thread that waits.
  [[nodiscard]] Time get_wake_time() const { return wake_time_; }

  void set_polling_mode(PollingMode mode) { spin_policy_.set_mode(mode); }
  [[nodiscard]] Duration get_polling_time() const { return polling_time_; }

  // Returns the total duration of the waits, including their polls.
  [[nodiscard]] Duration get_wait_time() const { return wait_time_; }

  // Reports the input of `rings` under `key` until they are idle. Only for the thread that waits.
  void poll_rings(const std::shared_ptr<SharedRings>& rings, EventKey key);
  // Makes later input of any rings show on the descriptor. Returns false if some is already
  // waiting.
  bool enable_ring_signals() { return ring_poller_.enable_signals(); }

  // Tells the spin policy that a connection has sent or received `byte_count` bytes at once.
  void record_transfer(EventKey key, std::size_t byte_count);
  // Tells it that a connection's input has ended inside a payload.
  void record_partial_frame() { has_partial_frame_.store(true, std::memory_order_relaxed); }

  static EventKey get_key(const epoll_event& event);

 private:
  int control_descriptor(int operation, int descriptor, EventKey key, std::uint32_t events);
  std::span<const epoll_event> collect_events(bool may_sleep = false);
  std::span<const epoll_event> sleep_for_events(Time deadline);  // Updates wake_time_.
  std::span<const epoll_event> spin_for_events(Time deadline);

  FileDescriptor descriptor_;
  SpinPolicy spin_policy_;
  RingPoller ring_poller_;
  std::optional<DeadlineTimer> timer_;
  std::atomic<std::uint64_t> bulk_connection_mask_ = 0;  // Since the last wait.
  std::atomic<bool> has_partial_frame_ = false;          // Likewise.
  std::uint32_t wait_count_ = 0;
  Duration polling_time_{};
  Duration wait_time_{};
  Time wake_time_;
  std::vector<epoll_event> events_;
};

}  // namespace ramvol::net
