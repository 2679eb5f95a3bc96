// The sans-IO core of the client: routing, retry, failover and renewal for any number of
// attachments, over connections that they share. Not thread-safe.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "base/tuning.h"
#include "ramvol/volume_io.h"
#include "wire/batch.h"
#include "wire/volume_route.h"

namespace ramvol {

class Dispatcher;

inline constexpr std::uint64_t kDefaultReadCacheBytes = 32 * kMiB;

struct DataClientOptions {
  std::string holder_name;  // Shown to other writers in a kBusy error. At most 63 bytes are kept.
  Duration operation_timeout = 8s;
  std::uint64_t read_cache_bytes = kDefaultReadCacheBytes;  // See ReadCache.
  // The nodes of this machine. The first that answers serves sealed data from its node cache.
  std::vector<Address> local_node_addresses;
  FlowTuning flow_tuning{.min_budget_bytes = 1 * kKiB};
  // Only for tests of the daemon's fencing: makes the client send writes after its own deadline.
  bool skips_deadline_check = false;
};

struct AttachRequest {
  VolumeRoute route;
  bool is_writer = false;
  Duration busy_timeout{};  // How long to wait for another writer before failing with kBusy.
  Duration spent_time{};    // The part of the operation's timeout that has already passed.
  bool is_salvage = false;  // Only that may attach a partial copy.
  // Only for a reader. It gives a block volume a PageLease.
  bool leases_reads = false;
};

// Returns the request for a `route` whose lookup took `lookup_time`. That counts against
// `busy_timeout`, and then against the bound on the time until an attach fails.
AttachRequest make_attach_request(VolumeRoute route, bool is_writer, Duration busy_timeout,
                                  Duration lookup_time);

struct ReplicaDigest {
  Member member;
  bool has_answered = false;
  std::uint64_t digest = 0;  // Of all pages and the attachment state at VerifyResult::log_index.
  std::uint64_t page_count = 0;
  std::uint64_t repaired_page_count = 0;  // Found corrupt by this verification, and repaired.
  std::uint64_t corrupt_page_count = 0;   // Still corrupt.
};

struct SalvageResult {
  LogIndex log_index = 0;
  std::vector<PageKey> corrupt_keys;                      // The copy lacks these pages.
  std::string first_page = std::string(kPageSize, '\0');  // Of stream 0, also if it is corrupt.
};

struct VerifyResult {
  LogIndex log_index = 0;
  std::vector<ReplicaDigest> replicas;
};

// What one replica of a group knows after a majority has confirmed its term.
struct GroupState {
  Configuration configuration;
  ReplicaId leader_id{};  // kNoReplica if a follower answered.
  RaftTerm raft_term{};
  WriterTerm writer_term{};
};

// No callback runs inside the call that registered it. Destroying the client drops the pending
// callbacks. Destroy every VolumeIo before its client.
class DataClient {
 public:
  DataClient(Runtime& runtime, VolumeLocator& locator, DataClientOptions options);
  ~DataClient();

  // Dropping the VolumeIo without release_async() stops the renewal, so the attachment lapses.
  // Operations that are in flight still complete.
  void attach(AttachRequest request, Callback<std::shared_ptr<VolumeIo>> callback);

  // Renews `attachment`, which another DataClient has made, whenever that client is late. Both
  // clients must be idle during this call; afterwards they may run on different threads.
  void start_standby_renewal(VolumeIo& attachment);

  // Makes the volume immutable. Fails with kBusy if a writer is still attached after busy_timeout,
  // or with kUnknownOutcome if a copy of the request may still arrive.
  void seal_volume(VolumeRoute route, Duration busy_timeout, Callback<void> callback);

  // Asks route.leader_hint first. The result does not depend on the root group's record.
  void inspect_group(VolumeRoute route, Callback<GroupState> callback);

  // Has every replica compute a digest at one log index, and check and repair all its pages.
  void verify_volume(VolumeRoute route, Callback<VerifyResult> callback);

  // Copies the most advanced complete replica of `source` that answers, without a quorum, into
  // `target`. The copy may lack acknowledged writes. Needs the cluster secret. With `needs_seal`,
  // only a replica that has applied the seal is copied.
  void salvage_volume(const VolumeRoute& source, bool needs_seal, std::shared_ptr<VolumeIo> target,
                      Callback<SalvageResult> callback);

 private:
  void attach_through_node(AttachRequest request, Callback<std::shared_ptr<VolumeIo>> callback);

  std::unique_ptr<Dispatcher> dispatcher_;
};

}  // namespace ramvol
