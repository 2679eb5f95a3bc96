// Makes a volume that stores only its last page as slow to copy as a full one.
//
// The source answers each request of a first copy pass with that page, or with none if
// the request skips a chunk. The network replaces the
// answer with the chunk that a full volume would have given, without its pages, and charges the
// links for them. So the production code makes as many round trips as for a full volume, with its
// own scheduling, timeouts and changes of source.
#pragma once

#include <map>
#include <utility>

#include "sim/runtime/network.h"
#include "wire/peer_messages.h"

namespace ramvol::sim {

class UnstoredPages {
 public:
  // A PacketEditor.
  void edit_packet(const Host& source, const Host& destination, Packet& packet);

  using BytesByHost = std::map<const Host*, std::uint64_t>;
  BytesByHost sent_bytes;  // Both count only unstored bytes.
  BytesByHost received_bytes;

 private:
  void edit_response(const Host& target, Packet& packet);

  std::map<std::pair<const Host*, std::uint64_t>, CopyRequest> requests_;  // By target and id.
  std::map<VolumeId, PageKey> stored_keys_;
};

}  // namespace ramvol::sim
