// The limits on tokens that the root group accepts. auth/claims_codec.h has those on patterns.
#pragma once

#include "base/time.h"

namespace ramvol {

inline constexpr auto kDefaultTenantTokenTtl = 24h;
inline constexpr auto kMaxTokenTtl = 24h * 3650;
// Of the token that keeps the running clients of a replaced secret working.
inline constexpr auto kInterimTokenTtl = 24h;

// A token counts until it expires, and a revoked one for kRevocationMargin longer. The holders of
// tokens get only half of each limit for the cluster, so they cannot block an operator.
inline constexpr std::size_t kMaxTokenCount = 100'000;
inline constexpr std::size_t kMaxDerivedTokensPerTenant = 4096;
inline constexpr std::size_t kMaxRevocationCount = 32'768;
inline constexpr std::size_t kMaxDerivedRevocationsPerTenant = 1024;
// Of the equal tokens without an expiry for one volume. Further requests get the latest one again.
inline constexpr std::size_t kMaxPermanentTokensPerVolume = 256;

// A revocation is kept for this long after the expiry, for the nodes whose clocks are late.
inline constexpr auto kRevocationMargin = 1h;

}  // namespace ramvol
