#include "base/config_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <toml++/toml.h>

#include <algorithm>
#include <set>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "base/small_file.h"

namespace ramvol {
namespace {

tl::unexpected<Error> make_line_error(const std::filesystem::path& path,
                                      const toml::source_region& source, std::string_view message,
                                      ErrorCode code = ErrorCode::kInvalidArgument) {
  return make_error(code, "{}:{}: {}", path.string(), source.begin.line, message);
}

std::string normalize_key_name(std::string_view text) {
  std::string name = absl::AsciiStrToLower(std::string(text));
  std::ranges::replace(name, '-', '_');
  return name;
}

std::string join_key_names(std::span<const ConfigKey> keys) {
  std::vector<std::string_view> names;
  std::ranges::transform(keys, std::back_inserter(names), &ConfigKey::name);
  return fmt::format("{}", fmt::join(names, ", "));
}

Result<void> apply_scalar(const std::filesystem::path& path, const ConfigKey& key,
                          const toml::node& node) {
  if (key.is_boolean) {
    return node.is_boolean()
               ? key.set_value(fmt::to_string(node.as_boolean()->get()))
               : make_line_error(path, node.source(),
                                 fmt::format("key={} must be true or false", key.name));
  }
  if (!node.is_string() && !node.is_integer()) {
    return make_line_error(path, node.source(),
                           fmt::format("key={} must be a string in quotes", key.name));
  }
  std::string value =
      node.is_string() ? node.as_string()->get() : fmt::to_string(node.as_integer()->get());
  if (value.find('\0') != std::string::npos) {
    return make_line_error(path, node.source(), fmt::format("key={} holds a zero byte", key.name));
  }
  if (key.is_path) {
    if (value.empty()) {
      return make_line_error(path, node.source(), fmt::format("key={} is an empty path", key.name));
    }
    value = path.parent_path() / value;
  }
  if (const Result<void> result = key.set_value(value); !result) {
    return make_line_error(path, node.source(),
                           fmt::format("key={}: {}", key.name, result.error().message),
                           result.error().code);
  }
  return {};
}

Result<void> apply_value(const std::filesystem::path& path, const ConfigKey& key,
                         const toml::node& node) {
  if (!key.is_list || !node.is_array()) {
    return apply_scalar(path, key, node);
  }
  for (const toml::node& element : *node.as_array()) {
    RAMVOL_RETURN_IF_ERROR(apply_scalar(path, key, element));
  }
  return {};
}

}  // namespace

Result<void> load_config_file(const std::filesystem::path& path, std::span<const ConfigKey> keys) {
  const Result<std::string> text = read_small_file(path, "config", 1 * kMiB);
  RAMVOL_RETURN_IF_ERROR(text);
  toml::table table;
  try {
    table = toml::parse(*text);
  } catch (const toml::parse_error& error) {
    return make_line_error(path, error.source(), error.description());
  }

  std::set<std::string> seen_names;
  for (const auto& [written_name, node] : table) {
    const std::string name = normalize_key_name(written_name.str());
    const auto key = std::ranges::find(keys, name, &ConfigKey::name);
    if (key == keys.end()) {
      return make_line_error(
          path, written_name.source(),
          fmt::format("unknown key=\"{}\"; the keys are {}",
                      absl::CHexEscape(std::string(written_name.str())), join_key_names(keys)));
    }
    if (!seen_names.insert(name).second) {
      return make_line_error(path, written_name.source(), fmt::format("key={} is repeated", name));
    }
    RAMVOL_RETURN_IF_ERROR(apply_value(path, *key, node));
  }
  return {};
}

}  // namespace ramvol
