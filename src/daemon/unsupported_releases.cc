#include "daemon/unsupported_releases.h"

#include "base/error.h"
#include "segment/layout.h"
#include "wire/client_messages.h"
#include "wire/entry.h"
#include "wire/frame_type.h"

namespace ramvol {
namespace {

// The name of a volume's holder is the only text of a replica that those clients show.
constexpr std::string_view kUpgradeStep = "(this ramvol is too old; upgrade it to 0.3.0 or later)";
static_assert(kUpgradeStep.size() <= kMaxHolderNameBytes);

std::optional<ClientRequest> parse_request(const Frame& frame) {
  Bytes body = frame.body;
  return frame.type == FrameType::kClientRequest ? consume_record<ClientRequest>(body)
                                                 : std::nullopt;
}

}  // namespace

// The recovery of those releases clears undo_checksum. See SegmentHeader.
Result<void> check_previous_release(Bytes memory) {
  const auto header = load_record<SegmentHeader>(memory);
  if (header.magic == kSegmentMagic && header.generation > 0 && header.undo_checksum == 0) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "this node's previous daemon is older than release 0.3.0; upgrade the cluster "
        "to 0.3.0 first, and then to this release");
  }
  return {};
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
                 {get_record_bytes(response), to_bytes(kUpgradeStep)}, {});
  }
}

}  // namespace ramvol
