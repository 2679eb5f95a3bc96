#include "wire/layers.h"

namespace ramvol {

std::array<std::byte, 32> get_clone_superblock() {
  constexpr std::uint32_t kVersion = 2;
  constexpr std::uint64_t kCheckpointBytes = UINT64_MAX;
  std::array<std::byte, 32> superblock{};
  std::byte* checksum_field =
      copy_bytes(get_record_bytes(kVersion), copy_bytes(to_bytes("ramvolfs"), superblock.data()));
  copy_bytes(get_record_bytes(kCheckpointBytes), &superblock[24]);
  copy_bytes(get_record_bytes(compute_crc32c(superblock)), checksum_field);
  return superblock;
}

std::string encode_initial_page(const UsageRecord& usage) {
  std::string page(to_string_view(get_clone_superblock()));
  page.resize(kUsageRecordOffset);
  return page.append(to_string_view(get_record_bytes(usage)));
}

}  // namespace ramvol
