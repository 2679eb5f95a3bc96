#include "segment/page_copy.h"

#if defined(__x86_64__)
#include <immintrin.h>
#endif

#include "ramvol/volume_io.h"

namespace ramvol {

// The dynamic loader selects one of the two versions.
#if defined(__x86_64__)
[[gnu::target("avx2")]] void stream_page(std::byte* target, const std::byte* source) {
  for (std::size_t offset = 0; offset < kPageSize; offset += sizeof(__m256i)) {
    _mm256_stream_si256(reinterpret_cast<__m256i*>(target + offset),
                        _mm256_loadu_si256(reinterpret_cast<const __m256i*>(source + offset)));
  }
}

[[gnu::target("default")]]
#endif
void stream_page(std::byte* target, const std::byte* source) {
  std::memcpy(target, source, kPageSize);
}

void copy_to_page(MutableBytes target, Bytes source, PageReuse reuse) {
  if (source.size() == kPageSize && reuse == PageReuse::kLate) {
    stream_page(target.data(), source.data());
  } else {
    std::memcpy(target.data(), source.data(), source.size());
  }
}

}  // namespace ramvol
