#include "cli/mount_argument.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <set>

#include "base/error.h"
#include "base/units.h"

namespace ramvol {
namespace {

struct MountFlag {
  std::string_view name;
  bool MountArgument::* field;
};

// Every kind of mount also takes size= and ttl=.
struct MountSyntax {
  std::string_view option;
  std::string_view name_label;
  std::vector<MountFlag> flags;
};

Result<void> parse_mount_option(const MountSyntax& syntax, const std::string& text,
                                MountArgument& argument) {
  const std::pair<std::string, std::string> parts = absl::StrSplit(text, absl::MaxSplits('=', 1));
  if (parts.first == "size") {
    return parse_size(parts.second).map([&](std::uint64_t bytes) { argument.size_bytes = bytes; });
  }
  if (parts.first == "ttl") {
    return parse_duration(parts.second).map([&](Duration ttl) { argument.ttl = ttl; });
  }
  const auto flag = std::ranges::find(syntax.flags, text, &MountFlag::name);
  if (flag == syntax.flags.end()) {
    std::vector<std::string_view> names;
    std::ranges::transform(syntax.flags, std::back_inserter(names), &MountFlag::name);
    return make_error(ErrorCode::kInvalidArgument,
                      "{:?} is not one of {}, size=SIZE and ttl=DURATION", text,
                      fmt::join(names, ", "));
  }
  argument.*flag->field = true;
  return {};
}

Result<MountArgument> parse_mount_argument(const MountSyntax& syntax, const std::string& text) {
  const auto make_syntax_error = [&](std::string_view cause) {
    return make_error(ErrorCode::kInvalidArgument, "{0} {1:?} is not {2}:DIR or {2}:DIR:OPTIONS{3}",
                      syntax.option, text, syntax.name_label, cause);
  };
  const std::vector<std::string> parts = absl::StrSplit(text, ':');
  if (parts.size() < 2 || parts.size() > 3 || parts[1].empty()) {
    return make_syntax_error("");
  }
  MountArgument argument{.name = parts[0], .directory = parts[1]};
  if (parts.size() == 2) {
    return argument;
  }
  const std::vector<std::string> options = absl::StrSplit(parts[2], ',');
  std::set<std::string> option_names;
  for (const std::string& option : options) {
    if (const Result<void> result = parse_mount_option(syntax, option, argument); !result) {
      return make_syntax_error(": " + result.error().message);
    }
    if (const std::string name = option.substr(0, option.find('='));
        !option_names.insert(name).second) {
      return make_syntax_error(fmt::format(": it has {} twice", name));
    }
  }
  return argument;
}

}  // namespace

Result<MountArgument> parse_volume_argument(const std::string& text) {
  return parse_mount_argument(
      {"--volume",
       "NAME",
       {{"ro", &MountArgument::is_read_only}, {"lease", &MountArgument::has_read_lease}}},
      text);
}

Result<MountArgument> parse_cache_argument(const std::string& text) {
  return parse_mount_argument(
      {"--cache",
       "KEY",
       {{"no-save", &MountArgument::skips_publication}, {"required", &MountArgument::is_required}}},
      text);
}

Result<MountArgument> parse_output_argument(const std::string& text) {
  return parse_mount_argument({"--output",
                               "NAME",
                               {{"replace", &MountArgument::replaces_existing},
                                {"no-staging", &MountArgument::forbids_staging}}},
                              text);
}

}  // namespace ramvol
