#include "api/client_config.h"

#include <toml++/toml.h>

#include <cstdlib>
#include <sstream>

#include "api/token.h"
#include "base/config_file.h"
#include "base/error.h"
#include "base/small_file.h"
#include "base/units.h"

namespace ramvol {
namespace {

constexpr std::uint64_t kMaxReadCacheBytes = 64 * kGiB;

Result<void> validate_config(const std::filesystem::path& path, const ClientConfig& config) {
  if (config.secret_file.empty() == config.token.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{}: set exactly one of the keys secret_file and token", path.string());
  }
  if (config.seeds.empty() && config.token.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{}: key=seeds must list at least one node, as in seeds = [\"HOST:PORT\"]",
                      path.string());
  }
  return {};
}

Result<void> add_seed(ClientConfig& config, const std::string& text) {
  return resolve_seed(text).map([&](const Seed& seed) { config.named_seeds.push_back(seed); });
}

Result<void> set_read_cache_size(ClientConfig& config, const std::string& text) {
  const Result<std::uint64_t> size_bytes = parse_size(text);
  RAMVOL_RETURN_IF_ERROR(size_bytes);
  if (*size_bytes > kMaxReadCacheBytes) {
    return make_error(ErrorCode::kInvalidArgument, "size={} exceeds the limit of {}", text,
                      format_size(kMaxReadCacheBytes));
  }
  config.read_cache_bytes = *size_bytes;
  return {};
}

template <typename Field>
auto make_setter(Field& field) {
  return [&field](const std::string& value) {
    field = value;
    return Result<void>();
  };
}

Result<ClientConfig> parse_config_file(const std::filesystem::path& path) {
  ClientConfig config;
  const std::array<ConfigKey, 6> keys = {{
      {.name = "seeds",
       .set_value = [&](const std::string& value) { return add_seed(config, value); },
       .is_list = true},
      {.name = "secret_file", .set_value = make_setter(config.secret_file), .is_path = true},
      {.name = "token",
       .set_value =
           [&](const std::string& value) {
             return decode_token(value).map([&](const Token&) { config.token = value; });
           }},
      {.name = "local_node", .set_value = make_setter(config.local_node)},
      {.name = "tls",
       .set_value =
           [&](const std::string& value) {
             return parse_tls_policy(value).map([&](TlsPolicy tls) { config.tls_policy = tls; });
           }},
      {.name = "read_cache_size",
       .set_value = [&](const std::string& value) { return set_read_cache_size(config, value); }},
  }};
  RAMVOL_RETURN_IF_ERROR(load_config_file(path, keys));
  if (const auto addresses = list_seed_addresses(config.named_seeds)) {
    config.seeds = *addresses;
  } else if (config.token.empty()) {
    return make_error(addresses.error().code, "{}: key=seeds: {}", path.string(),
                      addresses.error().message);
  }
  RAMVOL_RETURN_IF_ERROR(validate_config(path, config));
  // The file is read again after a rotation, when the working directory may be another.
  if (std::error_code error; !config.secret_file.empty()) {
    config.secret_file = std::filesystem::absolute(config.secret_file, error);
  }
  if (const char* tenant_name = std::getenv(kTenantVariable)) {
    config.tenant_name = tenant_name;
  }
  return config;
}

}  // namespace

Result<ClientConfig> load_client_config(const std::filesystem::path& path) {
  RAMVOL_RETURN_IF_ERROR(check_hmac_support());
  if (!path.empty()) {
    return parse_config_file(path);
  }
  const char* variable = std::getenv(kConfigVariable);
  if (variable == nullptr || *variable == '\0') {
    return make_error(ErrorCode::kInvalidArgument,
                      "no client configuration: pass --config FILE or set {}; `ramvol cluster up "
                      "--dir DIR` writes one to DIR/client.toml",
                      kConfigVariable);
  }
  return parse_config_file(variable);
}

Result<void> write_client_config(const std::filesystem::path& path, const ClientConfig& config) {
  RAMVOL_RETURN_IF_ERROR(validate_config(path, config));
  toml::table table;
  if (!config.seeds.empty()) {
    toml::array seeds;
    // Each entry must be one node, so a name with several addresses stays a name.
    for (const Seed& seed : config.named_seeds) {
      seeds.push_back(seed.addresses.size() == 1 ? format_address(seed.addresses[0]) : seed.text);
    }
    for (std::size_t index = 0; config.named_seeds.empty() && index < config.seeds.size();
         ++index) {
      seeds.push_back(format_address(config.seeds[index]));
    }
    table.insert("seeds", std::move(seeds));
  }
  const auto insert_unless_empty = [&](std::string_view key, std::string_view value) {
    if (!value.empty()) {
      table.insert(key, value);
    }
  };
  insert_unless_empty("secret_file", config.secret_file.native());
  insert_unless_empty("token", config.token);
  insert_unless_empty("local_node", config.local_node);
  if (config.tls_policy != TlsPolicy::kBetweenHosts) {
    table.insert("tls", get_tls_policy_name(config.tls_policy));
  }
  if (config.read_cache_bytes != kDefaultReadCacheBytes) {
    table.insert("read_cache_size", static_cast<std::int64_t>(config.read_cache_bytes));
  }
  std::ostringstream text;
  text << toml::toml_formatter(
              table, toml::format_flags::allow_unicode_strings | toml::format_flags::indentation)
       << '\n';
  return write_small_file(path, text.str(), config.token.empty() ? 0644 : 0600,
                          ExistingFile::kReplace);
}

}  // namespace ramvol
