#include "client/call.h"

#include <algorithm>

namespace ramvol {
namespace {

// Checks the data of a read against the checksums that the replica has stored or computed.
bool is_reply_intact(const Call& call, const Reply& reply) {
  if (call.request.type != RequestType::kRead || reply.response.verdict != Verdict::kOk ||
      reply.response.has_flag(ClientResponse::kIsUnchanged)) {
    return true;
  }
  Bytes checksums = reply.trailer;
  Bytes data = reply.payload;
  bool is_intact = true;
  for (std::size_t index = 0; index < call.request.extent_count; ++index) {
    visit_pieces(load_record<Extent>(call.trailer, index), [&](const Piece& piece) {
      is_intact =
          is_intact && data.size() >= piece.length &&
          consume_record<std::uint32_t>(checksums) == compute_crc32c(data.first(piece.length));
      data = data.subspan(std::min(piece.length, data.size()));
    });
  }
  return is_intact && data.empty();
}

}  // namespace

bool is_misdirected(const ClientResponse& response) {
  return response.verdict == Verdict::kNotLeader || response.verdict == Verdict::kNoReplica;
}

bool needs_retry(const Call& call, const Reply& reply) {
  return reply.response.verdict == Verdict::kRetry || !is_reply_intact(call, reply);
}

}  // namespace ramvol
