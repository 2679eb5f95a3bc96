// What all replicas of one daemon share, above Raft.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <deque>
#include <utility>
#include <vector>

#include "raft/leader.h"
#include "raft/raft_context.h"
#include "segment/page_allocator.h"
#include "volume/copy/copy_chunk_sizer.h"
#include "volume/counters.h"
#include "volume/write_admission.h"
#include "wire/client_messages.h"

namespace ramvol {

// Where a response goes. Without a connection, the request came from this daemon's control plane.
struct Requester {
  // Of a client's requests, only an attach asks for the parameters.
  [[nodiscard]] bool is_attach() const { return asks_for_parameters && !is_forwarded; }

  ConnectionId connection_id{};
  CallTag tag;
  std::uint64_t configuration_version = 0;
  bool asks_for_parameters = false;
  bool has_read_only_token = false;
  // For the audit log, which must name the caller of an attach or a seal also after its connection
  // has closed.
  bool is_grant = false;
  bool is_seal = false;
  Role role = Role::kNone;
  TokenId token_id = kNoToken;
  bool is_forwarded = false;  // A node renews for its readers.
};

struct VolumeContext {
  RaftContext raft;
  LinkTable& copy_links;  // Separate from the peers' links, so that copies never delay heartbeats.
  PageAllocator& allocator;

  // The pages of the segment that are set aside for logs, and those that all logs hold.
  std::uint64_t log_pool_pages = 0;
  std::uint64_t log_pages = 0;
  std::size_t waiting_bytes = 0;  // Of the requests that wait on the heap.
  std::size_t reader_bytes = 0;   // Of the tables of sessions and read leases.
  absl::flat_hash_map<ConnectionId, std::size_t> waiting_write_bytes;  // Has no zero values.
  WriteAdmissionSet write_admission{raft.runtime, raft.flow, raft.tuning.flow.admission_window};
  std::uint64_t copy_request_count = 0;
  std::deque<VolumeId> waiting_copy_targets;  // Each waits for its turn to request a chunk.
  CopyChunkSizer copy_chunk_sizer;
  std::uint64_t applied_write_count = 0;
  double mean_write_pages = 0;  // A moving average over the applied writes.

  DataPlaneCounters counters;
  std::vector<std::pair<CallTag, Verdict>> local_results;
  // Called with each successful answer to an attach.
  std::function<void(const Requester&, const ReplicaStore&)> attach_observer;

  void record_applied_write(std::size_t page_count) {
    constexpr double kSampleWeight = 1.0 / 64;
    ++applied_write_count;
    mean_write_pages += (static_cast<double>(page_count) - mean_write_pages) * kSampleWeight;
  }

  // Then logs keep only min_retained_pages, and what a responsive member has yet to store.
  [[nodiscard]] bool is_memory_short() const {
    return log_pages > log_pool_pages / 2 || allocator.get_available_count() < log_pool_pages / 2;
  }

  // Then leaders throttle writes, which leaves the last quarter of the pool to followers.
  // They must be able to use it without exhausting the memory of a small node.
  [[nodiscard]] bool is_log_pool_full() const {
    return log_pages >= log_pool_pages * 3 / 4 ||
           allocator.get_available_count() < log_pool_pages / 4 + Leader::kMaxRequiredPages;
  }

  // Then logs keep no applied entry. So the entries that one node keeps for another never prevent
  // it from storing that node's or appending its own, and full nodes cannot wait for each other.
  [[nodiscard]] bool is_memory_exhausted() const {
    return allocator.get_available_count() <
           std::max(log_pool_pages / 4, Leader::kMaxRequiredPages);
  }

  // Returns the free memory beyond what a leader needs for the smallest write.
  [[nodiscard]] std::uint64_t get_spare_log_bytes() const {
    const std::uint64_t required_pages = LogStore::kIndexMarginPages + kMaxBatchBytes / kPageSize;
    return (std::max<std::uint64_t>(allocator.get_available_count(), required_pages) -
            required_pages) *
           kPageSize;
  }

  // A queue of requests, which now holds `queue_bytes`, may not grow past what remains free. So it
  // gets at most half of the limit, and the clients of one volume cannot keep out those of another.
  [[nodiscard]] bool can_hold_request(std::size_t queue_bytes, std::size_t request_bytes) const {
    return waiting_bytes + queue_bytes + request_bytes <= raft.tuning.max_waiting_bytes;
  }

  // The same for a table of readers. Those have a limit of their own, so that a backlog of requests
  // ends no session.
  [[nodiscard]] bool can_hold_reader(std::size_t table_bytes, std::size_t poll_bytes) const {
    return reader_bytes + table_bytes + poll_bytes <= raft.tuning.max_waiting_bytes;
  }
  void set_reader_bytes(std::size_t& table_bytes, std::size_t new_bytes) {
    reader_bytes += new_bytes - std::exchange(table_bytes, new_bytes);
  }

  void add_waiting_bytes(std::size_t& queue_bytes, std::size_t request_bytes) {
    queue_bytes += request_bytes;
    waiting_bytes += request_bytes;
  }

  void remove_waiting_bytes(std::size_t& queue_bytes, std::size_t request_bytes) {
    queue_bytes -= request_bytes;
    waiting_bytes -= request_bytes;
  }
};

}  // namespace ramvol
