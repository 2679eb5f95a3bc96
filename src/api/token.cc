#include "api/token.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/strip.h>

#include "auth/node_proof.h"
#include "auth/ticket.h"
#include "base/error.h"
#include "control/limits.h"
#include "wire/salvage_marker.h"

namespace ramvol {
namespace {

// The text is the prefix and, in base64url, a CRC32C of the rest and then:
//
//   a TokenHeader, the seed addresses, the encoded credential and, for a volume, its route
//
// A route is a RouteHeader, the members, a TokenLayer and the members for each layer, and the
// volume's name. Only the layers' ids are authenticated, by their keys; the rest is a hint.
//
// A token of release 0.3.0 is only a route, whose header has the key. The initial value of the CRC
// tells the two formats apart.
constexpr std::uint32_t kInitialChecksum = 2;
constexpr std::uint32_t kLegacyInitialChecksum = 0;

// In a token of release 0.3.0, a last member with this id has the NodeKeyDigest as its incarnation.
constexpr ReplicaId kNodeKeyMemberId{UINT32_MAX};

struct TokenHeader {
  std::uint16_t seed_count = 0;
  std::uint16_t credential_bytes = 0;
};

struct RouteHeader {
  Key legacy_key{};
  VolumeId volume_id{};
  VolumeParameters parameters;
  std::uint64_t configuration_version = 0;
  ReplicaId leader_hint{};
  std::uint16_t member_count = 0;
  std::uint16_t is_read_only = 0;
};

struct TokenLayer {
  LayerKey key;
  VolumeId volume_id{};
  std::uint64_t stored_bytes = 0;
  std::uint64_t configuration_version = 0;
  std::uint64_t member_count = 0;
};

bool consume_members(Bytes& input, std::uint64_t member_count, Configuration& configuration) {
  if (member_count > kMaxMembers || input.size() < member_count * sizeof(Member)) {
    return false;
  }
  while (configuration.member_count < member_count) {
    configuration.add_member(*consume_record<Member>(input));
  }
  return true;
}

bool consume_layer(Bytes& input, VolumeRoute& route) {
  const auto layer = consume_record<TokenLayer>(input);
  if (!layer) {
    return false;
  }
  route = {.volume_id = layer->volume_id,
           .name = fmt::format("volume_id={}", layer->volume_id),
           .configuration = {.version = layer->configuration_version},
           .stored_bytes = layer->stored_bytes,
           .layer_key = layer->key};
  return consume_members(input, layer->member_count, route.configuration);
}

// A token of release 0.3.0 has kMaxTtl if its volume has no ttl. Any token can outlive the mark of
// a partial copy, which the replicas enforce.
VolumeParameters remove_placeholder_ttl(VolumeParameters parameters) {
  parameters.ttl =
      parameters.ttl == kMaxTtl || parameters.ttl == kPartialCopyTtl ? 0s : parameters.ttl;
  return parameters;
}

// Returns the header.
std::optional<RouteHeader> decode_route(Bytes input, VolumeRoute& route) {
  const auto header = consume_record<RouteHeader>(input);
  if (!header) {
    return std::nullopt;
  }
  route = {.volume_id = header->volume_id,
           .parameters = remove_placeholder_ttl(header->parameters),
           .configuration = {.version = header->configuration_version},
           .leader_hint = header->leader_hint};
  route.layers.resize(header->parameters.layer_count);
  if (!consume_members(input, header->member_count, route.configuration) ||
      !std::ranges::all_of(route.layers,
                           [&](VolumeRoute& layer) { return consume_layer(input, layer); })) {
    return std::nullopt;
  }
  route.name = to_string_view(input);
  return header;
}

std::optional<Token> decode_legacy_records(Bytes input) {
  Token token;
  const std::optional<RouteHeader> header = decode_route(input, token.route);
  if (!header) {
    return std::nullopt;
  }
  token.credential = {Principal::make_volume_holder(header->volume_id, header->is_read_only != 0),
                      header->legacy_key};
  Configuration& configuration = token.route.configuration;
  if (configuration.member_count > 0 &&
      configuration.get_members().back().replica_id == kNodeKeyMemberId) {
    const Incarnation digest =
        std::exchange(configuration.members[--configuration.member_count], {}).incarnation;
    token.credential.node_key_digest = NodeKeyDigest{digest.high, digest.low};
  }
  return token;
}

std::optional<Token> decode_records(Bytes input) {
  const auto header = consume_record<TokenHeader>(input);
  if (!header || header->seed_count > kMaxTokenSeedCount ||
      input.size() < header->seed_count * sizeof(Address) + header->credential_bytes) {
    return std::nullopt;
  }
  Token token;
  while (token.seed_addresses.size() < header->seed_count) {
    token.seed_addresses.push_back(*consume_record<Address>(input));
  }
  std::optional<Credential> credential = decode_credential(input.first(header->credential_bytes));
  input = input.subspan(header->credential_bytes);
  if (!credential ||
      (credential->principal.claims.role == Role::kVolume ? !decode_route(input, token.route)
                                                          : !input.empty())) {
    return std::nullopt;
  }
  token.credential = std::move(*credential);
  return token;
}

std::string encode_route(const VolumeRoute& route, bool is_read_only) {
  RouteHeader header{.volume_id = route.volume_id,
                     .parameters = route.parameters,
                     .configuration_version = route.configuration.version,
                     .leader_hint = route.leader_hint,
                     .member_count = static_cast<std::uint16_t>(route.configuration.member_count),
                     .is_read_only = is_read_only};
  header.parameters.layer_count = static_cast<std::uint8_t>(route.layers.size());
  std::string records(to_string_view(get_record_bytes(header)));
  records += to_string_view(std::as_bytes(route.configuration.get_members()));
  for (const VolumeRoute& layer : route.layers) {
    records += to_string_view(get_record_bytes(
        TokenLayer{layer.layer_key, layer.volume_id, layer.stored_bytes,
                   layer.configuration.version, layer.configuration.member_count}));
    records += to_string_view(std::as_bytes(layer.configuration.get_members()));
  }
  return records + route.name;
}

std::string encode_text(std::string records) {
  const std::uint32_t checksum = compute_crc32c(to_bytes(records), kInitialChecksum);
  records.insert(0, to_string_view(get_record_bytes(checksum)));
  return kTokenPrefix + absl::WebSafeBase64Escape(records);
}

}  // namespace

std::string encode_token(const Token& token) {
  const std::string credential = encode_credential(token.credential);
  const auto seeds = std::span(token.seed_addresses)
                         .first(std::min(token.seed_addresses.size(), kMaxTokenSeedCount));
  std::string records(to_string_view(get_record_bytes(TokenHeader{
      static_cast<std::uint16_t>(seeds.size()), static_cast<std::uint16_t>(credential.size())})));
  records += to_string_view(std::as_bytes(seeds));
  records += credential;
  if (const Claims& claims = token.credential.principal.claims; claims.role == Role::kVolume) {
    records += encode_route(token.route, claims.is_read_only);
  }
  return encode_text(std::move(records));
}

Result<Token> decode_token(std::string_view text) {
  absl::string_view rest = absl::StripAsciiWhitespace(absl::string_view(text.data(), text.size()));
  std::string records;
  std::optional<Token> token;
  if (absl::ConsumePrefix(&rest, kTokenPrefix) && absl::WebSafeBase64Unescape(rest, &records)) {
    Bytes input = to_bytes(records);
    const auto checksum = consume_record<std::uint32_t>(input);
    if (checksum == compute_crc32c(input, kInitialChecksum)) {
      token = decode_records(input);
    } else if (checksum == compute_crc32c(input, kLegacyInitialChecksum)) {
      token = decode_legacy_records(input);
    }
  }
  if (!token) {
    return make_error(ErrorCode::kPermissionDenied,
                      "the token with length={} is truncated or mistyped; use the whole output of "
                      "`ramvol token create`, which starts with \"{}\"",
                      text.size(), kTokenPrefix);
  }
  return std::move(*token);
}

}  // namespace ramvol
