#include "sim/runtime/scheduler.h"

#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstdio>

#include "sim/runtime/random.h"

namespace ramvol::sim {

class Scheduler::LogSink : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit LogSink(const Scheduler& scheduler) : scheduler_(scheduler) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    scheduler_.trace_event(scheduler_.running_host_, "log: {}", message.payload);
  }
  void flush_() override {}

  const Scheduler& scheduler_;
};

Scheduler::Scheduler(TraceLevel trace_level) : trace_level_(trace_level) {
  spdlog::default_logger()->sinks() = {std::make_shared<LogSink>(*this)};
  spdlog::set_level(is_tracing(TraceLevel::kEvents) ? spdlog::level::trace : spdlog::level::off);
}

Scheduler::~Scheduler() { spdlog::default_logger()->sinks().clear(); }

void Scheduler::schedule_at(SimulatedTime time, std::function<void()> action) {
  events_.push_back({std::max(time, now_), next_sequence_++, std::move(action)});
  std::ranges::push_heap(events_, kIsLater);
}

bool Scheduler::run_until(const std::function<bool()>& condition, Duration timeout) {
  const SimulatedTime deadline = now_ + timeout;
  while (!condition()) {
    if (events_.empty() || events_.front().time > deadline) {
      now_ = deadline;
      return false;
    }
    std::ranges::pop_heap(events_, kIsLater);
    const Event event = std::move(events_.back());
    events_.pop_back();
    now_ = event.time;
    event.action();
  }
  return true;
}

void Scheduler::update_fingerprint(std::uint64_t value) {
  fingerprint_ = Random(fingerprint_ + now_.count()).generate() ^ value;
}

void Scheduler::print_trace_line(std::string_view source, std::string_view text) const {
  fmt::print("{:11.6f} {:<10} {}\n", to_seconds(now_), source, text);
  std::fflush(stdout);  // A failed RAMVOL_CHECK aborts without flushing.
}

}  // namespace ramvol::sim
