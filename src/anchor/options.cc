#include "anchor/options.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <climits>

#include "anchor/host_checks.h"
#include "base/bytes.h"
#include "base/config_file.h"
#include "base/error.h"
#include "base/names.h"
#include "base/segment_limits.h"
#include "base/units.h"

namespace ramvol {
namespace {

constexpr const char* kDefaultListenAddress = "127.0.0.1:7400";

struct Setting {
  ConfigKey key;
  const char* flag;
  const char* value_name;
  const char* description;
};

Result<std::string> parse_label(const std::string& text) {
  return validate_name("name", text, kMaxNodeNameLength).map([&] { return text; });
}

Result<std::uint64_t> parse_segment_size(const std::string& text) {
  const Result<std::uint64_t> size = parse_size(text);
  RAMVOL_RETURN_IF_ERROR(size.and_then(validate_segment_size));
  return *size;
}

Result<bool> parse_boolean(const std::string& text) { return text == "true"; }

Result<std::string> parse_tls_name(const std::string& text) {
  std::string name = absl::AsciiStrToLower(text);
  if (name != "between-hosts" && name != "always" && name != "never") {
    return make_error(ErrorCode::kInvalidArgument, "\"{}\" is not between-hosts, always or never",
                      absl::CHexEscape(text));
  }
  return name;
}

Result<std::filesystem::path> parse_path(const std::string& text) {
  std::error_code error;
  std::filesystem::path path = std::filesystem::absolute(text, error);
  if (error) {
    return make_error(ErrorCode::kInvalidArgument, "path=\"{}\": {}", text, error.message());
  }
  return path;
}

template <typename Target, typename Parse>
auto make_setter(Target& target, Parse parse) {
  return [&target, parse](const std::string& text) {
    return parse(text).map([&](const auto& value) { target = value; });
  };
}

std::vector<Setting> create_settings(AnchorOptions& options) {
  const auto add_seed = [&options](const std::string& text) {
    return resolve_seed(text).map([&](const Seed& seed) { options.seeds.push_back(seed); });
  };
  return {
      {{"secret_file", make_setter(options.secret_file, parse_path), false, true},
       "--secret-file",
       "FILE",
       "The cluster secret: 64 hexadecimal digits (required)"},
      {{"name", make_setter(options.name, parse_label)},
       "--name",
       "NAME",
       "Unique in the cluster (default: the host name)"},
      {{"failure_domain", make_setter(options.failure_domain, parse_label)},
       "--failure-domain",
       "NAME",
       "Such as the rack (default: the host name)"},
      {{"listen", make_setter(options.listen_address, resolve_address)},
       "--listen",
       "HOST:PORT",
       "Port 0 selects a free port (default: 127.0.0.1:7400)"},
      {{"advertise", make_setter(options.advertised_address, resolve_address)},
       "--advertise",
       "HOST:PORT",
       "Where others reach this node (default: the listen address)"},
      {{"seeds", add_seed, true},
       "--seed",
       "HOST:PORT",
       "A member of the cluster to join; may be repeated"},
      {{"segment_size", make_setter(options.segment_bytes, parse_segment_size)},
       "--segment-size",
       "SIZE",
       "Memory for replicas (default: half of the memory limit)"},
      {{"node_cache_size", make_setter(options.node_cache_bytes, parse_size)},
       "--node-cache-size",
       "SIZE",
       "Reclaimable memory for sealed data (default: an eighth of the segment)"},
      {{.name = "allow_overcommit",
        .set_value = make_setter(options.allows_overcommit, parse_boolean),
        .is_boolean = true},
       "--allow-overcommit",
       "",
       "Accept segments above the RAM or the cgroup's memory limit"},
      {{"tls", make_setter(options.tls_policy, parse_tls_name)},
       "--tls",
       "POLICY",
       "between-hosts (default), always or never"},
      {{"daemon", make_setter(options.daemon_path, parse_path), false, true},
       "--daemon",
       "FILE",
       "The daemon binary (default: ramvold beside this program)"},
      {{"pid_file", make_setter(options.pid_file, parse_path), false, true},
       "--pid-file",
       "FILE",
       "Holds the pid, and is locked while the anchor runs"},
  };
}

Result<void> apply_config_file(const std::string& path, const std::vector<Setting>& settings) {
  std::vector<ConfigKey> keys;
  std::ranges::transform(settings, std::back_inserter(keys), &Setting::key);
  return load_config_file(path, keys);
}

Result<void> apply_flags(const CLI::App& program, const std::vector<Setting>& settings) {
  for (const Setting& setting : settings) {
    for (const std::string& text : program[setting.flag]->results()) {
      if (const Result<void> result = setting.key.set_value(text); !result) {
        return make_error(result.error().code, "{}: {}", setting.flag, result.error().message);
      }
    }
  }
  return {};
}

AnchorOptions get_default_options() {
  std::array<char, HOST_NAME_MAX + 1> host_name{};
  gethostname(host_name.data(), HOST_NAME_MAX);
  return {.name = host_name.data(),
          .failure_domain = host_name.data(),
          .listen_address = resolve_address(kDefaultListenAddress).value(),
          .segment_bytes = std::clamp<std::uint64_t>(read_host_settings().memory_limit_bytes / 2,
                                                     kMinSegmentBytes, kMaxSegmentBytes),
          .daemon_path = get_sibling_program_path("ramvold")};
}

bool is_wildcard_address(const Address& address) {
  return address.ip == Address{}.ip || address.ip == resolve_address("0.0.0.0:0").value().ip;
}

// Fills in the defaults that depend on other options, and checks the options against each other.
Result<AnchorOptions> complete_options(AnchorOptions options) {
  for (const std::string& label : {options.name, options.failure_domain}) {
    RAMVOL_RETURN_IF_ERROR(validate_name("host name (the default of --name and --failure-domain)",
                                         label, kMaxNodeNameLength));
  }
  if (options.advertised_address == Address{}) {
    options.advertised_address = options.listen_address;
  }
  options.segment_bytes -= options.segment_bytes % kHugePageBytes;
  if (options.secret_file.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--secret-file is required, or the key secret_file in the --config file; "
                      "`ramvol cluster configure` creates the secret of a new cluster");
  }
  if (is_wildcard_address(options.advertised_address)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "other nodes cannot connect to address={}; pass this host's address as "
                      "--advertise HOST:PORT",
                      options.advertised_address);
  }
  if (options.seeds.size() > kMaxSeedCount) {
    return make_error(ErrorCode::kInvalidArgument, "seed_count={} exceeds max_seed_count={}",
                      options.seeds.size(), kMaxSeedCount);
  }
  const Result<std::vector<Address>> addresses = list_seed_addresses(options.seeds);
  if (!addresses) {
    return make_error(addresses.error().code, "--seed: {}", addresses.error().message);
  }
  options.seed_addresses = *addresses;
  options.seed_addresses.resize(std::min(addresses->size(), kMaxSeedCount));
  return options;
}

}  // namespace

