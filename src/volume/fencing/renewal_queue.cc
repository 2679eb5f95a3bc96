#include "volume/fencing/renewal_queue.h"

#include <algorithm>

#include "base/coverage.h"
#include "raft/latest_renewal.h"
#include "volume/fencing/attachment.h"

namespace ramvol {
namespace {

// A client has at most 8 open renewals, and can send each on two connections from two threads.
constexpr std::size_t kMaxPendingRenewals = 32;

}  // namespace

void RenewalQueue::add_renewal(const Requester& requester, const EntryHeader& header,
                               Duration attachment_age) {
  const PendingRenewal renewal{requester, header, attachment_age};
  if (Leader* leader = raft_.get_leader()) {
    leader->record_writer(requester.connection_id);
  }
  if (raft_.get_leader() == nullptr ||
      raft_.get_state().get_log_feature_level() < kRenewalRoundFeatureLevel) {
    return propose_renewal(renewal);
  }
  if (renewals_.size() == kMaxPendingRenewals) {
    responder_.send_response(renewals_.front().requester, Verdict::kRetry);
    renewals_.erase(renewals_.begin());
  }
  renewals_.push_back(renewal);
}

void RenewalQueue::propose_renewal(const PendingRenewal& renewal) {
  proposer_.propose_entry(
      {renewal.requester, renewal.header, get_record_bytes(renewal.attachment_age)});
}

// Until an entry of this term has committed, the lapse in an earlier leader's log can still commit.
// A restarted leader therefore need not wait for its new no-op, which may follow much data.
void RenewalQueue::process_renewals() {
  if (renewals_.empty()) {
    return;
  }
  const Leader* leader = raft_.get_leader();
  if (leader == nullptr) {
    abort_requests(Verdict::kNotLeader);
  } else if (store_.get_volume_state().applied_term == raft_.get_state().get_term()) {
    std::erase_if(renewals_,
                  [&](const PendingRenewal& renewal) { return process_renewal(*leader, renewal); });
  }
}

// A lapse has a stamp at or after the expiry time, and stamps never decrease. So this test also
// excludes an attachment whose lapse is in the log, even if an earlier daemon has appended it.
bool RenewalQueue::process_renewal(const Leader& leader, const PendingRenewal& renewal) {
  const EntryHeader& header = renewal.header;
  const VolumeState& state = store_.get_volume_state();
  const GroupTime time = leader.get_next_stamp();
  if (state.awaits_lapse == 0 ||
      !is_attachment_live(state, header.writer_term, header.attachment_id, time) ||
      time >= get_attachment_expiry_time(store_)) {
    mark_rare_branch("volume.renewal_falls_back_to_log");
    propose_renewal(renewal);
    return true;
  }
  const RenewalVersion version{header.writer_term,
                               std::max(renewal.attachment_age, state.attachment_age)};
  if (version > store_.renewal->version) {
    store_renewal(store_, {version, get_renewed_expiry_time(header, time)},
                  raft_.get_state().context.runtime.get_time());
  }
  if (!leader.is_renewal_confirmed(version)) {
    return false;
  }
  responder_.send_response(renewal.requester, Verdict::kOk);
  return true;
}

void RenewalQueue::abort_requests(Verdict verdict) {
  for (const PendingRenewal& renewal : std::exchange(renewals_, {})) {
    responder_.send_response(renewal.requester, verdict);
  }
}

}  // namespace ramvol
