#include "net/transport_options.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "base/error.h"

namespace ramvol {
namespace {

constexpr std::array<std::string_view, 3> kTlsPolicyNames = {"between-hosts", "always", "never"};

}  // namespace

Result<TlsPolicy> parse_tls_policy(std::string_view text) {
  const auto* name = std::ranges::find(kTlsPolicyNames, absl::AsciiStrToLower(std::string(text)));
  if (name == kTlsPolicyNames.end()) {
    return make_error(ErrorCode::kInvalidArgument, "tls=\"{}\" is not one of {}", text,
                      fmt::join(kTlsPolicyNames, ", "));
  }
  return static_cast<TlsPolicy>(name - kTlsPolicyNames.begin());
}

std::string_view get_tls_policy_name(TlsPolicy policy) {
  return kTlsPolicyNames.at(get_value(policy));
}

}  // namespace ramvol
