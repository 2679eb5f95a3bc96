// The options of an anchor, from flags and from a TOML file. docs/deployment.md describes them.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/seed_addresses.h"

namespace ramvol {

inline constexpr std::size_t kHugePageBytes = 2 * kMiB;
inline constexpr std::size_t kMaxSeedCount = 64;

struct AnchorOptions {
  std::string name;
  std::string failure_domain;
  Address listen_address;
  Address advertised_address;  // Port 0 stands for the port that was bound.
  std::vector<Seed> seeds;
  std::vector<Address> seed_addresses;  // Of those.
  std::uint64_t segment_bytes = 0;      // A multiple of the huge page size.
  bool allows_overcommit = false;       // The segment may exceed the memory limit.
  std::optional<std::uint64_t> node_cache_bytes;
  std::filesystem::path secret_file;
  std::string tls_policy = "between-hosts";
  std::filesystem::path daemon_path;
  std::filesystem::path pid_file;  // May be empty.
};

// Flags take precedence over the file. Returns nothing after it has printed the help or version.
Result<std::optional<AnchorOptions>> parse_anchor_options(int argument_count,
                                                          const char* const* arguments);

Result<void> validate_segment_size(std::uint64_t segment_bytes);

// Returns the path of the program `name` in the directory of the running program.
std::filesystem::path get_sibling_program_path(std::string_view name);

}  // namespace ramvol
