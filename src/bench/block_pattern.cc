#include "bench/block_pattern.h"

#include <array>
#include <cstring>

#include "ramvol/volume_io.h"

namespace ramvol::bench {
namespace {

constexpr std::size_t kWordSize = sizeof(std::uint64_t);

// The SplitMix64 finalizer: a bijection in which every output bit depends on every input bit.
constexpr std::uint64_t mix_bits(std::uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

// Word 0 of a block is its version. Word i is kRandomWords[i] plus the block's key.
constexpr auto kRandomWords = [] {
  std::array<std::uint64_t, kPageSize / kWordSize> words{};
  for (std::size_t index = 0; index < words.size(); ++index) {
    words[index] = mix_bits(index + 1);
  }
  return words;
}();

std::uint64_t load_word(const std::byte* block, std::size_t index) {
  std::uint64_t word = 0;
  std::memcpy(&word, block + index * kWordSize, kWordSize);
  return word;
}

}  // namespace

std::uint64_t BlockPattern::compute_key(std::uint64_t block_index, Version version) const {
  return mix_bits(mix_bits(mix_bits(seed_) + block_index) + version);
}

void BlockPattern::fill_block(MutableBytes block, std::uint64_t block_index,
                              Version version) const {
  const std::uint64_t key = compute_key(block_index, version);
  for (std::size_t index = 0; index < block.size() / kWordSize; ++index) {
    const std::uint64_t word = kRandomWords[index] + key;
    std::memcpy(block.data() + index * kWordSize, &word, kWordSize);
  }
  std::memcpy(block.data(), &version, kWordSize);
}

std::optional<Version> BlockPattern::decode_block(Bytes block, std::uint64_t block_index) const {
  const Version version = load_word(block.data(), 0);
  const std::uint64_t key = compute_key(block_index, version);
  std::uint64_t difference = 0;
  for (std::size_t index = 1; index < block.size() / kWordSize; ++index) {
    difference |= load_word(block.data(), index) ^ (kRandomWords[index] + key);
  }
  return difference == 0 ? std::optional(version) : std::nullopt;
}

}  // namespace ramvol::bench
