#include "segment/page_copy.h"

#if defined(__x86_64__)
#include <immintrin.h>
#endif

#include "ramvol/volume_io.h"

namespace ramvol {
namespace {

// Of each function that has two versions, the dynamic loader selects one.
#if defined(__x86_64__)
#define RAMVOL_PORTABLE_VERSION [[gnu::target("default")]]

constexpr std::size_t kLineBytes = 64;

[[gnu::target("avx2")]] inline void copy_line(std::byte* target, const std::byte* source,
                                              PageReuse reuse) {
#pragma GCC unroll 2
  for (std::size_t offset = 0; offset < kLineBytes; offset += sizeof(__m256i)) {
    const __m256i vector = _mm256_loadu_si256(reinterpret_cast<const __m256i*>(source + offset));
    if (reuse == PageReuse::kLate) {
      _mm256_stream_si256(reinterpret_cast<__m256i*>(target + offset), vector);
    } else {
      _mm256_store_si256(reinterpret_cast<__m256i*>(target + offset), vector);
    }
  }
}

[[gnu::target("avx2")]] void stream_page(std::byte* target, const std::byte* source) {
  for (std::size_t offset = 0; offset < kPageSize; offset += kLineBytes) {
    copy_line(target + offset, source + offset, PageReuse::kLate);
  }
}

[[gnu::target("avx2")]] PageGroupChecksums copy_group(PageGroup targets, const std::byte* source,
                                                      PageReuse reuse) {
  std::array<std::uint64_t, kPageGroupSize> states{};
  states.fill(UINT32_MAX);
  for (std::size_t offset = 0; offset < kPageSize; offset += kLineBytes) {
#pragma GCC unroll 4
    for (std::size_t index = 0; index < kPageGroupSize; ++index) {
      const Bytes line(source + index * kPageSize + offset, kLineBytes);
#pragma GCC unroll 8
      for (std::size_t word = 0; word < kLineBytes / sizeof(std::uint64_t); ++word) {
        states[index] = _mm_crc32_u64(states[index], load_record<std::uint64_t>(line, word));
      }
      copy_line(targets[index] + offset, line.data(), reuse);
    }
  }
  PageGroupChecksums checksums{};
#pragma GCC unroll 4
  for (std::size_t index = 0; index < kPageGroupSize; ++index) {
    checksums[index] = ~static_cast<std::uint32_t>(states[index]);
  }
  return checksums;
}
#else
#define RAMVOL_PORTABLE_VERSION
#endif

RAMVOL_PORTABLE_VERSION void stream_page(std::byte* target, const std::byte* source) {
  std::memcpy(target, source, kPageSize);
}

RAMVOL_PORTABLE_VERSION PageGroupChecksums copy_group(PageGroup targets, const std::byte* source,
                                                      PageReuse /*reuse*/) {
  PageGroupChecksums checksums{};
  for (std::size_t index = 0; index < kPageGroupSize; ++index, source += kPageSize) {
    checksums[index] = compute_crc32c({source, kPageSize});
    std::memcpy(targets[index], source, kPageSize);
  }
  return checksums;
}

}  // namespace

void copy_to_page(MutableBytes target, Bytes source, PageReuse reuse) {
  if (source.size() == kPageSize && reuse == PageReuse::kLate) {
    stream_page(target.data(), source.data());
  } else {
    std::memcpy(target.data(), source.data(), source.size());
  }
}

PageGroupChecksums copy_to_page_group(const PageGroup& targets, Bytes source, PageReuse reuse) {
  return copy_group(targets, source.data(), reuse);
}

}  // namespace ramvol
