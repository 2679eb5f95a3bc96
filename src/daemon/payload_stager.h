// Passes the payload of a large write or append to its replica while the frame is still arriving.
// It decides nothing: the complete frame takes the usual path, and finds its pages already stored.
// A replica stages one frame at a time.
#pragma once

#include <utility>
#include <vector>

#include "daemon/replica_set.h"

namespace ramvol {

class PayloadStager final : private PayloadObserver {
 public:
  PayloadStager(VolumeContext& context, ReplicaSet& replicas);
  ~PayloadStager() override;

  // Releases the pages of frames that take too long. Returns the next deadline.
  Time poll(Time now);

  // Returns whether part of a large write has arrived since the previous call.
  bool take_payload_activity() { return std::exchange(has_received_payload_, false); }

 private:
  struct Staging {
    ConnectionId connection_id;
    VolumeId volume_id;
    Time deadline;
  };

  struct Target {
    Replica* replica = nullptr;  // Null if the frame is unlikely to be appended.
    Bytes body;
    std::size_t operation_count = 0;
  };

  void handle_payload_prefix(ConnectionId connection_id, const PartialFrame& frame) override;
  void handle_frame_end(ConnectionId connection_id) override;

  [[nodiscard]] Target find_write_target(const PartialFrame& frame) const;
  [[nodiscard]] Target find_append_target(const PartialFrame& frame) const;
  bool start_staging(ConnectionId connection_id, const Target& target, std::size_t payload_bytes);
  template <typename Predicate>
  void release_stagings(const Predicate& predicate);

  VolumeContext& context_;
  ReplicaSet& replicas_;
  std::vector<Staging> stagings_;  // Oldest first. At most one for each connection and volume.
  bool has_received_payload_ = false;
};

}  // namespace ramvol
