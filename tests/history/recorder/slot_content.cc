#include "recorder/slot_content.h"

#include <cstring>

namespace ramvol::history {
namespace {

constexpr std::uint64_t kOddMultiplier = 0x9e3779b97f4a7c15;

// Word 0 is the tag itself. All words of kZeroTag are zero.
std::uint64_t compute_word(std::size_t slot, Timestamp tag, std::size_t offset) {
  const std::uint64_t step = (static_cast<std::uint64_t>(tag) * kSlotCount + slot) * kOddMultiplier;
  return tag == kZeroTag ? 0 : static_cast<std::uint64_t>(tag) + offset * (step | 1);
}

}  // namespace

void encode_slot(std::size_t slot, Timestamp tag, std::span<std::byte> content) {
  for (std::size_t offset = 0; offset < content.size(); offset += sizeof(std::uint64_t)) {
    const std::uint64_t word = compute_word(slot, tag, offset);
    std::memcpy(&content[offset], &word, sizeof(word));
  }
}

Timestamp decode_slot(std::size_t slot, std::span<const std::byte> content) {
  Timestamp tag = 0;
  std::memcpy(&tag, content.data(), sizeof(tag));
  std::uint64_t difference = 0;
  for (std::size_t offset = 0; offset < content.size(); offset += sizeof(std::uint64_t)) {
    std::uint64_t word = 0;
    std::memcpy(&word, &content[offset], sizeof(word));
    difference |= word ^ compute_word(slot, tag, offset);
  }
  return difference == 0 ? tag : kCorruptTag;
}

}  // namespace ramvol::history
