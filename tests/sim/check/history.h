// What the clients of one volume sent and got back. It holds nothing that an application could not
// observe through the public API.
#pragma once

#include <cstdint>
#include <deque>
#include <limits>
#include <optional>
#include <string>
#include <vector>

#include "ramvol/volume_io.h"

namespace ramvol::sim {

// Orders the invocations and completions of one volume in real time.
using EventIndex = std::uint64_t;
inline constexpr EventIndex kPending = std::numeric_limits<EventIndex>::max();

struct Interval {
  EventIndex invocation = 0;
  EventIndex completion = kPending;
};

// A successful attach.
struct AttachmentRecord {
  std::string client_name;
  std::uint64_t writer_term = 0;  // 0 for a read attachment.
  Interval interval;
  bool checks_deadline = true;
  EventIndex release_invocation = kPending;
  // The latest time at which check_attachment() succeeded on a clock that counts pauses.
  EventIndex last_local_check = 0;
  // From here on the attachment has certainly lapsed, because its client was silent for too long.
  EventIndex lapse = kPending;
};

struct WriteOperation {
  Extent extent;
  std::optional<std::string_view> data;  // Empty for a discard.
};

enum class WriteOutcome : std::uint8_t { kAcknowledged, kNoSpace, kRefused, kUnknown };

struct WriteRecord {
  const AttachmentRecord* attachment = nullptr;
  Interval interval;
  std::vector<WriteOperation> operations;
  bool is_dependent = false;  // depends_on_previous, with the previous batch still in flight.
  std::optional<Result<WriteResult>> result;

  [[nodiscard]] WriteOutcome get_outcome() const;
};

// A successful read.
struct ReadRecord {
  const AttachmentRecord* attachment = nullptr;
  Interval interval;
  ReadRequest request;
  ReadResult result;                     // Without the data.
  std::vector<std::uint32_t> checksums;  // One for each extent, unless result.is_unchanged.
};

struct VolumeHistory {
  std::string volume_name;
  std::uint64_t size_bytes = 0;
  std::string initial_page;  // The start of stream 0 of a clone.
  std::deque<AttachmentRecord> attachments;
  std::deque<WriteRecord> writes;  // In the order of invocation.
  std::deque<ReadRecord> reads;
  std::deque<std::string> payloads;  // Those of the writes that are not in the payload pool.
  EventIndex seal_completion = kPending;
  EventIndex last_event_index = 0;

  EventIndex allocate_event_index() { return ++last_event_index; }
};

// A result that describes the volume at one log index: a successful read, or an acknowledged write.
// The index of a retried write may be later than the one at which it applied.
struct Observation {
  Interval interval;
  std::uint64_t log_index = 0;
  std::uint64_t used_bytes = 0;
  const WriteRecord* write = nullptr;  // Exactly one of these is set.
  const ReadRecord* read = nullptr;
};

// Returns them in log_index order.
std::vector<Observation> list_observations(const VolumeHistory& history);

std::string format_observation(const Observation& observation);
std::string format_attachment(const AttachmentRecord& attachment);
std::string format_write(const WriteRecord& write);
std::string format_read(const ReadRecord& read);

}  // namespace ramvol::sim