Result<std::optional<AnchorOptions>> parse_anchor_options(int argument_count,
                                                          const char* const* arguments) {
  AnchorOptions options = get_default_options();
  const std::vector<Setting> settings = create_settings(options);
  CLI::App program(
      "Holds the memory of one ramvol node, and supervises its daemon.\n"
      "Ending this process discards that memory.",
      "ramvol-anchor");
  program.get_formatter()->column_width(32);
  program.set_version_flag("--version", "ramvol-anchor " RAMVOL_VERSION);
  std::optional<std::string> config_path;
  program.add_option("--config", config_path, "A TOML file with any of the options below")
      ->type_name("FILE");
  for (const Setting& setting : settings) {
    CLI::Option* option = setting.key.is_boolean
                              ? program.add_flag(setting.flag)->disable_flag_override()
                              : program.add_option(setting.flag);
    option->description(setting.description)
        ->type_name(setting.value_name)
        ->multi_option_policy(setting.key.is_list ? CLI::MultiOptionPolicy::TakeAll
                                                  : CLI::MultiOptionPolicy::Throw);
  }
  try {
    program.parse(argument_count, arguments);
  } catch (const CLI::Success& request) {
    program.exit(request);
    return std::nullopt;
  } catch (const CLI::ParseError& error) {
    return make_error(ErrorCode::kInvalidArgument, "{}; see `ramvol-anchor --help`", error.what());
  }
  if (config_path) {
    RAMVOL_RETURN_IF_ERROR(apply_config_file(*config_path, settings));
  }
  RAMVOL_RETURN_IF_ERROR(apply_flags(program, settings));
  return complete_options(options);
}

Result<void> validate_segment_size(std::uint64_t segment_bytes) {
  if (segment_bytes < kMinSegmentBytes || segment_bytes > kMaxSegmentBytes) {
    return make_error(ErrorCode::kInvalidArgument, "segment_size={} is not between {} and {}",
                      format_size(segment_bytes), format_size(kMinSegmentBytes),
                      format_size(kMaxSegmentBytes));
  }
  return {};
}

std::filesystem::path get_sibling_program_path(std::string_view name) {
  return std::filesystem::read_symlink("/proc/self/exe").replace_filename(name);
}

}  // namespace ramvol
