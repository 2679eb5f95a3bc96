#include "raft/append_sender.h"

#include "base/coverage.h"

namespace ramvol {
namespace {

// Small payloads share one append, up to this many pages in all.
constexpr std::uint64_t kMaxSharedAppendPages = 15;

}  // namespace

LogIndex send_append(const RaftState& state, ConnectionId connection_id, RaftMessage message,
                     LogIndex last_index, const Member* current_member) {
  const LogStore& log = state.store.log;
  RaftContext& context = state.context;
  absl::InlinedVector<std::byte, 2 * kKiB> trailer;
  context.payload_parts.clear();
  const LogIndex previous_index = message.get_body<Append>().previous_index;
  LogIndex index = previous_index + 1;
  for (;; ++index) {
    const LogEntry& entry = log.get_entry(index);
    const std::size_t payload_bytes = log.collect_payload(entry, context.payload_parts);
    const AppendedEntry record{entry.header, context.get_reportable_age(entry.local_time),
                               static_cast<std::uint32_t>(entry.body.size()),
                               static_cast<std::uint32_t>(payload_bytes)};
    append_bytes(trailer, get_record_bytes(record));
    append_bytes(trailer, entry.body);
    if (index == last_index || entry.page_ids.empty() ||
        log.get_entry(index + 1).page_ids.empty() ||
        log.count_pages(previous_index, index + 1) > kMaxSharedAppendPages) {
      break;
    }
    mark_rare_branch("raft.share_append");
  }
  message.flags |= RaftMessage::kHasEntry;
  if (current_member != nullptr && context.payload_parts.empty()) {
    state.send_message(*current_member, message, trailer);
  } else {
    context.flow.send_frame(connection_id, FrameType::kRaftMessage,
                            {get_record_bytes(message), trailer}, context.payload_parts);
  }
  return index;
}

}  // namespace ramvol
