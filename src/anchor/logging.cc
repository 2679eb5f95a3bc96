#include "anchor/logging.h"

#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include <mutex>

#include "base/error.h"
#include "base/log_output.h"

namespace ramvol {
namespace {

// Drops the lines that stderr does not take at once, and reports their number before the next.
class NonblockingSink final : public spdlog::sinks::base_sink<std::mutex> {
  void sink_it_(const spdlog::details::log_msg& message) override {
    if (dropped_count_ > 0) {
      const std::string notice =
          fmt::format("the reader of the log stalled; dropped_line_count={}", dropped_count_);
      if (write_line({message.logger_name, spdlog::level::warn, notice})) {
        dropped_count_ = 0;
      }
    }
    dropped_count_ += write_line(message) ? 0 : 1;
  }

  void flush_() override {}

  bool write_line(const spdlog::details::log_msg& message) {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    const std::string text = redact_tokens(fmt::to_string(line));
    return write_stderr_nonblocking(text) == text.size();
  }

  std::uint64_t dropped_count_ = 0;
};

}  // namespace

void configure_logging(std::string_view process_role) {
  spdlog::set_default_logger(spdlog::create<NonblockingSink>(std::string(process_role)));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %n[%P] %l: %v", spdlog::pattern_time_type::utc);
}

int log_fatal_error(const Error& error) {
  write_stderr_nonblocking(format_error(error) + "\n");
  return get_exit_code(error.code);
}

}  // namespace ramvol
