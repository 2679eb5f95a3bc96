#include "base/bytes.h"

#include <isa-l/crc.h>

#if defined(__x86_64__)
#include <immintrin.h>
#endif

namespace ramvol {
namespace {

std::uint32_t extend_with_library(Bytes bytes, std::uint32_t state) {
  auto* data = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data()));
  return crc32_iscsi(data, static_cast<int>(bytes.size()), state);
}

#if defined(__x86_64__)
// ISA-L's fixed cost is that of this many bytes with the crc32 instruction. Most inputs are
// shorter: a small write checksums about 10 metadata records on each replica.
constexpr std::size_t kMinLibraryBytes = 256;

[[gnu::target("sse4.2")]] std::uint32_t extend_with_instruction(Bytes bytes, std::uint32_t state) {
  while (const auto word = consume_record<std::uint64_t>(bytes)) {
    state = static_cast<std::uint32_t>(_mm_crc32_u64(state, *word));
  }
  if (const auto word = consume_record<std::uint32_t>(bytes)) {
    state = _mm_crc32_u32(state, *word);
  }
  for (const std::byte byte : bytes) {
    state = _mm_crc32_u8(state, std::to_integer<std::uint8_t>(byte));
  }
  return state;
}
#endif

}  // namespace

// Function multiversioning would crash under ThreadSanitizer, which instruments its resolver.
std::uint32_t compute_crc32c(Bytes bytes, std::uint32_t previous) {
#if defined(__x86_64__)
  if (bytes.size() < kMinLibraryBytes && __builtin_cpu_supports("sse4.2")) {
    return ~extend_with_instruction(bytes, ~previous);
  }
#endif
  return ~extend_with_library(bytes, ~previous);
}

}  // namespace ramvol
