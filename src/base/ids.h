// Identifier types. None converts implicitly to or from an integer.
#pragma once

#include <fmt/format.h>

#include <compare>
#include <cstdint>
#include <type_traits>
#include <utility>

namespace ramvol {

// The upper 16 bits are the root epoch; the rest is 0 for the root group. Never reused.
enum class VolumeId : std::uint64_t {};
// Unique within a volume and never reused. 0 means "none".
enum class ReplicaId : std::uint32_t {};
enum class RaftTerm : std::uint64_t {};
enum class WriterTerm : std::uint64_t {};
// Both come from the root's sequence, so no value is reused, nor names both a tenant and a token.
enum class TenantId : std::uint64_t {};
enum class TokenId : std::uint64_t {};
// Names a cluster secret or a token key, and reveals nothing about it.
enum class KeyId : std::uint64_t {};

using LogIndex = std::uint64_t;

inline constexpr ReplicaId kNoReplica{};
inline constexpr TenantId kDefaultTenantId{};  // Of the tenant `default`, which always exists.
inline constexpr TokenId kNoToken{};
inline constexpr int kRootEpochShift = 48;

template <typename Id>
  requires std::is_enum_v<Id>
constexpr auto get_value(Id id) {
  return static_cast<std::underlying_type_t<Id>>(id);
}

template <typename Id>
constexpr Id get_next(Id id) {
  return Id{get_value(id) + 1};
}

// Lets fmt print every enum of this namespace as its number.
template <typename Id>
  requires std::is_enum_v<Id>
constexpr auto format_as(Id id) {
  return get_value(id);
}

constexpr bool is_root_volume(VolumeId volume_id) {
  return (get_value(volume_id) << (64 - kRootEpochShift)) == 0;
}

// A random 128-bit identifier. All zeros means "none". Formats as 32 hexadecimal digits.
template <typename Tag>
struct RandomId {
  std::uint64_t high = 0;
  std::uint64_t low = 0;

  auto operator<=>(const RandomId&) const = default;

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const RandomId& id) {  // NOLINT: Abseil defines the name.
    return Hash::combine(std::move(hash), id.high, id.low);
  }
};

// Identifies one segment, and so one node. A new anchor is a new incarnation.
using Incarnation = RandomId<struct IncarnationTag>;
using ClusterId = RandomId<struct ClusterIdTag>;
using AttachmentId = RandomId<struct AttachmentIdTag>;
// Proves to any node that the root has given one token one kind of access to one volume.
using VolumeKey = AttachmentId;
// The VolumeKey for the reads of a layer. A request has it in place of an attachment.
using LayerKey = VolumeKey;

}  // namespace ramvol

template <typename Tag>
struct fmt::formatter<ramvol::RandomId<Tag>> : fmt::formatter<std::string_view> {
  auto format(const ramvol::RandomId<Tag>& id, fmt::format_context& context) const {
    return fmt::format_to(context.out(), "{:016x}{:016x}", id.high, id.low);
  }
};
