#include "wire/configuration.h"

#include <algorithm>

#include "base/check.h"

namespace ramvol {

const Member* Configuration::find_member(ReplicaId replica_id) const {
  const auto used_members = get_members();
  const auto member = std::ranges::find(used_members, replica_id, &Member::replica_id);
  return member == used_members.end() ? nullptr : &*member;
}

void Configuration::add_member(const Member& member) {
  RAMVOL_CHECK(member_count < kMaxMembers);
  members[member_count++] = member;
}

bool Configuration::is_joint() const {
  return std::ranges::any_of(get_members(), [](const Member& member) {
    return (member.flags & Member::kOutgoingVoter) != 0;
  });
}

std::optional<Configuration> consume_configuration(Bytes& input) {
  const auto configuration = consume_record<Configuration>(input);
  return configuration && configuration->member_count <= kMaxMembers ? configuration : std::nullopt;
}

std::uint64_t get_reservation_bytes(std::uint64_t size_bytes) {
  constexpr std::uint64_t kDataPagesPerIndexPage = 40;  // The page index's worst case.
  constexpr std::uint64_t kFixedPageCount = 8;          // Replica header, log and index root.
  const std::uint64_t page_count = divide_rounding_up(size_bytes, kPageSize);
  return (page_count + page_count / kDataPagesPerIndexPage + kFixedPageCount) * kPageSize;
}

std::uint64_t get_reservation_bytes(const VolumeParameters& parameters) {
  return get_reservation_bytes(parameters.sealed_page_count != 0
                                   ? parameters.sealed_page_count * kPageSize
                                   : parameters.size_bytes);
}

VolumeParameters merge_parameters(const VolumeParameters& current, VolumeParameters update) {
  update.size_bytes = std::max(update.size_bytes, current.size_bytes);
  update.layer_count = std::min(update.layer_count, current.layer_count);
  update.is_deleted |= current.is_deleted;
  if (update.privacy < current.privacy) {  // The update precedes the publication and its ttl.
    update.privacy = current.privacy;
    update.ttl = current.ttl;
  }
  update.sealed_page_count = std::max(update.sealed_page_count, current.sealed_page_count);
  return update;
}

}  // namespace ramvol
