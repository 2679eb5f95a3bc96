#include "net/epoll.h"

#include <sched.h>

#include <algorithm>
#include <bit>
#include <cerrno>

#include "base/check.h"
#include "base/error.h"
#include "net/boot_clock.h"

namespace ramvol::net {
namespace {

// A loop that never sleeps stops polling idle rings after this many waits.
constexpr std::uint32_t kRingExpiryWaitCount = 1024;
constexpr std::size_t kMinBulkBytes = 16 * kKiB;

}  // namespace

int Epoll::control_descriptor(int operation, int descriptor, EventKey key, std::uint32_t events) {
  epoll_event event{.events = events, .data = {.u64 = std::bit_cast<std::uint64_t>(key)}};
  return epoll_ctl(descriptor_.get(), operation, descriptor, &event);
}

Result<void> Epoll::add_descriptor(int descriptor, EventKey key, std::uint32_t events) {
  if (control_descriptor(EPOLL_CTL_ADD, descriptor, key, events) != 0) {
    return make_system_error(fmt::format("cannot watch descriptor={}", descriptor));
  }
  return {};
}

void Epoll::modify_descriptor(int descriptor, EventKey key, std::uint32_t events) {
  RAMVOL_CHECK(control_descriptor(EPOLL_CTL_MOD, descriptor, key, events) == 0, "errno={}", errno);
}

void Epoll::remove_descriptor(int descriptor) {
  control_descriptor(EPOLL_CTL_DEL, descriptor, {}, 0);
}

Result<void> Epoll::create_timer() {
  if (timer_.emplace().get_descriptor() < 0) {
    return make_system_error("cannot create the timer of an event loop");
  }
  return add_descriptor(timer_->get_descriptor(), {EventSource::kTimer, 0}, EPOLLIN | EPOLLET);
}

std::span<const epoll_event> Epoll::wait_for_events(Time deadline) {
  if (++wait_count_ % kRingExpiryWaitCount == 0) {
    ring_poller_.enable_signals();
  }
  const Time start_time = wake_time_ = read_boot_clock();
  if (start_time >= deadline) {
    return collect_events();
  }
  spin_policy_.record_bulk_connections(
      bulk_connection_mask_.exchange(0, std::memory_order_relaxed));
  spin_policy_.set_inside_frame(has_partial_frame_.exchange(false, std::memory_order_relaxed));
  const Duration spin_duration = spin_policy_.get_spin_duration(start_time);
  std::span<const epoll_event> events;
  if (spin_duration > Duration::zero()) {
    events = spin_for_events(std::min(start_time + spin_duration, deadline));
    wake_time_ = read_boot_clock();
    polling_time_ += wake_time_ - start_time;
  }
  if (events.empty()) {
    events = ring_poller_.enable_signals() && wake_time_ < deadline ? sleep_for_events(deadline)
                                                                    : collect_events();
  }
  wait_time_ += wake_time_ - start_time;
  spin_policy_.record_wait(wake_time_ - start_time);
  return events;
}

std::span<const epoll_event> Epoll::spin_for_events(Time deadline) {
  ring_poller_.disable_signals();
  std::span<const epoll_event> events = collect_events();
  Duration longest_yield{};
  Time now;
  while (events.empty() && (now = read_boot_clock()) < deadline) {
    if (spin_policy_.get_mode() == PollingMode::kYielding) {
      sched_yield();  // The sender of the next event may be waiting for this core.
      longest_yield = std::max(longest_yield, read_boot_clock() - now);
    }
    events = collect_events();
  }
  if (longest_yield > Duration::zero()) {
    spin_policy_.record_yield(now + longest_yield, longest_yield);
  }
  return events;
}

std::span<const epoll_event> Epoll::sleep_for_events(Time deadline) {
  std::span<const epoll_event> events;
  do {
    timer_->request_expiry(deadline, wake_time_);
    events = collect_events(/*may_sleep=*/true);
    wake_time_ = read_boot_clock();
  } while (events.empty() && !timer_->is_set() && wake_time_ < deadline);
  return events;
}

std::span<const epoll_event> Epoll::collect_events(bool may_sleep) {
  const int event_count = epoll_wait(descriptor_.get(), events_.data(),
                                     static_cast<int>(events_.size()), may_sleep ? -1 : 0);
  if (event_count < 0) {
    // SIGCONT also interrupts the wait. A process that was paused must see its sockets before its
    // pollers see the elapsed time.
    RAMVOL_CHECK(errno == EINTR, "epoll_wait failed with errno={}", errno);
    return collect_events();
  }
  const auto is_timer = [](const epoll_event& event) {
    return get_key(event).source == EventSource::kTimer;
  };
  const std::size_t timer_count =
      std::ranges::remove_if(std::span(events_).first(event_count), is_timer).size();
  if (timer_count > 0) {
    timer_->record_expiry();
  }
  std::size_t total_count = event_count - timer_count;
  ring_poller_.visit_ready_rings([&](std::uint64_t key) {
    events_.resize(std::max(events_.size(), total_count + 1));
    events_[total_count++] = {.events = kRingInput, .data = {.u64 = key}};
  });
  return std::span(events_).first(total_count);
}

void Epoll::poll_rings(const std::shared_ptr<SharedRings>& rings, EventKey key) {
  ring_poller_.add_rings(rings, std::bit_cast<std::uint64_t>(key));
}

void Epoll::record_transfer(EventKey key, std::size_t byte_count) {
  if (byte_count >= kMinBulkBytes) {
    bulk_connection_mask_.fetch_or(std::uint64_t{1} << key.id % 64, std::memory_order_relaxed);
  }
}

EventKey Epoll::get_key(const epoll_event& event) {
  const std::uint64_t value = event.data.u64;
  return std::bit_cast<EventKey>(value);
}

}  // namespace ramvol::net
