// Passes the log lines of all simulated processes to a test, whatever the trace level.
#pragma once

#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include <functional>
#include <string_view>

namespace ramvol::sim {

// Receives each line of the level `info` or above while it exists. Create it after the Scheduler.
class LogListener {
 public:
  using Handler = std::function<void(std::string_view line)>;

  explicit LogListener(Handler handler) : sink_(std::make_shared<Sink>(std::move(handler))) {
    spdlog::default_logger()->sinks().push_back(sink_);
    spdlog::set_level(std::min(previous_level_, spdlog::level::info));
  }
  ~LogListener() {
    std::erase(spdlog::default_logger()->sinks(), sink_);
    spdlog::set_level(previous_level_);
  }
  LogListener(const LogListener&) = delete;
  LogListener& operator=(const LogListener&) = delete;

 private:
  class Sink : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
   public:
    explicit Sink(Handler handler) : handler_(std::move(handler)) {}

   private:
    void sink_it_(const spdlog::details::log_msg& message) override {
      handler_({message.payload.data(), message.payload.size()});
    }
    void flush_() override {}

    Handler handler_;
  };

  spdlog::sink_ptr sink_;
  spdlog::level::level_enum previous_level_ = spdlog::get_level();
};

}  // namespace ramvol::sim
