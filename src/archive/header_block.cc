#include "archive/header_block.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

namespace ramvol {

std::optional<std::int64_t> parse_tar_number(std::string_view block, TarField field) {
  std::string_view text = get_tar_field(block, field);
  std::int64_t value = 0;
  if (text[0] == '\x80' || text[0] == '\xff') {
    value = text[0] == '\x80' ? 0 : -1;
    for (const char byte : text.substr(1)) {
      if (__builtin_mul_overflow(value, 256, &value)) {
        return std::nullopt;
      }
      value |= static_cast<unsigned char>(byte);
    }
    return value;
  }
  // GNU tar reads the digits after a leading zero byte, and libarchive does not.
  if (text[0] == '\0' && text[1] != '\0') {
    return std::nullopt;
  }
  text.remove_prefix(std::min(text.size(), text.find_first_not_of(' ')));
  text = text.substr(0, text.find_first_of(std::string_view(" \0", 2)));
  return std::from_chars(text.begin(), text.end(), value, 8).ptr == text.end() && value >= 0
             ? std::optional(value)
             : std::nullopt;
}

void set_tar_text(std::string& block, TarField field, std::string_view text) {
  text.copy(&block[field.offset], field.length);
}

void set_tar_number(std::string& block, TarField field, std::int64_t value) {
  const std::size_t digit_count = field.length - 1;
  if (value >= 0 && value < std::int64_t{1} << (3 * digit_count)) {
    set_tar_text(block, field, fmt::format("{:0{}o}", value, digit_count));
    return;
  }
  block[field.offset] = value < 0 ? '\xff' : '\x80';
  for (std::size_t index = digit_count; index > 0; --index, value >>= 8) {
    block[field.offset + index] = static_cast<char>(value);
  }
}

void update_header_checksum(std::string& headers) {
  set_tar_text(headers, tar_field::kChecksum, std::string(tar_field::kChecksum.length, ' '));
  unsigned checksum = 0;
  for (const char byte : std::string_view(headers).substr(0, kTarBlockBytes)) {
    checksum += static_cast<unsigned char>(byte);
  }
  set_tar_text(headers, tar_field::kChecksum, fmt::format("{:06o}", checksum) + '\0');
}

}  // namespace ramvol
