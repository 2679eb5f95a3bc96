#include "anchor/channel.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>

#include <cstring>

#include "base/bytes.h"
#include "base/error.h"

namespace ramvol {

ChannelMessage encode_start_message(const StartParameters& parameters) {
  const NodeInfo& node = parameters.node;
  return {kStartMessage,
          {{"name", node.name},
           {"failure_domain", node.failure_domain},
           {"address", format_address(node.address)},
           {"seed_addresses", fmt::format("{}", fmt::join(node.seed_addresses, ","))},
           {"incarnation_high", fmt::to_string(node.incarnation.high)},
           {"incarnation_low", fmt::to_string(node.incarnation.low)},
           {"anchor_pid", fmt::to_string(node.anchor_pid)},
           {"generation", fmt::to_string(node.generation)},
           {"daemon_pid", fmt::to_string(node.daemon_pid)},
           {"daemon_path", node.daemon_path},
           {"upgrade_id", fmt::to_string(node.last_upgrade.upgrade_id)},
           {"upgrade_failure", node.last_upgrade.failure},
           {"secret", absl::BytesToHexString(std::string(to_string_view(parameters.secret)))},
           {"tls_policy", parameters.tls_policy},
           {"allows_threads", parameters.allows_threads ? "1" : "0"},
           {"node_cache_bytes",
            parameters.node_cache_bytes ? std::to_string(*parameters.node_cache_bytes) : ""}}};
}

Result<StartParameters> decode_start_message(const ChannelMessage& message) {
  StartParameters parameters{
      .node = {.name = message.get_text("name"),
               .failure_domain = message.get_text("failure_domain"),
               .incarnation = {message.get_number("incarnation_high"),
                               message.get_number("incarnation_low")},
               .anchor_pid = static_cast<std::uint32_t>(message.get_number("anchor_pid")),
               .generation = message.get_number("generation"),
               .daemon_pid = static_cast<std::uint32_t>(message.get_number("daemon_pid")),
               .daemon_path = message.get_text("daemon_path"),
               .last_upgrade = {message.get_number("upgrade_id"),
                                message.get_text("upgrade_failure")}},
      .tls_policy = message.get_text("tls_policy"),
      .allows_threads = message.get_number("allows_threads") != 0};
  if (!message.get_text("node_cache_bytes").empty()) {
    parameters.node_cache_bytes = message.get_number("node_cache_bytes");
  }

  const std::string secret = absl::HexStringToBytes(message.get_text("secret"));
  if (secret.size() != parameters.secret.size()) {
    return make_error(ErrorCode::kInvalidArgument, "the anchor sent secret_bytes={}; expected {}",
                      secret.size(), parameters.secret.size());
  }
  std::memcpy(parameters.secret.data(), secret.data(), secret.size());

  const Result<Address> address = resolve_address(message.get_text("address"));
  RAMVOL_RETURN_IF_ERROR(address);
  parameters.node.address = *address;
  const std::vector<std::string> seeds =
      absl::StrSplit(message.get_text("seed_addresses"), ',', absl::SkipEmpty());
  for (const std::string& seed : seeds) {
    const Result<Address> seed_address = resolve_address(seed);
    RAMVOL_RETURN_IF_ERROR(seed_address);
    parameters.node.seed_addresses.push_back(*seed_address);
  }
  return parameters;
}

}  // namespace ramvol
