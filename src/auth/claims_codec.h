// The encoding of Claims, and their limits.
#pragma once

#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/principal.h"
#include "ramvol/error.h"

namespace ramvol {

inline constexpr std::size_t kMaxParentCount = 4;
// These three count the read and write patterns together.
inline constexpr std::size_t kMaxPatternCount = 32;
inline constexpr std::size_t kMaxPatternLength = 128;
inline constexpr std::size_t kMaxTotalPatternLength = 1536;
inline constexpr std::size_t kMaxClaimsBytes = 1792;

// Fails with kInvalidArgument if the patterns exceed a limit, or could match no valid name.
Result<void> validate_patterns(const Claims& claims);

// `claims` must be within the limits.
std::string encode_claims(const Claims& claims);

// Accepts only the claims of a token with an id, and so never Role::kNode.
std::optional<Claims> decode_claims(Bytes input);

}  // namespace ramvol
