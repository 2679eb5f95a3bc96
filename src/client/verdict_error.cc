#include "client/verdict_error.h"

#include <absl/strings/escaping.h>

#include "base/error.h"

namespace ramvol {

Result<Reply> check_verdict(const VolumeRoute& route, const Result<Reply>& reply) {
  if (!reply || reply->response.verdict == Verdict::kOk) {
    return reply;
  }
  const ClientResponse& response = reply->response;
  switch (response.verdict) {
    case Verdict::kBusy:
      if (route.parameters.is_private()) {
        return make_private_volume_error(route);
      }
      return make_error(
          ErrorCode::kBusy,
          "volume \"{}\" is attached by writer \"{}\" (writer_term={}), with {:.1f} s "
          "left unless it renews; release that writer, or wait for it",
          route.name, absl::CHexEscape(std::string(to_string_view(reply->trailer))),
          response.writer_term,
          std::max(to_seconds(response.expiry_time - response.group_time), 0.0));
    case Verdict::kExpired:
      return make_error(
          ErrorCode::kExpired,
          "the attachment to volume \"{}\" has lapsed (the volume is at "
          "writer_term={}), so the request was refused and never applied; attach again",
          route.name, response.writer_term);
    case Verdict::kNoSpace:
      return make_error(ErrorCode::kNoSpace,
                        "volume \"{}\" with size_bytes={} and used_bytes={} has no space for the "
                        "write, or for one that it depends on; discard data or use a larger volume",
                        route.name, route.parameters.size_bytes, response.used_bytes);
    case Verdict::kUnknownOutcome:
      return make_error(ErrorCode::kUnknownOutcome,
                        "the attachment to volume \"{}\" has expired, and the volume (now at "
                        "writer_term={}) no longer knows whether it applied the write before that",
                        route.name, response.writer_term);
    case Verdict::kSealed:
      return make_error(ErrorCode::kReadOnly, "volume \"{}\" is sealed; attach it for reading",
                        route.name);
    case Verdict::kRetired:
      return make_error(
          ErrorCode::kNotFound, "volume \"{}\" {}", route.name,
          route.parameters.is_deleted != 0
              ? "cannot be attached, because it remains only as a layer of a cache or "
                "clone; mount that, or use `ramvol run --cache`"
              : "was deleted, by a request or at the end of its ttl");
    case Verdict::kNoReplica:
      return make_error(ErrorCode::kNotFound, "replica_id={} of volume \"{}\" does not exist",
                        response.replica_id, route.name);
    case Verdict::kDenied:
      return make_error(ErrorCode::kPermissionDenied,
                        "the token does not allow this operation on volume \"{}\": it may only "
                        "read that volume, or only use its content",
                        route.name);
    default:
      return make_error(ErrorCode::kInvalidArgument,
                        "volume \"{}\" refused a malformed request with verdict={}", route.name,
                        response.verdict);
  }
}

Result<void> check_final_verdict(const VolumeRoute& route, const Call& call,
                                 const Result<Reply>& reply) {
  const Result<Reply> verdict = check_verdict(route, reply);
  const bool is_retirement = call.request.type == RequestType::kRetireByHolder;
  if (verdict || (is_retirement && verdict.error().code == ErrorCode::kNotFound)) {
    return {};
  }
  // After a holder's refusal its attachment has ended, so no other copy of its request can succeed.
  const ErrorCode code = verdict.error().code;
  const bool may_be_applied =
      code == ErrorCode::kNoQuorum
          ? call.first_send_time || call.unanswered_count > 0
          : call.unanswered_count > 0 &&
                (code == ErrorCode::kBusy || code == ErrorCode::kPermissionDenied);
  if (may_be_applied && call.request.type != RequestType::kRelease) {
    return make_error(ErrorCode::kUnknownOutcome, "the {} may or may not be applied: {}",
                      is_retirement ? "deletion" : "seal", format_error(verdict.error()));
  }
  return tl::unexpected(verdict.error());
}

}  // namespace ramvol
