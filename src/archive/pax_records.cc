#include "archive/pax_records.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>

#include <charconv>

#include "base/error.h"

namespace ramvol {
namespace {

constexpr std::size_t kSizeFieldOffset = 124;
constexpr std::size_t kSizeFieldBytes = 12;
constexpr std::size_t kChecksumFieldOffset = 148;
constexpr std::size_t kTypeFieldOffset = 156;
constexpr std::int64_t kNanosecondsPerSecond = 1'000'000'000;
constexpr std::string_view kGnuAttributePrefix = "SCHILY.xattr.";
constexpr std::string_view kBsdAttributePrefix = "LIBARCHIVE.xattr.";
constexpr std::string_view kMemberCountPrefix = "ramvol member_count=";
constexpr std::array kTimeRecords = {std::pair{"atime", &InodeAttributes::access_time},
                                     std::pair{"mtime", &InodeAttributes::modification_time},
                                     std::pair{"ctime", &InodeAttributes::change_time}};

using PaxRecords = std::vector<std::pair<std::string_view, std::string_view>>;

// Parses the digits at the start of `text`, after any spaces.
template <typename T>
std::optional<T> parse_leading_number(std::string_view text, int base = 10) {
  text.remove_prefix(std::min(text.size(), text.find_first_not_of(' ')));
  T value = 0;
  const auto result = std::from_chars(text.data(), text.data() + text.size(), value, base);
  return result.ec == std::errc() ? std::optional(value) : std::nullopt;
}

// A record is "LENGTH KEY=VALUE\n".
std::optional<PaxRecords> parse_pax_records(std::string_view text) {
  PaxRecords records;
  while (!text.empty()) {
    const std::size_t length = parse_leading_number<std::size_t>(text).value_or(0);
    const std::string_view record = text.substr(0, length);
    const std::size_t space = record.find(' ');
    const std::size_t separator = record.find('=');
    if (length > text.size() || !record.ends_with('\n') || separator == std::string_view::npos ||
        space > separator) {
      return std::nullopt;
    }
    records.emplace_back(record.substr(space + 1, separator - space - 1),
                         record.substr(separator + 1, length - separator - 2));
    text.remove_prefix(length);
  }
  return records;
}

// A global header, a long name or a label can precede the member's own extended header.
std::optional<PaxRecords> find_pax_records(std::string_view headers) {
  while (headers.size() >= kTarBlockBytes) {
    const char type = headers[kTypeFieldOffset];
    if (std::string_view("xXgLKAV").find(type) == std::string_view::npos) {
      break;
    }
    const auto size =
        parse_leading_number<std::size_t>(headers.substr(kSizeFieldOffset, kSizeFieldBytes), 8);
    headers.remove_prefix(kTarBlockBytes);
    if (type == 'x' || type == 'X') {
      return size ? parse_pax_records(headers.substr(0, *size)) : std::nullopt;
    }
    const std::size_t block_count = divide_rounding_up(size.value_or(0), kTarBlockBytes);
    headers.remove_prefix(std::min(headers.size(), block_count * kTarBlockBytes));
  }
  return PaxRecords();
}

// `text` is a negative time without its sign.
std::optional<Timestamp> parse_negative_time(std::string_view text) {
  const std::size_t point = text.find('.');
  std::string fraction(point == std::string_view::npos ? "" : text.substr(point + 1, 9));
  fraction.resize(9, '0');
  const auto seconds = parse_leading_number<std::int64_t>(text);
  const auto nanoseconds = parse_leading_number<std::uint32_t>(fraction);
  if (!seconds || *seconds < 0 || !nanoseconds) {
    return std::nullopt;
  }
  return *nanoseconds == 0 ? Timestamp{-*seconds}
                           : Timestamp{-*seconds - 1, kNanosecondsPerSecond - *nanoseconds};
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

// bsdtar writes each attribute under both prefixes, and only its own has an exact name.
Result<void> read_pax_records(std::string_view headers, ImportedInode& inode) {
  const std::optional<PaxRecords> records = find_pax_records(headers);
  bool is_valid = records.has_value();
  ExtendedAttributes::Values bsd_attributes;
  for (const auto& [key, value] : records.value_or(PaxRecords())) {
    if (key.starts_with(kGnuAttributePrefix)) {
      const std::string name(key.substr(kGnuAttributePrefix.size()));
      inode.extended_attributes[absl::StrReplaceAll(name, {{"%25", "%"}, {"%3D", "="}})] = value;
    } else if (key.starts_with(kBsdAttributePrefix)) {
      const std::string name = decode_percent_escapes(key.substr(kBsdAttributePrefix.size()));
      is_valid &= absl::Base64Unescape(std::string(value), &bsd_attributes[name]);
    }
    for (const auto& [time_key, field] : kTimeRecords) {
      if (key == time_key && value.starts_with('-')) {
        const std::optional<Timestamp> time = parse_negative_time(value.substr(1));
        is_valid &= time.has_value();
        inode.attributes.*field = time.value_or(Timestamp());
      }
    }
  }
  if (!bsd_attributes.empty()) {
    inode.extended_attributes = std::move(bsd_attributes);
  }
  return is_valid ? Result<void>()
                  : make_error(ErrorCode::kInvalidArgument, "its pax header has a damaged record");
}

// Of two records with one key, the later counts. The first block, whichever its type, becomes the
// extended header.
std::string add_pax_records(std::string headers, const Inode& inode, std::string added_records) {
  for (const auto& [name, value] : inode.extended_attributes.get_values()) {
    const std::string escaped_name = absl::StrReplaceAll(name, {{"%", "%25"}, {"=", "%3D"}});
    added_records += format_pax_record(std::string(kGnuAttributePrefix) + escaped_name, value);
  }
  for (const auto& [key, field] : kTimeRecords) {
    if (const Timestamp& time = inode.attributes.*field; time.seconds < 0 && time.nanoseconds > 0) {
      added_records += format_pax_record(
          key,
          fmt::format("-{}.{:09}", -(time.seconds + 1), kNanosecondsPerSecond - time.nanoseconds));
    }
  }
  if (added_records.empty()) {
    return headers;
  }
  std::string records;
  for (const auto& [key, value] : find_pax_records(headers).value_or(PaxRecords())) {
    records += format_pax_record(key, value);
  }
  records += added_records;
  std::string result = headers.substr(0, kTarBlockBytes);
  result[kTypeFieldOffset] = 'x';
  result.replace(kSizeFieldOffset, kSizeFieldBytes, fmt::format("{:011o} ", records.size()));
  update_header_checksum(result);
  result += records;
  result.resize(divide_rounding_up(result.size(), kTarBlockBytes) * kTarBlockBytes);
  return result.append(headers, headers.size() - kTarBlockBytes);
}

std::string format_member_count_record(std::uint64_t member_count) {
  return format_pax_record("comment", fmt::format("{}{}", kMemberCountPrefix, member_count));
}

std::uint64_t read_member_count(std::string_view headers) {
  for (const auto& [key, value] : find_pax_records(headers).value_or(PaxRecords())) {
    if (key == "comment" && value.starts_with(kMemberCountPrefix)) {
      return parse_leading_number<std::uint64_t>(value.substr(kMemberCountPrefix.size()))
          .value_or(0);
    }
  }
  return 0;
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

void update_header_checksum(std::string& headers) {
  headers.replace(kChecksumFieldOffset, 8, 8, ' ');
  unsigned checksum = 0;
  for (const char byte : std::string_view(headers).substr(0, kTarBlockBytes)) {
    checksum += static_cast<unsigned char>(byte);
  }
  headers.replace(kChecksumFieldOffset, 7, fmt::format("{:06o}", checksum) + '\0');
}

}  // namespace ramvol
