#include "auth/claims_codec.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>

#include "base/error.h"

namespace ramvol {
namespace {

constexpr std::uint8_t kClaimsVersion = 1;

// Followed by the parent ids, and then by each read and write pattern after a byte with its length.
struct ClaimsHeader {
  std::uint8_t version = kClaimsVersion;
  Role role{};
  std::uint8_t is_read_only = 0;
  std::uint8_t parent_count = 0;
  std::uint16_t read_pattern_count = 0;
  std::uint16_t write_pattern_count = 0;
  TenantId tenant_id{};
  TokenId token_id{};
  KeyId key_id{};
  std::int64_t expiry_seconds = 0;
  VolumeId volume_id{};
};

static_assert(sizeof(ClaimsHeader) + kMaxParentCount * sizeof(TokenId) + kMaxPatternCount +
                  kMaxTotalPatternLength <=
              kMaxClaimsBytes);

Result<void> validate_pattern(const std::string& pattern) {
  const auto is_valid_character = [](char character) {
    return absl::ascii_isalnum(character) ||
           std::string_view("._-/*").find(character) != std::string_view::npos;
  };
  if (pattern.empty() || pattern.size() > kMaxPatternLength ||
      !std::ranges::all_of(pattern, is_valid_character)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "pattern=\"{}\" must consist of 1 to {} letters, digits, '.', '_', '-', '/' "
                      "and '*', which is the only wildcard",
                      absl::CHexEscape(pattern.substr(0, kMaxPatternLength + 1)),
                      kMaxPatternLength);
  }
  return {};
}

bool consume_patterns(Bytes& input, std::size_t pattern_count, std::vector<std::string>& patterns) {
  while (patterns.size() < pattern_count) {
    const auto length = consume_record<std::uint8_t>(input);
    if (!length || *length > input.size()) {
      return false;
    }
    patterns.emplace_back(to_string_view(input.first(*length)));
    input = input.subspan(*length);
  }
  return true;
}

}  // namespace

Result<void> validate_patterns(const Claims& claims) {
  const std::size_t pattern_count = claims.read_patterns.size() + claims.write_patterns.size();
  std::size_t total_length = 0;
  for (const auto* patterns : {&claims.read_patterns, &claims.write_patterns}) {
    for (const std::string& pattern : *patterns) {
      RAMVOL_RETURN_IF_ERROR(validate_pattern(pattern));
      total_length += pattern.size();
    }
  }
  if (pattern_count > kMaxPatternCount || total_length > kMaxTotalPatternLength) {
    return make_error(ErrorCode::kInvalidArgument,
                      "pattern_count={} with total_length={} exceeds the limit of {} patterns and "
                      "{} characters in one token",
                      pattern_count, total_length, kMaxPatternCount, kMaxTotalPatternLength);
  }
  return {};
}

std::string encode_claims(const Claims& claims) {
  const ClaimsHeader header{
      .role = claims.role,
      .is_read_only = claims.is_read_only,
      .parent_count = static_cast<std::uint8_t>(claims.parent_ids.size()),
      .read_pattern_count = static_cast<std::uint16_t>(claims.read_patterns.size()),
      .write_pattern_count = static_cast<std::uint16_t>(claims.write_patterns.size()),
      .tenant_id = claims.tenant_id,
      .token_id = claims.token_id,
      .key_id = claims.key_id,
      .expiry_seconds = claims.expiry_time.time_since_epoch().count(),
      .volume_id = claims.volume_id};
  std::string output(to_string_view(get_record_bytes(header)));
  output += to_string_view(std::as_bytes(std::span(claims.parent_ids)));
  for (const auto* patterns : {&claims.read_patterns, &claims.write_patterns}) {
    for (const std::string& pattern : *patterns) {
      output += static_cast<char>(pattern.size());
      output += pattern;
    }
  }
  return output;
}

std::optional<Claims> decode_claims(Bytes input) {
  if (input.size() > kMaxClaimsBytes) {
    return std::nullopt;
  }
  const auto header = consume_record<ClaimsHeader>(input);
  if (!header || header->version != kClaimsVersion || header->role < Role::kOperator ||
      header->role > Role::kVolume || header->token_id == kNoToken || header->is_read_only > 1 ||
      header->expiry_seconds < 0 || header->parent_count > kMaxParentCount ||
      input.size() < header->parent_count * sizeof(TokenId)) {
    return std::nullopt;
  }
  Claims claims{.role = header->role,
                .tenant_id = header->tenant_id,
                .token_id = header->token_id,
                .key_id = header->key_id,
                .expiry_time = WallTime(std::chrono::seconds(header->expiry_seconds)),
                .volume_id = header->volume_id,
                .is_read_only = header->is_read_only != 0};
  while (claims.parent_ids.size() < header->parent_count) {
    claims.parent_ids.push_back(*consume_record<TokenId>(input));
  }
  if (!consume_patterns(input, header->read_pattern_count, claims.read_patterns) ||
      !consume_patterns(input, header->write_pattern_count, claims.write_patterns) ||
      !input.empty() || !validate_patterns(claims)) {
    return std::nullopt;
  }
  return claims;
}

}  // namespace ramvol
