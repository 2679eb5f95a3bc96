#include "volume/readers/legacy/reader_table.h"

#include <algorithm>

namespace ramvol {
namespace {

constexpr std::size_t kMaxSubsetCount = 1024;
constexpr std::size_t kReaderHeapBytes = 128;  // With the node of the map.

}  // namespace

ReaderTable::ReaderTable(const ReaderDigest& digest, LogIndex start_index, Duration now)
    : start_digest_(digest),
      start_index_(start_index),
      missing_id_sum_(digest.id_sum),
      missing_expiry_time_(now + kReaderLeaseDuration),
      inherited_expiry_time_(
          now + std::min(kReaderLeaseDuration,
                         digest.missing_expiry_time - digest.expiry_time + kDigestDuration)) {
  expire_readers(now);
}

bool ReaderTable::record_report(const Sender& sender, const ReaderReport& report,
                                StreamRanges ranges, Duration now) {
  if (!readers_.contains(report.reader_id)) {
    const auto shares_connection = [&](const auto& entry) {
      return entry.second.sender.connection_id == sender.connection_id;
    };
    if (readers_.size() >= kMaxReaderCount || (readers_.size() >= kMaxReaderCount / 2 &&
                                               std::ranges::any_of(readers_, shares_connection))) {
      return false;
    }
    // It may still have a lease from the previous leader.
    readers_[report.reader_id] = {.lease_expiry_time = missing_expiry_time_, .sender = sender};
    record_first_report(report);
  }
  Reader& reader = readers_[report.reader_id];
  if (report.sequence >= reader.sequence) {
    reader.sequence = report.sequence;
    reader.current_index = report.current_index;
    reader.expiry_time = now + kRegistrationDuration;
    if (report.renews_lease != 0) {
      reader.lease_expiry_time = now + kReaderLeaseDuration;
    }
    range_count_ += ranges.size() - reader.ranges.size();
    reader.ranges = std::move(ranges);
    update_lease(report.reader_id, reader, now);
  }
  return true;
}

void ReaderTable::record_first_report(const ReaderReport& report) {
  if (!has_missing_readers()) {
    return;
  }
  if (report.is_in_digest != 0) {
    missing_id_sum_ -= report.reader_id;
  } else {
    const std::size_t count = uncertain_id_sums_.size();  // The last one is the sum of all.
    for (std::size_t index = count < kMaxSubsetCount ? 0 : count - 1; index < count; ++index) {
      uncertain_id_sums_.push_back(uncertain_id_sums_[index] + report.reader_id);
    }
  }
  check_completeness();
}

void ReaderTable::check_completeness() {
  if (std::ranges::any_of(uncertain_id_sums_, [this](std::uint64_t sum) {
        return missing_id_sum_ == sum || missing_id_sum_ == sum + expired_id_sum_;
      })) {
    missing_id_sum_ = 0;
  }
  if (!has_missing_readers()) {
    uncertain_id_sums_ = std::vector<std::uint64_t>();
  }
}

void ReaderTable::update_lease(std::uint64_t reader_id, Reader& reader, Duration now) {
  id_sum_ -= reader.has_lease ? reader_id : 0;
  reader.has_lease = !reader.ranges.empty() && now < reader.lease_expiry_time;
  id_sum_ += reader.has_lease ? reader_id : 0;
}

void ReaderTable::expire_readers(Duration now) {
  for (auto entry = readers_.begin(); entry != readers_.end();) {
    update_lease(entry->first, entry->second, now);
    if (now < entry->second.expiry_time) {
      ++entry;
    } else {
      range_count_ -= entry->second.ranges.size();
      entry = readers_.erase(entry);
    }
  }
  if (now >= inherited_expiry_time_) {
    expired_id_sum_ = start_digest_.missing_id_sum;
  }
  const bool had_missing_readers = has_missing_readers();
  if (now >= missing_expiry_time_) {
    missing_id_sum_ = 0;
  }
  check_completeness();
  if (had_missing_readers && !has_missing_readers()) {
    unknown_ranges_expiry_time_ =
        missing_expiry_time_ - kReaderLeaseDuration + kRegistrationDuration;
  }
}

// Passing on the earlier expiry keeps a series of restarts from renewing a dead reader.
ReaderDigest ReaderTable::get_digest(Duration now, GroupTime group_time) const {
  const Duration expiry_time = missing_id_sum_ == start_digest_.missing_id_sum
                                   ? inherited_expiry_time_
                                   : missing_expiry_time_;
  return {get_id_sums().first, missing_id_sum_, group_time + (expiry_time - now),
          group_time + kDigestDuration};
}

bool ReaderTable::has_stale_reader(std::uint64_t stream_id, LogIndex write_index) const {
  return std::ranges::any_of(readers_, [&](const auto& entry) {
    return entry.second.current_index < write_index && entry.second.has_lease &&
           contains_stream(entry.second.ranges, stream_id);
  });
}

// A reader registers a file that is younger than this table by reporting to it.
bool ReaderTable::are_readers_current(const ReaderQuery& query) const {
  return (!has_missing_readers() || query.min_creation_index >= start_index_) &&
         !has_stale_reader(query.stream_id, query.write_index);
}

RegisteredStreams ReaderTable::list_streams(Duration now) const {
  RegisteredStreams streams{.is_incomplete = now < unknown_ranges_expiry_time_};
  const auto add_reader = [&](const StreamRanges& ranges, bool is_pinning, Duration report_age) {
    std::ranges::copy(ranges, std::back_inserter(streams.all_ranges));
    if (is_pinning && !ranges.empty()) {
      std::ranges::copy(ranges, std::back_inserter(streams.pinned_ranges));
      streams.max_report_age = std::max(streams.max_report_age, report_age);
    }
  };
  if (has_missing_readers()) {
    add_reader({{0, UINT64_MAX}}, /*is_pinning=*/true, kRegistrationDuration);
  }
  for (const auto& [reader_id, reader] : readers_) {
    const Duration age = now - (reader.expiry_time - kRegistrationDuration);
    add_reader(reader.ranges, age < kReaderLeaseDuration && !reader.sender.has_read_only_token,
               age);
  }
  for (StreamRanges* ranges : {&streams.all_ranges, &streams.pinned_ranges}) {
    *ranges = merge_ranges(std::move(*ranges), kMaxListedRangeCount);
  }
  return streams;
}

std::size_t ReaderTable::get_heap_bytes() const {
  return readers_.size() * kReaderHeapBytes + range_count_ * sizeof(StreamRange);
}

}  // namespace ramvol
