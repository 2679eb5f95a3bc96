// How a reader of release 0.3.0 registers its open files, and how a writer of that release lists
// them. Later mounts do the same until their group has kReaderSessionFeatureLevel, which replaces
// this with wire/reader_session.h. See journal/bugs/stale-mapping-on-reader.md.
#pragma once

#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/time.h"
#include "wire/reader_session.h"

namespace ramvol {

// How long a registration lasts after its last report.
inline constexpr Duration kRegistrationDuration = 9500ms;

inline constexpr std::size_t kMaxReportRangeCount = 512;
inline constexpr std::size_t kMaxListedRangeCount = 4096;
// The argument of a kListRegisteredStreams whose sender asks about the sessions separately.
inline constexpr std::uint64_t kListOmitsSessions = 1;

struct StreamRange {
  std::uint64_t first_id = 0;
  std::uint64_t last_id = 0;  // Inclusive.
};

// Sorted and disjoint.
using StreamRanges = std::vector<StreamRange>;

// Returns at most `max_count` ranges that cover `ranges`, which may overlap and be in any order.
// Beyond that count, they also cover the smallest gaps.
StreamRanges merge_ranges(std::vector<StreamRange> ranges, std::size_t max_count);
bool contains_stream(const StreamRanges& ranges, std::uint64_t stream_id);
// Returns nothing unless `bytes` are at most `max_count` sorted and disjoint ranges.
std::optional<StreamRanges> decode_ranges(Bytes bytes, std::size_t max_count);

// Followed by the StreamRanges of the open files. A report without any ends the registration.
struct ReaderReport {
  std::uint64_t reader_id = 0;  // Random.
  // The leader ignores a report for another table, which may be a delayed one.
  std::uint64_t table_id = 0;
  std::uint64_t sequence = 0;
  LogIndex current_index = 0;  // The reader's kernel has no page or size from before this write.
  // 1 if the reader is sure that the committed ReaderDigest includes it.
  std::uint32_t is_in_digest = 0;
  std::uint32_t renews_lease = 0;  // 0 or 1.
};

struct ReaderReportResult {
  std::uint64_t table_id = 0;
  LogIndex last_write_index = 0;  // Every later write to the reported files waits for the reader.
};

// Followed by RegisteredStreams::pinned_ranges and then by all_ranges.
struct StreamListHeader {
  Duration max_report_age{};
  std::uint64_t pinned_range_count = 0;
  std::uint64_t is_incomplete = 0;
};

struct RegisteredStreams {
  StreamRanges all_ranges;
  // Their files stay even if that causes ENOSPC. This omits the readers with a read-only token, and
  // those that have been silent for kReaderLeaseDuration.
  StreamRanges pinned_ranges;
  Duration max_report_age{};   // Of the other readers.
  bool is_incomplete = false;  // A silent reader has registered only with an earlier leader.
};

std::vector<std::byte> encode_stream_list(const RegisteredStreams& streams);
std::optional<RegisteredStreams> decode_stream_list(Bytes bytes);

// Tells a new leader when all registered readers have reported to it. Part of the segment format.
struct ReaderDigest {
  std::uint64_t id_sum = 0;  // Of all readers with a lease, modulo 2^64.
  // The part of that sum which had not reported to the previous leader either, and its expiry.
  std::uint64_t missing_id_sum = 0;
  GroupTime missing_expiry_time{};
  GroupTime expiry_time{};  // A lease beyond this would have needed a later digest.
};

static_assert(Record<StreamRange> && Record<ReaderReport> && Record<ReaderReportResult> &&
              Record<StreamListHeader> && Record<ReaderDigest>);

}  // namespace ramvol
