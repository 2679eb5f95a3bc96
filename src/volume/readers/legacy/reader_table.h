// The registrations of a volume's readers (wire/legacy_registration.h), in the memory of one
// leadership.
//
// The log has only the sum of the readers' ids. A new table lacks readers until the ids that have
// reported to it reach that sum, or else for kReaderLeaseDuration. Performs no I/O. Each `now` is
// running time, so that a paused leader expires nothing before it learns of its successor. The
// age of a digest does not count, because group time follows any clock that jumps ahead.
#pragma once

#include <map>

#include "base/runtime.h"
#include "wire/legacy_registration.h"
#include "wire/volume_state.h"

namespace ramvol {

class ReaderTable {
 public:
  static constexpr std::size_t kMaxReaderCount = 4096;
  // From the stamp of a digest to its expiry_time.
  static constexpr Duration kDigestDuration = kRenewalInterval + kReaderLeaseDuration;

  using IdSums = std::pair<std::uint64_t, std::uint64_t>;  // The first two of a ReaderDigest.

  struct Sender {
    ConnectionId connection_id{};
    bool has_read_only_token = false;
  };

  // `digest` is that of the log up to `start_index`, which includes the leader's first entry.
  ReaderTable(const ReaderDigest& digest, LogIndex start_index, Duration now);

  // Returns false if the table is full, or half full and `sender` has another reader.
  // Ignores a report that a later one has overtaken.
  bool record_report(const Sender& sender, const ReaderReport& report, StreamRanges ranges,
                     Duration now);
  void expire_readers(Duration now);

  [[nodiscard]] IdSums get_id_sums() const { return {id_sum_ + missing_id_sum_, missing_id_sum_}; }
  [[nodiscard]] ReaderDigest get_digest(Duration now, GroupTime group_time) const;
  [[nodiscard]] bool has_missing_readers() const { return missing_id_sum_ != 0; }
  [[nodiscard]] bool is_empty() const { return readers_.empty() && !has_missing_readers(); }
  [[nodiscard]] bool has_registrations() const { return range_count_ > 0 || has_missing_readers(); }
  // Returns whether a known reader has a lease on the stream, and has not reported `write_index`.
  [[nodiscard]] bool has_stale_reader(std::uint64_t stream_id, LogIndex write_index) const;
  // The opposite, and also for the missing readers.
  [[nodiscard]] bool are_readers_current(const ReaderQuery& query) const;
  // A missing reader can have any stream open.
  [[nodiscard]] RegisteredStreams list_streams(Duration now) const;
  [[nodiscard]] std::size_t get_heap_bytes() const;

 private:
  struct Reader {
    StreamRanges ranges;  // Empty after the registration has ended. Its sequence still counts.
    std::uint64_t sequence = 0;
    LogIndex current_index = 0;
    Duration expiry_time{};
    Duration lease_expiry_time{};
    bool has_lease = false;  // As of the last update_lease().
    Sender sender;           // Of its first report.
  };

  void record_first_report(const ReaderReport& report);
  void update_lease(std::uint64_t reader_id, Reader& reader, Duration now);
  void check_completeness();

  std::map<std::uint64_t, Reader> readers_;
  std::uint64_t id_sum_ = 0;  // Of the readers with has_lease.
  std::size_t range_count_ = 0;
  Duration unknown_ranges_expiry_time_{};  // Of the missing readers whose leases have expired.

  ReaderDigest start_digest_;
  LogIndex start_index_;
  std::uint64_t missing_id_sum_;
  Duration missing_expiry_time_;
  Duration inherited_expiry_time_;    // Of start_digest_.missing_id_sum.
  std::uint64_t expired_id_sum_ = 0;  // start_digest_.missing_id_sum, once that has expired.
  // The sums of subsets of the readers that do not know whether start_digest_ includes them.
  std::vector<std::uint64_t> uncertain_id_sums_ = {0};
};

}  // namespace ramvol
