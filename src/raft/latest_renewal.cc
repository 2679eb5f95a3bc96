#include "raft/latest_renewal.h"

#include <algorithm>

namespace ramvol {
namespace {

bool is_renewal_of_current_writer(const ReplicaStore& store) {
  const WriterTerm writer_term = store.renewal->version.writer_term;
  return writer_term != WriterTerm{} && writer_term == store.get_volume_state().writer.term;
}

StoredRenewal get_logged_renewal(const ReplicaStore& store) {
  const VolumeState& state = store.get_volume_state();
  return {{state.writer.term, state.attachment_age},
          state.expiry_time,
          store.apply_state->renewal_time};
}

// Returns the latest renewal of `writer_term` that `store` has, or one with another term.
StoredRenewal find_previous_renewal(const ReplicaStore& store, WriterTerm writer_term) {
  return store.renewal->version.writer_term == writer_term ? *store.renewal
                                                           : get_logged_renewal(store);
}

}  // namespace

Time bound_renewal_time(Time previous_time, Duration client_interval, Time estimated_time,
                        Time arrival_time) {
  const Duration interval = std::min(client_interval, arrival_time - previous_time);
  const Time client_time = previous_time + interval + interval / kClockRateTolerance;
  return std::min(arrival_time, std::max(client_time, estimated_time));
}

GroupTime get_attachment_expiry_time(const ReplicaStore& store) {
  const VolumeState& state = store.get_volume_state();
  return state.awaits_lapse != 0 && is_renewal_of_current_writer(store)
             ? std::max(state.expiry_time, store.renewal->expiry_time)
             : state.expiry_time;
}

Time get_renewal_send_time(const ReplicaStore& store) {
  const StoredRenewal logged = get_logged_renewal(store);
  if (!is_renewal_of_current_writer(store)) {
    return logged.send_time;
  }
  // The client has sent the stored renewal no earlier than one with a lower version.
  return store.renewal->version >= logged.version
             ? store.renewal->send_time
             : std::max(logged.send_time, store.renewal->send_time);
}

bool is_renewed_at(const ReplicaStore& store, WriterTerm writer_term, GroupTime time) {
  return writer_term != WriterTerm{} && store.renewal->version.writer_term == writer_term &&
         time < store.renewal->expiry_time;
}

StoredRenewal get_latest_renewal(const ReplicaStore& store) {
  const VolumeState& state = store.get_volume_state();
  return state.awaits_lapse != 0 && state.writer.term > store.renewal->version.writer_term
             ? get_logged_renewal(store)
             : *store.renewal;
}

RenewalMessage describe_renewal(const StoredRenewal& renewal, Time now) {
  if (renewal.version.writer_term == WriterTerm{}) {
    return {};
  }
  return {renewal.version, renewal.expiry_time, std::max(now - renewal.send_time, Duration{})};
}

// Two leaders can give one renewal different expiry times, and the later one may be the confirmed
// one. So the expiry time of an attachment only increases, whatever the order of the versions.
void store_renewal(ReplicaStore& store, const RenewalMessage& renewal, Time now,
                   Duration reportable_age) {
  const WriterTerm writer_term = renewal.version.writer_term;
  if (writer_term == WriterTerm{} || writer_term < store.renewal->version.writer_term) {
    return;
  }
  StoredRenewal merged = find_previous_renewal(store, writer_term);
  if (merged.version.writer_term != writer_term) {  // This replica has not applied the grant.
    merged = {renewal.version, renewal.expiry_time, now - reportable_age};
  }
  merged.expiry_time = std::max(merged.expiry_time, renewal.expiry_time);
  if (renewal.version > merged.version) {
    const GroupTime estimate = merged.expiry_time - kAttachmentDuration;
    const Duration client_interval = renewal.version.attachment_age - merged.version.attachment_age;
    // The sender's clock may have jumped, so its age counts only as far as the client's clock
    // agrees.
    const Time arrival_time = std::max(
        now - renewal.age, merged.send_time + std::min(client_interval, now - merged.send_time));
    merged.send_time = bound_renewal_time(
        merged.send_time, client_interval,
        Time(estimate.time_since_epoch() - store.hard_state->time_offset), arrival_time);
    merged.version = renewal.version;
  }
  // This replica's bound can be seconds late, for example if it was paused while the renewal or the
  // grant arrived. The sender has a bound of the same event, and the earlier of two bounds is one.
  if (renewal.version == merged.version) {
    merged.send_time = std::min(merged.send_time, now - reportable_age);
  }
  if (merged != *store.renewal) {
    // A renewal can precede the group's kFeatureLevel entry here, and release 0.3.0 would forget
    // it.
    store.pages.get_segment().store_feature_level(kRenewalRoundFeatureLevel);
    store.renewal.store(merged);
    store.commit();
  }
}

}  // namespace ramvol
