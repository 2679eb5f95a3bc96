#include "api/token.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/strip.h>

#include "auth/node_proof.h"
#include "base/error.h"
#include "control/limits.h"
#include "wire/salvage_marker.h"

namespace ramvol {
namespace {

// The text is the prefix and, in base64url: a CRC32C of the rest, a TokenHeader, the members, a
// TokenLayer and the members for each layer, and the volume name. Only the volume id, is_read_only
// and the layers' ids are authenticated; the rest is a hint.
// A last member with this id has the NodeKeyDigest as its incarnation. Earlier releases take it for
// a learner that does not answer.
constexpr ReplicaId kNodeKeyMemberId{UINT32_MAX};

struct TokenHeader {
  Key key{};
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

std::optional<Token> decode_records(Bytes input) {
  const auto checksum = consume_record<std::uint32_t>(input);
  if (checksum != compute_crc32c(input)) {
    return std::nullopt;
  }
  const auto header = consume_record<TokenHeader>(input);
  if (!header) {
    return std::nullopt;
  }
  Token token{
      .credential = {Principal::make_volume_holder(header->volume_id, header->is_read_only != 0),
                     header->key},
      .route = {.volume_id = header->volume_id,
                .parameters = remove_placeholder_ttl(header->parameters),
                .configuration = {.version = header->configuration_version},
                .leader_hint = header->leader_hint}};
  token.route.layers.resize(header->parameters.layer_count);
  if (!consume_members(input, header->member_count, token.route.configuration) ||
      !std::ranges::all_of(token.route.layers,
                           [&](VolumeRoute& layer) { return consume_layer(input, layer); })) {
    return std::nullopt;
  }
  Configuration& configuration = token.route.configuration;
  if (configuration.member_count > 0 &&
      configuration.get_members().back().replica_id == kNodeKeyMemberId) {
    const Incarnation digest =
        std::exchange(configuration.members[--configuration.member_count], {}).incarnation;
    token.credential.node_key_digest = NodeKeyDigest{digest.high, digest.low};
  }
  token.route.name = to_string_view(input);
  return token;
}

}  // namespace

std::string encode_token(const Key& secret, const VolumeRoute& route, bool is_read_only,
                         bool verifies_nodes) {
  Configuration configuration = route.configuration;
  if (verifies_nodes) {
    const NodeKeyDigest digest = net::derive_node_key_digest(secret);
    configuration.member_count =
        std::min<std::uint32_t>(configuration.member_count, kMaxMembers - 1);
    configuration.add_member(
        {.incarnation = {digest.high, digest.low}, .replica_id = kNodeKeyMemberId});
  }
  TokenHeader header{
      .key = derive_credential(secret, Principal::make_volume_holder(route.volume_id, is_read_only))
                 .key,
      .volume_id = route.volume_id,
      .parameters = route.parameters,
      .configuration_version = route.configuration.version,
      .leader_hint = route.leader_hint,
      .member_count = static_cast<std::uint16_t>(configuration.member_count),
      .is_read_only = is_read_only};
  header.parameters.layer_count = static_cast<std::uint8_t>(route.layers.size());
  std::string records(to_string_view(get_record_bytes(header)));
  records += to_string_view(std::as_bytes(configuration.get_members()));
  for (const VolumeRoute& layer : route.layers) {
    records += to_string_view(get_record_bytes(TokenLayer{
        derive_layer_key(secret, route.volume_id, layer.volume_id), layer.volume_id,
        layer.stored_bytes, layer.configuration.version, layer.configuration.member_count}));
    records += to_string_view(std::as_bytes(layer.configuration.get_members()));
  }
  records += route.name;
  const std::uint32_t checksum = compute_crc32c(to_bytes(records));
  records.insert(0, to_string_view(get_record_bytes(checksum)));
  return kTokenPrefix + absl::WebSafeBase64Escape(records);
}

Result<Token> decode_token(std::string_view text) {
  absl::string_view rest = absl::StripAsciiWhitespace(absl::string_view(text.data(), text.size()));
  std::string records;
  if (absl::ConsumePrefix(&rest, kTokenPrefix) && absl::WebSafeBase64Unescape(rest, &records)) {
    if (std::optional<Token> token = decode_records(to_bytes(records))) {
      return std::move(*token);
    }
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "the token with length={} is truncated or mistyped; use the whole output of "
                    "`ramvol token create`, which starts with \"{}\"",
                    text.size(), kTokenPrefix);
}

}  // namespace ramvol
