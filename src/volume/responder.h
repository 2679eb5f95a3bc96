// Sends a replica's responses, each with the routing and attachment state that clients track.
#pragma once

#include "raft/raft_node.h"
#include "volume/volume_context.h"

namespace ramvol {

class Responder {
 public:
  Responder(VolumeContext& context, const RaftNode& raft) : context_(context), raft_(raft) {}

  void send_response(const Requester& requester, Verdict verdict, Bytes trailer = {},
                     std::span<const Bytes> payload = {}, std::uint8_t flags = 0,
                     std::uint16_t reader_flags = 0) const;

  // Whether requests of this replica wait for their turn on a link.
  void set_congested(bool is_congested) { is_congested_ = is_congested; }

 private:
  VolumeContext& context_;
  const RaftNode& raft_;
  bool is_congested_ = false;
};

}  // namespace ramvol
