#include "daemon/unsupported_releases.h"

#include "base/error.h"
#include "base/feature_level.h"
#include "control/records.pb.h"
#include "control/supported_releases.h"
#include "segment/segment.h"
#include "wire/client_messages.h"
#include "wire/entry.h"
#include "wire/frame_type.h"

namespace ramvol {
namespace {

static_assert(kOldClientNotice.size() <= kMaxHolderNameBytes);

std::optional<ClientRequest> parse_request(const Frame& frame) {
  Bytes body = frame.body;
  return frame.type == FrameType::kClientRequest ? consume_record<ClientRequest>(body)
                                                 : std::nullopt;
}

}  // namespace

// The mark of the segment does not suffice: an interrupted finalization leaves it in a cluster of
// level 2.
Result<void> check_stored_cluster(Bytes memory) {
  control::LocalRecord record;
  if (load_record<SegmentHeader>(memory).layout_version > kMinFeatureLevel ||
      !record.ParseFromString(Segment::read_committed_node_record(memory)) ||
      record.view().cluster_id().empty()) {
    return {};
  }
  return check_cluster_level(record.view()).map_error([](Error error) {
    error.message += "; if that is done, this node has yet to reach the root leader";
    return error;
  });
}

bool is_from_unsupported_release(const Frame& frame, bool has_flow_options) {
  if (!has_flow_options) {
    return true;
  }
  const std::optional<ClientRequest> request = parse_request(frame);
  return request && (request->type == RequestType::kGrant || request->type == RequestType::kSeal) &&
         request->writer_term == WriterTerm{};
}

void refuse_unsupported_release(Runtime& runtime, ConnectionId connection_id, const Frame& frame) {
  if (const std::optional<ClientRequest> request = parse_request(frame)) {
    const ClientResponse response{
        .tag = request->tag, .replica_id = request->replica_id, .verdict = Verdict::kBusy};
    runtime.send(connection_id, FrameType::kClientResponse,
                 {get_record_bytes(response), to_bytes(kOldClientNotice)}, {});
  }
}

}  // namespace ramvol
