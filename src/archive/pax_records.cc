#include "archive/pax_records.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>

#include <charconv>

#include "base/error.h"

namespace ramvol {
namespace {

constexpr std::int64_t kNanosecondsPerSecond = 1'000'000'000;
constexpr std::string_view kGnuAttributePrefix = "SCHILY.xattr.";
constexpr std::string_view kBsdAttributePrefix = "LIBARCHIVE.xattr.";
constexpr std::string_view kMemberCountPrefix = "ramvol member_count=";
constexpr std::array kTimeRecords = {std::pair{"atime", &InodeAttributes::access_time},
                                     std::pair{"mtime", &InodeAttributes::modification_time},
                                     std::pair{"ctime", &InodeAttributes::change_time}};
constexpr std::array kOwnerRecords = {std::pair{"uid", &InodeAttributes::uid},
                                      std::pair{"gid", &InodeAttributes::gid}};

// Returns nothing unless all of `text` is the number.
template <typename T>
std::optional<T> parse_pax_number(std::string_view text) {
  T value = 0;
  const auto result = std::from_chars(text.begin(), text.end(), value);
  return result.ec == std::errc() && result.ptr == text.end() ? std::optional(value) : std::nullopt;
}

std::optional<Timestamp> parse_decimal_time(std::string_view text) {
  const std::size_t point = text.find('.');
  std::string fraction(point == std::string_view::npos ? "" : text.substr(point + 1));
  if (fraction.find_first_not_of("0123456789") != std::string::npos) {
    return std::nullopt;
  }
  fraction.resize(9, '0');
  const auto seconds = parse_pax_number<std::int64_t>(text.substr(0, point));
  const auto nanoseconds = parse_pax_number<std::uint32_t>(fraction);
  if (!seconds || !nanoseconds || (*seconds == INT64_MIN && *nanoseconds > 0)) {
    return std::nullopt;
  }
  return text.starts_with('-') && *nanoseconds > 0
             ? Timestamp{*seconds - 1, kNanosecondsPerSecond - *nanoseconds}
             : Timestamp{*seconds, *nanoseconds};
}

// Python's tarfile writes a time below 0.1 ms with an exponent.
std::optional<Timestamp> parse_pax_time(std::string_view text) {
  const std::optional<double> seconds =
      text.find("e-") != std::string_view::npos ? parse_pax_number<double>(text) : std::nullopt;
  return parse_decimal_time(seconds ? fmt::format("{:.9f}", *seconds) : text);
}

std::string format_pax_time(const Timestamp& time) {
  return time.seconds < 0 && time.nanoseconds > 0
             ? fmt::format("-{}.{:09}", -(time.seconds + 1),
                           kNanosecondsPerSecond - time.nanoseconds)
             : fmt::format("{}.{:09}", time.seconds, time.nanoseconds);
}

std::string decode_percent_escapes(std::string_view text) {
  std::string result;
  for (; !text.empty(); text.remove_prefix(1)) {
    std::uint8_t byte = 0;
    if (text.size() >= 3 && text[0] == '%' &&
        std::from_chars(&text[1], &text[1] + 2, byte, 16).ptr == &text[1] + 2) {
      result += static_cast<char>(byte);
      text.remove_prefix(2);
    } else {
      result += text[0];
    }
  }
  return result;
}

}  // namespace

// A record is "LENGTH KEY=VALUE\n".
std::optional<PaxRecords> parse_pax_records(std::string_view text) {
  PaxRecords records;
  while (!text.empty()) {
    const std::size_t space = text.find(' ');
    const std::size_t length = parse_pax_number<std::size_t>(text.substr(0, space)).value_or(0);
    const std::string_view record = text.substr(0, length);
    const std::size_t separator = record.find('=');
    if (length > text.size() || !record.ends_with('\n') || separator == std::string_view::npos) {
      return std::nullopt;
    }
    const std::size_t key_offset = record.find_first_not_of(" \t", space);
    records.emplace_back(record.substr(key_offset, separator - key_offset),
                         record.substr(separator + 1, length - separator - 2));
    text.remove_prefix(length);
  }
  return records;
}

std::optional<std::string_view> find_pax_value(const PaxRecords& records, std::string_view key) {
  const auto record = std::find_if(records.rbegin(), records.rend(),
                                   [key](const auto& element) { return element.first == key; });
  return record != records.rend() ? std::optional<std::string_view>(record->second) : std::nullopt;
}

// bsdtar writes each attribute under both prefixes, and only its own has an exact name.
Result<void> apply_pax_records(const PaxRecords& records, ImportedInode& inode) {
  ExtendedAttributes::Values bsd_attributes;
  for (const auto& [key, value] : records) {
    bool is_valid = true;
    if (key.starts_with(kGnuAttributePrefix)) {
      const std::string name = key.substr(kGnuAttributePrefix.size());
      inode.extended_attributes[absl::StrReplaceAll(name, {{"%25", "%"}, {"%3D", "="}})] = value;
    } else if (key.starts_with(kBsdAttributePrefix)) {
      const std::string name = decode_percent_escapes(key.substr(kBsdAttributePrefix.size()));
      is_valid = absl::Base64Unescape(value, &bsd_attributes[name]);
    }
    for (const auto& [time_key, field] : kTimeRecords) {
      if (key == time_key) {
        const std::optional<Timestamp> time = parse_pax_time(value);
        is_valid = time.has_value();
        inode.attributes.*field = time.value_or(Timestamp());
      }
    }
    for (const auto& [owner_key, field] : kOwnerRecords) {
      if (key == owner_key) {
        inode.attributes.*field = parse_pax_number<std::uint32_t>(value).value_or(UINT32_MAX);
        is_valid = inode.attributes.*field != UINT32_MAX;
      }
    }
    if (!is_valid) {
      return make_error(ErrorCode::kInvalidArgument, "its pax record {}={} is invalid",
                        quote_name(key), quote_name(value));
    }
  }
  if (!bsd_attributes.empty()) {
    inode.extended_attributes = std::move(bsd_attributes);
  }
  return {};
}

// The length counts its own digits.
std::string format_pax_record(std::string_view key, std::string_view value) {
  const std::string text = fmt::format(" {}={}\n", key, value);
  std::size_t length = text.size();
  while (length != text.size() + std::to_string(length).size()) {
    ++length;
  }
  return std::to_string(length) + text;
}

std::string format_inode_records(const Inode& inode) {
  std::string records;
  for (const auto& [key, field] : kTimeRecords) {
    records += format_pax_record(key, format_pax_time(inode.attributes.*field));
  }
  for (const auto& [name, value] : inode.extended_attributes.get_values()) {
    // Only GNU tar decodes these, so a '%' stays unless it would be decoded.
    const std::string escaped_name =
        absl::StrReplaceAll(name, {{"%25", "%2525"}, {"%3D", "%253D"}, {"=", "%3D"}});
    records += format_pax_record(std::string(kGnuAttributePrefix) + escaped_name, value);
  }
  return records;
}

std::string format_member_count_record(std::uint64_t member_count) {
  return format_pax_record("comment", fmt::format("{}{}", kMemberCountPrefix, member_count));
}

std::uint64_t read_member_count(const PaxRecords& records) {
  for (const auto& [key, value] : records) {
    if (key == "comment" && value.starts_with(kMemberCountPrefix)) {
      return parse_pax_number<std::uint64_t>(value.substr(kMemberCountPrefix.size())).value_or(0);
    }
  }
  return 0;
}

}  // namespace ramvol
