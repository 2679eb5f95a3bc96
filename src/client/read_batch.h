// Reads that went to one server in one flush. They share one probe of a witness (read_witness.h),
// which is sent after all of them began.
#pragma once

#include <optional>
#include <vector>

#include "client/call.h"

namespace ramvol {

// A reply that has arrived before the answer of its witness.
class HeldReply {
 public:
  explicit HeldReply(const Reply& reply)
      : response_(reply.response), trailer_bytes_(reply.trailer.size()) {
    bytes_.reserve(reply.trailer.size() + reply.payload.size());
    bytes_.insert(bytes_.end(), reply.trailer.begin(), reply.trailer.end());
    bytes_.insert(bytes_.end(), reply.payload.begin(), reply.payload.end());
  }

  [[nodiscard]] Reply get_reply() const {
    return {response_, Bytes(bytes_).first(trailer_bytes_), Bytes(bytes_).subspan(trailer_bytes_)};
  }

 private:
  ClientResponse response_;
  std::size_t trailer_bytes_;
  std::vector<std::byte> bytes_;
};

struct ReadBatch {
  // A batch ends with the read that reaches this size, so that a burst uses all replicas.
  static constexpr std::size_t kMaxPages = 32;
  // A larger read is not worth holding, so it is confirmed by its server.
  static constexpr std::size_t kMaxWitnessedPages = 64;

  ReplicaId server_id = kNoReplica;
  ReplicaId witness_id = kNoReplica;  // kNoReplica: the server confirms the reads.
  std::size_t open_page_count = 0;    // Of the reads that are still in the batch. At least 1 each.
  Time send_time{};
  Duration progress_time{};  // In running time: the send, or the server's latest answer.
  std::optional<ClientResponse> witness_response;
  std::vector<HeldReply> held_replies;
};

}  // namespace ramvol
