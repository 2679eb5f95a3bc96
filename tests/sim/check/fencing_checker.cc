#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "sim/check/history_checker.h"

namespace ramvol::sim {
namespace {

CheckFailure check_grants(const VolumeHistory& history, bool has_accurate_clocks) {
  for (const AttachmentRecord& earlier : history.attachments) {
    if (earlier.writer_term == 0) {
      continue;
    }
    if (earlier.interval.invocation > history.seal_completion) {
      return fmt::format("{} began after the seal", format_attachment(earlier));
    }
    for (const AttachmentRecord& later : history.attachments) {
      if (&later == &earlier || later.writer_term < earlier.writer_term) {
        continue;
      }
      if (later.writer_term == earlier.writer_term ||
          later.interval.completion < earlier.interval.invocation) {
        return fmt::format("writer_term does not increase from {} to {}", format_attachment(later),
                           format_attachment(earlier));
      }
      if (has_accurate_clocks && earlier.checks_deadline &&
          later.interval.completion < earlier.last_local_check) {
        return fmt::format("{} passed check_attachment() at event={}, after {}",
                           format_attachment(earlier), earlier.last_local_check,
                           format_attachment(later));
      }
    }
  }
  return {};
}

// Returns the first event after which a write attachment has certainly been replaced.
EventIndex find_attachment_end(const VolumeHistory& history, const AttachmentRecord& attachment) {
  EventIndex end = kPending;
  for (const AttachmentRecord& other : history.attachments) {
    if (other.writer_term > attachment.writer_term) {
      end = std::min(end, other.interval.completion);
    }
  }
  return end;
}

CheckFailure check_attachment_ends(const VolumeHistory& history) {
  std::map<const AttachmentRecord*, EventIndex> ends;
  for (const AttachmentRecord& attachment : history.attachments) {
    ends[&attachment] =
        attachment.writer_term == 0 ? kPending : find_attachment_end(history, attachment);
  }
  for (const WriteRecord& write : history.writes) {
    const EventIndex end =
        std::min({ends[write.attachment], write.attachment->lapse,
                  write.attachment->release_invocation, history.seal_completion});
    if (write.get_outcome() == WriteOutcome::kAcknowledged &&
        (write.attachment->writer_term == 0 || write.interval.invocation > end)) {
      return fmt::format("{} succeeded, although its right to write ended at event={}",
                         format_write(write), end);
    }
  }
  for (const ReadRecord& read : history.reads) {
    if (read.interval.invocation > ends[read.attachment]) {
      return fmt::format("{} succeeded, although its attachment ended at event={}",
                         format_read(read), ends[read.attachment]);
    }
    if (read.interval.invocation > history.seal_completion && !read.result.is_sealed) {
      return fmt::format("{} began after the seal at event={}", format_read(read),
                         history.seal_completion);
    }
  }
  return {};
}

CheckFailure check_log_indexes(const VolumeHistory& history) {
  const std::vector<Observation> observations = list_observations(history);
  const Observation* latest = nullptr;  // The last to begin among those with a lower log_index.
  for (auto lower = observations.begin(); const Observation& observation : observations) {
    for (; lower->log_index < observation.log_index; ++lower) {
      if (latest == nullptr || lower->interval.invocation > latest->interval.invocation) {
        latest = &*lower;
      }
    }
    if (latest != nullptr && observation.interval.completion < latest->interval.invocation) {
      return fmt::format("log_index decreases from {} to {}", format_observation(observation),
                         format_observation(*latest));
    }
  }
  return {};
}

}  // namespace

CheckFailure check_fencing(const VolumeHistory& history, bool has_accurate_clocks) {
  CheckFailure failure = check_grants(history, has_accurate_clocks);
  if (!failure) {
    failure = check_attachment_ends(history);
  }
  return failure ? failure : check_log_indexes(history);
}

}  // namespace ramvol::sim
