// The members of a group and the parameters of its volume. The structs are part of the
// wire and segment formats.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "base/address.h"
#include "base/bytes.h"
#include "base/ids.h"
#include "base/time.h"
#include "ramvol/volume_io.h"

namespace ramvol {

inline constexpr std::size_t kMaxMembers = 10;

struct Member {
  static constexpr std::uint16_t kVoter = 1;          // In a joint configuration: the new half.
  static constexpr std::uint16_t kOutgoingVoter = 2;  // Only in a joint configuration.
  static constexpr std::uint16_t kTarget = 4;         // A voter once the current intent is reached.
  // A voter that is no target, but whose replacement waits for a later intent.
  static constexpr std::uint16_t kRetained = 8;

  Incarnation incarnation;
  Address address;
  std::uint16_t flags = 0;
  ReplicaId replica_id{};

  // False for a learner.
  [[nodiscard]] bool is_voter() const { return (flags & (kVoter | kOutgoingVoter)) != 0; }
  [[nodiscard]] bool is_retained() const { return (flags & kRetained) != 0; }
  bool operator==(const Member&) const = default;
};

struct Configuration {
  std::uint64_t version = 0;    // Increases by one with each configuration entry.
  std::uint64_t intent_id = 0;  // The root's intent that the kTarget flags express.
  std::uint64_t member_count = 0;
  std::array<Member, kMaxMembers> members{};

  [[nodiscard]] std::span<const Member> get_members() const {
    return std::span(members).first(member_count);
  }

  // Returns null if no member has `replica_id`.
  [[nodiscard]] const Member* find_member(ReplicaId replica_id) const;

  void add_member(const Member& member);

  [[nodiscard]] bool is_joint() const;

  // Returns whether the members that satisfy `predicate` are a majority, of both halves if joint.
  template <typename Predicate>
  [[nodiscard]] bool has_quorum(const Predicate& predicate) const {
    int incoming_margin = 0;
    int outgoing_margin = 0;
    bool has_outgoing_voter = false;
    for (const Member& member : get_members()) {
      const int vote = predicate(member) ? 1 : -1;
      if ((member.flags & Member::kVoter) != 0) {
        incoming_margin += vote;
      }
      if ((member.flags & Member::kOutgoingVoter) != 0) {
        outgoing_margin += vote;
        has_outgoing_voter = true;
      }
    }
    return incoming_margin > 0 && (!has_outgoing_voter || outgoing_margin > 0);
  }

  bool operator==(const Configuration&) const = default;
};

// The group of a private volume grants one writer_term, and serves no reader before the seal. A
// volume is private from its creation or never. See docs/design/private-volumes.md.
enum class Privacy : std::uint8_t {
  kShared = 0,
  // An output without its name. Once it is sealed, its group ignores the ttl. The publication
  // changes this value to kPrivate.
  kUnpublishedOutput = 1,
  kPrivate = 2,
  // An output that stays writable, and so is never private. Its publication changes the first value
  // to the second. Both need kWritableOutputFeatureLevel.
  kUnpublishedWritable = 3,
  kPublishedWritable = 4,
};

struct VolumeParameters {
  // The bits of is_deleted. The first is also set once the key has ended.
  static constexpr std::uint8_t kDeletedWithoutKey = 1;
  static constexpr std::uint8_t kDeletedWithKey = 2;

  std::uint64_t size_bytes = 0;
  Duration ttl{};  // Zero: the volume is kept until it is deleted.
  VolumeKind kind = VolumeKind::kFiles;
  // The root sets the rest.
  std::uint8_t layer_count = 0;
  std::uint8_t is_deleted = 0;  // It remains only as a layer.
  Privacy privacy = Privacy::kShared;
  // Once every replica has applied the seal: the pages that stay reserved, at least 1. Else 0.
  std::uint32_t sealed_page_count = 0;

  [[nodiscard]] bool is_private() const {
    return privacy == Privacy::kUnpublishedOutput || privacy == Privacy::kPrivate;
  }
  [[nodiscard]] bool is_unpublished_output() const {
    return privacy == Privacy::kUnpublishedOutput || privacy == Privacy::kUnpublishedWritable;
  }
  [[nodiscard]] bool may_have_key() const { return (is_deleted & kDeletedWithoutKey) == 0; }
  bool operator==(const VolumeParameters&) const = default;
};

// Returns `update`, except for the changes that can only be stale: a volume never shrinks, and
// never regains its layers, its name or its reservation, and no publication is undone.
VolumeParameters merge_parameters(const VolumeParameters& current, VolumeParameters update);

static_assert(Record<Configuration> && Record<VolumeParameters>);

// Like consume_record(), but also returns nothing if member_count is out of range.
std::optional<Configuration> consume_configuration(Bytes& input);

// Returns the segment bytes that one full replica can occupy, with its index.
std::uint64_t get_reservation_bytes(std::uint64_t size_bytes);
std::uint64_t get_reservation_bytes(const VolumeParameters& parameters);

}  // namespace ramvol
