// The frames with which a node renews a sealed volume for the readers of its machine
// (docs/design/node-renewals.md).
#pragma once

#include "wire/client_messages.h"

namespace ramvol {

// The verdicts of a kPollNodeRenewal. Any other one makes the reader renew by itself.
struct NodeRenewalVerdict {
  // Followed by the volume's Configuration, the Duration since the node has sent its latest
  // confirmed renewal, and the volume's ttl. The response has the leader's kIsSealed, log_index and
  // feature_level.
  static constexpr Verdict kConfirmed = Verdict::kOk;
  static constexpr Verdict kPending = Verdict::kRetry;  // The node's renewal has just started.
  // The node's renewal is late, so this reader renews for all that have its credential.
  static constexpr Verdict kDelegated = Verdict::kNotLeader;
  static constexpr Verdict kHasDelegate = Verdict::kBusy;  // Another reader does that.
};

// The flag of a poll from a reader that has yet to attach.
inline constexpr std::uint8_t kAttachPollFlag = 1;

// Of a reader's polls while it has no confirmed renewal.
inline constexpr Duration kNodeRenewalPollInterval = 500ms;

// The body of a kForwardedRenewal. It is followed by the reader's ticket, or by nothing if the
// reader holds the cluster secret. The replica answers it like a kRenewReader, with the
// volume's parameters, and its tenant as the tag's channel_id.
struct ForwardedRenewal {
  CallTag tag;
  VolumeId volume_id{};
  VolumeKey volume_key;  // That the reader has presented.
};

static_assert(Record<ForwardedRenewal>);

}  // namespace ramvol
