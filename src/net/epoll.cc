#include "net/epoll.h"

#include <sched.h>

#include <bit>
#include <cerrno>

#include "base/check.h"
#include "base/error.h"
#include "net/boot_clock.h"

namespace ramvol::net {
namespace {

constexpr int kMaxSpinBackoffCount = 63;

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

std::span<const epoll_event> Epoll::wait_for_events(Duration timeout) {
  if (max_spin_ == Duration::zero() || timeout <= max_spin_) {
    return sleep_for_events(timeout);
  }
  const Time start_time = read_boot_clock();
  std::span<const epoll_event> events;
  if (was_last_wait_short_ && --remaining_backoff_count_ < 0) {
    events = spin_for_events(start_time + max_spin_);
    // An event that was seen late means that another thread had the core.
    const bool is_success = !events.empty() && read_boot_clock() - start_time < 2 * max_spin_;
    spin_backoff_count_ = is_success ? spin_backoff_count_ / 2
                                     : std::min(2 * spin_backoff_count_ + 1, kMaxSpinBackoffCount);
    remaining_backoff_count_ = is_success ? 0 : spin_backoff_count_;
    timeout -= timeout == Duration::max() ? Duration::zero() : max_spin_;
  }
  if (events.empty()) {
    events = sleep_for_events(timeout);
  }
  // A wait that slept also contains wake-ups, which spinning on all sides would remove.
  was_last_wait_short_ = read_boot_clock() - start_time < 4 * max_spin_;
  return events;
}

std::span<const epoll_event> Epoll::spin_for_events(Time deadline) {
  std::span<const epoll_event> events = sleep_for_events(Duration::zero());
  while (events.empty() && read_boot_clock() < deadline) {
    sched_yield();  // The sender of the next event may be waiting for this core.
    events = sleep_for_events(Duration::zero());
  }
  return events;
}

std::span<const epoll_event> Epoll::sleep_for_events(Duration timeout) {
  const timespec timeout_spec = to_timespec(timeout);
  const int event_count =
      epoll_pwait2(descriptor_.get(), events_.data(), static_cast<int>(events_.size()),
                   timeout == Duration::max() ? nullptr : &timeout_spec, nullptr);
  if (event_count < 0) {
    // SIGCONT also interrupts the wait. A process that was paused must see its sockets before its
    // pollers see the elapsed time.
    RAMVOL_CHECK(errno == EINTR, "epoll_pwait2 failed with errno={}; it needs Linux 5.11", errno);
    return sleep_for_events(Duration::zero());
  }
  return std::span(events_).first(static_cast<std::size_t>(event_count));
}

EventKey Epoll::get_key(const epoll_event& event) {
  const std::uint64_t value = event.data.u64;
  return std::bit_cast<EventKey>(value);
}

}  // namespace ramvol::net
