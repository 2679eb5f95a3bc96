// A renewal of the write attachment, as replicas exchange it from kRenewalRoundFeatureLevel on
// (docs/design/renewals.md). Part of the wire and segment formats.
#pragma once

#include <compare>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/time.h"

namespace ramvol {

// Orders the renewals of a volume. A later renewal covers the duration of every earlier one.
struct RenewalVersion {
  WriterTerm writer_term{};   // 0 before the first renewal.
  Duration attachment_age{};  // When the client sent the renewal, on its own clock.

  auto operator<=>(const RenewalVersion&) const = default;
};

// The body of a RaftMessage.
struct RenewalMessage {
  RenewalVersion version;
  GroupTime expiry_time{};
  Duration age{};  // A lower bound of the time since the client sent it, on the sender's own clock.
};
static_assert(Record<RenewalMessage>);

}  // namespace ramvol
