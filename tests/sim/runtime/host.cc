#include "sim/runtime/host.h"

#include <utility>

#include "sim/runtime/network.h"
#include "sim/runtime/process.h"

namespace ramvol::sim {

Time HostClock::read_time() {
  previous_time_ = std::max(previous_time_ + 50ns, compute_time());
  return previous_time_;
}

SimulatedTime HostClock::predict_time(Time time) const {
  const Duration remaining = std::clamp(time, base_time_, base_time_ + 24h) - base_time_;
  return base_simulated_time_ + std::chrono::ceil<Duration>(remaining / rate_) + 1ns;
}

void HostClock::set_rate(double rate) {
  base_time_ = compute_time();
  base_simulated_time_ = scheduler_.get_time();
  rate_ = rate;
}

void HostClock::reset_time(Time time) {
  base_time_ = previous_time_ = time;
  base_simulated_time_ = scheduler_.get_time();
}

Time HostClock::compute_time() const {
  const Duration elapsed = scheduler_.get_time() - base_simulated_time_;
  return base_time_ + std::chrono::duration_cast<Duration>(elapsed * rate_);
}

Host::Host(Network& network, std::string name)
    : network_(network),
      name_(std::move(name)),
      address_(network.register_host(*this)),
      random_(network.create_random()),
      clock_(network.get_scheduler()) {
  power_on();
}

Host::~Host() = default;

Scheduler& Host::get_scheduler() const { return network_.get_scheduler(); }

void Host::pause_host(ClockMode clock_mode) {
  get_scheduler().trace_event(name_, "pause: is_clock_frozen={}", clock_mode == ClockMode::kFrozen);
  pause_end_time_ = SimulatedTime::max();
  if (clock_mode == ClockMode::kFrozen && clock_.get_rate() != 0) {
    rate_before_freeze_ = clock_.get_rate();
    clock_.set_rate(0);
    freeze_end_time_ = SimulatedTime::max();
  }
}

void Host::resume_host() {
  if (!is_paused()) {
    return;
  }
  pause_end_time_ = get_scheduler().get_time();
  get_scheduler().trace_event(name_, "resume");
  if (clock_.get_rate() == 0) {
    clock_.set_rate(rate_before_freeze_);
    freeze_end_time_ = get_scheduler().get_time();
  }
  if (process_ != nullptr) {
    process_->request_poll();
  }
}

void Host::stop_listening() {
  is_listening_ = false;
  for (const std::shared_ptr<Socket>& socket : std::exchange(backlog_, {})) {
    network_.close_socket(socket);
  }
}

void Host::power_off() { is_powered_ = false; }

void Host::power_on() {
  if (!std::exchange(is_powered_, true)) {
    ++boot_count_;
    clock_.reset_time(Time(random_.draw_duration(1s, 1000h)));
  }
}

}  // namespace ramvol::sim
