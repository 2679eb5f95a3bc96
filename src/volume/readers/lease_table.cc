#include "volume/readers/lease_table.h"

#include <algorithm>

#include "base/coverage.h"

namespace ramvol {
namespace {

constexpr int kDelayDecayDivisor = 20;
// How often the leader logs the silence of a holder for which a write waits. Its successor
// continues from there, so a series of restarts does not renew a dead holder.
constexpr Duration kLeaseSilenceLogInterval = 200ms;
// Holders without a lease stay in the table only for their delays.
constexpr std::size_t kMaxHolderCount = 2 * kMaxLeaseCount;

Duration get_delay_sum(const LeaseHolder& holder, Duration now) {
  return std::max(holder.delay_sum - (now - holder.delay_time) / kDelayDecayDivisor, Duration{});
}

}  // namespace

SessionRecord LeaseHolder::get_record(std::uint64_t holder_id) const {
  if (!has_lease) {
    return {holder_id, SessionRecord::kIsReadLease | SessionRecord::kHasEnded};
  }
  return {
      holder_id,
      SessionRecord::kIsReadLease | (has_read_only_token ? SessionRecord::kHasReadOnlyToken : 0),
      silence_duration, leased_streams};
}

bool LeaseHolder::is_logged(LogIndex applied_index) const {
  return has_lease && silence_duration == Duration::zero() && entry_index <= applied_index &&
         appended_record == get_record(appended_record.reader_id);
}

// The previous leader may have renewed a lease just before this one started.
LeaseTable::LeaseTable(const LogStore& log, DataPlaneCounters& counters,
                       const LoggedRecords& records, Duration now)
    : log_(log), counters_(counters) {
  for (const auto& [holder_id, logged] : records) {
    const SessionRecord& record = logged.record;
    const Duration renewal_time = now - record.silence_duration;
    holders_[holder_id] = {
        .leased_streams = record.leased_streams,
        .renewal_time = renewal_time,
        .inherited_expiry_time = renewal_time + kLeaderLeaseDuration,
        .inherited_streams = record.leased_streams,
        .silence_duration = record.silence_duration,
        .appended_record = record,
        .entry_index = logged.entry_index,
        .has_lease = true,
        .has_read_only_token = record.has_flag(SessionRecord::kHasReadOnlyToken)};
  }
}

// One connection cannot fill the table, and read-only tokens leave room for other readers.
LeaseHolder* LeaseTable::find_or_add_holder(std::uint64_t holder_id, const Requester& requester) {
  const auto entry = holders_.find(holder_id);
  if (entry != holders_.end() && entry->second.has_lease) {
    return &entry->second;
  }
  std::size_t lease_count = 0;
  std::size_t token_count = 0;
  bool shares_connection = false;
  for (const auto& [other_id, other] : holders_) {
    if (other.has_lease || !other.appended_record.has_flag(SessionRecord::kHasEnded)) {
      ++lease_count;
      token_count += other.has_read_only_token ? 1 : 0;
    }
    shares_connection |= other_id != holder_id && other.connection_id == requester.connection_id;
  }
  if (lease_count >= kMaxLeaseCount || holders_.size() >= kMaxHolderCount ||
      (requester.has_read_only_token && token_count >= kMaxTokenLeaseCount) ||
      (shares_connection && holders_.size() >= kMaxLeaseCount / 2)) {
    mark_rare_branch("volume.read_lease_refused");
    return nullptr;
  }
  LeaseHolder& holder = holders_[holder_id];
  holder.has_read_only_token = requester.has_read_only_token;
  return &holder;
}

bool LeaseTable::record_poll(LeaseHolder& holder, const LeasePoll& poll, bool is_acknowledgement,
                             std::vector<std::uint64_t> stream_ids, Duration now) {
  holder.sequence = poll.sequence;
  if (poll.has_flag(LeasePoll::kEndsLease)) {
    end_lease(holder, now);
    return false;
  }
  if (is_acknowledgement) {
    holder.dropped_index = std::max(holder.dropped_index, poll.dropped_index);
  }
  if (holder.wait && holder.wait->log_index <= holder.dropped_index) {
    end_wait(holder, now);
  }
  std::ranges::sort(stream_ids);
  const bool covers_volume = poll.has_flag(LeasePoll::kCoversVolume);
  if (covers_volume != holder.covers_volume || stream_ids != holder.stream_ids) {
    holder.covers_volume = covers_volume;
    holder.stream_ids = std::move(stream_ids);
    holder.checked_index = 0;
  }
  if (covers_volume) {
    holder.leased_streams = {0, UINT64_MAX};
  } else if (!holder.stream_ids.empty()) {
    holder.leased_streams.add_stream(holder.stream_ids.front());
    holder.leased_streams.add_stream(holder.stream_ids.back());
  }
  if ((holder.wait && now - holder.wait->start_time >= kMaxRenewalLag) ||
      (covers_volume && now < holder.revocation_end_time)) {
    return false;
  }
  // The holder gets its lease with the notice of these entries, so they need not wait for it.
  if (!holder.has_lease) {
    holder.dropped_index = log_.get_last_index();
    ++counters_.lease_count;
  }
  holder.has_lease = true;
  holder.renewal_time = now;
  holder.silence_duration = {};
  has_changed_records_ |= holder.get_record(poll.holder_id) != holder.appended_record;
  return true;
}

void LeaseTable::end_wait(LeaseHolder& holder, Duration now) {
  const Duration delay = now - std::exchange(holder.wait, std::nullopt)->start_time;
  if (delay < kMaxRenewalLag) {
    return;
  }
  holder.delay_sum = get_delay_sum(holder, now) + delay;
  holder.delay_time = now;
  if (holder.delay_sum >= kMaxDelaySum && holder.covers_volume) {
    mark_rare_branch("volume.read_lease_revoked");
    ++counters_.revoked_lease_count;
    holder.delay_sum = {};
    holder.revocation_end_time = now + kLeaseRevocationDuration;
  }
}

void LeaseTable::end_lease(LeaseHolder& holder, Duration now) {
  if (holder.wait) {
    end_wait(holder, now);
  }
  holder.has_lease = false;
  holder.leased_streams = {};
  holder.renewal.reset();
  holder.granted_send_time.reset();
  has_changed_records_ = true;
}

void LeaseTable::expire_leases(Duration now) {
  for (auto& [holder_id, holder] : holders_) {
    const Duration silence_duration = now - holder.renewal_time;
    if (holder.has_lease && silence_duration >= kLeaderLeaseDuration) {
      mark_rare_branch("volume.read_lease_expired");
      ++counters_.expired_lease_count;
      end_lease(holder, now);
    } else if (holder.wait && now - holder.wait->start_time >= kMaxRenewalLag &&
               silence_duration >= holder.silence_duration + kLeaseSilenceLogInterval) {
      holder.silence_duration = silence_duration;
      has_changed_records_ = true;
    }
  }
  // A holder stays for one more lease, so that a poll that its end has overtaken starts no lease.
  std::erase_if(holders_, [now](const auto& entry) {
    const LeaseHolder& holder = entry.second;
    return !holder.has_lease && holder.appended_record.has_flag(SessionRecord::kHasEnded) &&
           !holder.pending_poll && get_delay_sum(holder, now) == Duration::zero() &&
           now >= std::max(holder.revocation_end_time, holder.renewal_time + kLeaderLeaseDuration);
  });
}

bool LeaseTable::must_wait(const LeaseHolder& holder, LogIndex index, Duration now) const {
  const BatchView batch = log_.get_entry(index).get_batch();
  for (std::size_t operation = 0; operation < batch.get_operation_count(); ++operation) {
    const std::uint64_t stream_id = batch.get_operation(operation).extent.stream_id;
    if (holder.covers_volume || std::ranges::binary_search(holder.stream_ids, stream_id) ||
        (now < holder.inherited_expiry_time && holder.inherited_streams.contains(stream_id))) {
      return true;
    }
  }
  return false;
}

LogIndex LeaseTable::find_commit_limit(LogIndex commit_index, Duration now) {
  const LogIndex last_index = log_.get_last_index();
  LogIndex limit = last_index;
  for (auto& [holder_id, holder] : holders_) {
    if (!holder.has_lease) {
      continue;
    }
    LogIndex& index = holder.checked_index;
    index = std::max({index, holder.dropped_index, commit_index});
    while (index < last_index && !must_wait(holder, index + 1, now)) {
      ++index;
    }
    if (index == last_index) {
      holder.wait.reset();
    } else if (!holder.wait) {
      holder.wait = {now, index + 1};
    }
    limit = std::min(limit, index);
  }
  return limit;
}

bool LeaseTable::append_records(
    absl::FunctionRef<std::optional<LogIndex>(SessionRecord)> append_entry) {
  if (!has_changed_records_) {
    return true;
  }
  for (auto& [holder_id, holder] : holders_) {
    const SessionRecord record = holder.get_record(holder_id);
    if (record == holder.appended_record ||
        (!holder.has_lease && holder.appended_record.has_flag(SessionRecord::kHasEnded))) {
      continue;
    }
    const std::optional<LogIndex> index = append_entry(record);
    if (!index) {
      return false;
    }
    holder.appended_record = record;
    holder.entry_index = *index;
  }
  has_changed_records_ = false;
  return true;
}

std::size_t LeaseTable::get_heap_bytes() const {
  std::size_t heap_bytes = holders_.size() * sizeof(Holders::value_type);
  for (const auto& [holder_id, holder] : holders_) {
    heap_bytes += holder.stream_ids.size() * sizeof(std::uint64_t);
  }
  return heap_bytes;
}

}  // namespace ramvol
