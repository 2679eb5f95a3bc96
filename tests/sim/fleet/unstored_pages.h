// Makes a volume that stores only its last page as slow to copy as a full one.
//
// The network directs each request of a first copy pass, except the last, to the empty range behind
// that page. It gives the answer the range that a full volume's would have had, and charges the
// links for its pages. So the production code makes as many round trips as for a full volume, with
// its own scheduling, timeouts and changes of source. The unstored pages take no credit.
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

  std::map<VolumeId, PageKey> stored_keys;  // Other volumes are copied as they are.

  using BytesByHost = std::map<const Host*, std::uint64_t>;
  BytesByHost sent_bytes;  // Both count only unstored bytes.
  BytesByHost received_bytes;

 private:
  struct UnstoredChunk {
    PageKey first_key;
    std::uint64_t page_count = 0;
    bool is_replaced = false;  // The stored page follows this chunk.
  };

  void edit_request(const Host& target, Packet& packet);
  void edit_response(const Host& target, Packet& packet);

  std::map<std::pair<const Host*, std::uint64_t>, UnstoredChunk>
      chunks_;  // By target and request id.
};

}  // namespace ramvol::sim
