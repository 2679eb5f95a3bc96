// The target's side of copy passes, by which a replica that is behind the leader's log catches up.
//
// The invariant is that every page which no entry in (applied index, floor] touches is correct. A
// pass fetches the pages written after the applied index and drops the absent ones, and raises the
// floor to each source's applied index before it stores that source's pages. Its end installs the
// state that its first chunk captured. Replaying the log from there to the floor then makes the
// replica complete. The position is in the segment, so a pass survives restarts and changes of
// source. Meanwhile a voter may store new entries in a copy log (raft/copy_log.h).
//
// The pages that the source has discarded may have higher keys than its new ones. So a target that
// exceeds its quota interrupts the pass for a sweep, whose chunks carry no pages and only name the
// absent ranges.
#pragma once

#include <optional>
#include <vector>

#include "raft/raft_node.h"
#include "volume/copy/copy_source_selector.h"
#include "volume/volume_context.h"
#include "wire/copy_chunk.h"

namespace ramvol {

class CopyTarget {
 public:
  CopyTarget(VolumeContext& context, RaftNode& raft)
      : context_(context), raft_(raft), store_(raft.get_state().store) {}

  // Requests the next chunk if a pass is running and its pipeline has space. A learner's first pass
  // only joins the context's waiting_copy_targets, whose consumer calls send_request().
  void request_chunk();
  // Returns the id of the request, or nothing if none is due or its link is not yet open.
  std::optional<std::uint64_t> send_request();

  void handle_chunk(const CopyChunk& chunk, Bytes payload);
  void handle_link_event(Incarnation node);

 private:
  struct PendingRequest {
    std::uint64_t request_id;
    std::uint32_t max_page_count;
    Time send_time;
  };
  [[nodiscard]] PageKey get_first_key() const {
    return sweep_key_.value_or(store_.copy_state->next_key);
  }
  [[nodiscard]] const Member& get_source() const;
  // Returns whether the next request replaces the pending ones.
  [[nodiscard]] bool is_restart_due() const;
  [[nodiscard]] bool is_request_due() const;
  void restart_pipeline(Time now);
  // Returns false if the chunk was not stored.
  bool store_chunk(const CopyChunk& chunk, Bytes payload);
  [[nodiscard]] bool is_voter() const;
  [[nodiscard]] bool is_urgent() const;
  [[nodiscard]] std::uint32_t get_chunk_page_count() const;
  void start_sweep_if_over_quota();
  void erase_absent_pages(const CopyChunk& chunk);
  void store_pages(const CopyChunk& chunk, Bytes payload);
  void finish_pass();

  VolumeContext& context_;
  RaftNode& raft_;
  ReplicaStore& store_;
  std::vector<PendingRequest> requests_;  // At most two, for consecutive chunks from source_node_.
  std::optional<PageKey> sweep_key_;      // Where the running sweep continues.
  bool is_waiting_ = false;               // In waiting_copy_targets.
  CopySourceSelector selector_;
  bool is_source_leader_ = false;  // Follows selector_ once no request is pending.
  Incarnation source_node_;
  Duration retry_time_{};  // In running time.
};

}  // namespace ramvol
