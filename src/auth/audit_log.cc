#include "auth/audit_log.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include <utility>

#include "auth/authorization.h"
#include "base/error.h"

namespace ramvol {
namespace {

// No text from a client can end its field or its line, or make the line long.
std::string quote_text(const std::string& text) {
  constexpr std::size_t kMaxTextLength = 256;
  return fmt::format("\"{}{}\"", absl::CHexEscape(text.substr(0, kMaxTextLength)),
                     text.size() > kMaxTextLength ? "..." : "");
}

std::string format_credential(const Claims& claims) {
  return claims.role == Role::kNone ? "none" : format_claims(claims);
}

}  // namespace

void AuditLog::record_event(const Claims& claims, const AuditEvent& event) {
  if (counters_.empty()) {
    timers_.reschedule(interval_timer_, 1s, [this] { finish_interval(); });
  }
  Counter& counter = counters_[{event.tenant_id, event.action, event.error.has_value()}];
  if (counter.logged_count == (event.error ? kMaxFailuresPerSecond : kMaxSuccessesPerSecond)) {
    ++counter.suppressed_count;
    counter.last_suppressed_credential = format_credential(claims);
    return;
  }
  ++counter.logged_count;
  std::string line =
      fmt::format("audit: action={} result={} credential={} tenant_id={}", event.action,
                  event.error ? get_error_name(event.error->code) : "ok", format_credential(claims),
                  event.tenant_id);
  if (!event.tenant_name.empty()) {
    line += " tenant=" + quote_text(event.tenant_name);
  }
  if (!event.name.empty()) {
    line += " name=" + quote_text(event.name);
  }
  if (event.volume_id) {
    line += fmt::format(" volume_id={}", *event.volume_id);
  }
  if (event.error) {
    line += " cause=" + quote_text(event.error->message);
  }
  spdlog::info("{}", line);
}

void AuditLog::finish_interval() {
  for (const auto& [key, counter] : std::exchange(counters_, {})) {
    if (const auto& [tenant_id, action, is_failure] = key; counter.suppressed_count != 0) {
      spdlog::warn("audit: action={} result={} last_credential={} tenant_id={} suppressed_count={}",
                   action, is_failure ? "failed" : "ok", counter.last_suppressed_credential,
                   tenant_id, counter.suppressed_count);
    }
  }
}

}  // namespace ramvol
