#include "sim/check/history.h"

#include <fmt/format.h>

#include <algorithm>

namespace ramvol::sim {
namespace {

std::string format_interval(const Interval& interval) {
  return interval.completion == kPending
             ? fmt::format("events={}..", interval.invocation)
             : fmt::format("events={}..{}", interval.invocation, interval.completion);
}

std::string format_extent(const Extent& extent) {
  return fmt::format("{}:{}+{}", extent.stream_id, extent.offset, extent.length);
}

}  // namespace

WriteOutcome WriteRecord::get_outcome() const {
  if (!result || (!*result && result->error().code == ErrorCode::kUnknownOutcome)) {
    return WriteOutcome::kUnknown;
  }
  if (*result) {
    return WriteOutcome::kAcknowledged;
  }
  return result->error().code == ErrorCode::kNoSpace ? WriteOutcome::kNoSpace
                                                     : WriteOutcome::kRefused;
}

std::vector<Observation> list_observations(const VolumeHistory& history) {
  std::vector<Observation> observations;
  for (const WriteRecord& write : history.writes) {
    if (write.get_outcome() == WriteOutcome::kAcknowledged) {
      const WriteResult& result = **write.result;
      observations.push_back(
          {write.interval, result.log_index, result.used_bytes, &write, nullptr});
    }
  }
  for (const ReadRecord& read : history.reads) {
    observations.push_back(
        {read.interval, read.result.log_index, read.result.used_bytes, nullptr, &read});
  }
  std::ranges::stable_sort(observations, {}, &Observation::log_index);
  return observations;
}

std::string format_observation(const Observation& observation) {
  return observation.write != nullptr ? format_write(*observation.write)
                                      : format_read(*observation.read);
}

std::string format_attachment(const AttachmentRecord& attachment) {
  return fmt::format("attach[{} writer_term={} {}]", attachment.client_name, attachment.writer_term,
                     format_interval(attachment.interval));
}

std::string format_write(const WriteRecord& write) {
  std::string text = fmt::format("write[{} writer_term={} {} is_dependent={}",
                                 write.attachment->client_name, write.attachment->writer_term,
                                 format_interval(write.interval), write.is_dependent);
  for (const WriteOperation& operation : write.operations) {
    text += fmt::format(" {}{}", operation.data ? "" : "discard ", format_extent(operation.extent));
  }
  if (!write.result) {
    return text + "]";
  }
  if (!*write.result) {
    return text + fmt::format(" -> {}]", format_error(write.result->error()));
  }
  return text + fmt::format(" -> log_index={} used_bytes={}]", (*write.result)->log_index,
                            (*write.result)->used_bytes);
}

std::string format_read(const ReadRecord& read) {
  std::string text = fmt::format("read[{} writer_term={} {}", read.attachment->client_name,
                                 read.attachment->writer_term, format_interval(read.interval));
  for (const Extent& extent : read.request.extents) {
    text += " " + format_extent(extent);
  }
  if (read.request.unchanged_since_index) {
    text += fmt::format(" unchanged_since_index={}", *read.request.unchanged_since_index);
  }
  return text + fmt::format(" -> log_index={} used_bytes={} is_unchanged={} is_sealed={}]",
                            read.result.log_index, read.result.used_bytes, read.result.is_unchanged,
                            read.result.is_sealed);
}

}  // namespace ramvol::sim
