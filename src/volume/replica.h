// One replica of one volume: its store, its Raft member, and the paths of its requests.
//
// The handlers only record events. process() then applies, answers and sends, once for a whole
// batch of them. The destructor stores nothing.
#pragma once

#include "volume/copy/copy_target.h"
#include "volume/fencing/delayed_call_filter.h"
#include "volume/fencing/renewal_queue.h"
#include "volume/proposer.h"
#include "volume/readers/lease_service.h"
#include "volume/readers/read_queue.h"
#include "volume/repair/page_guard.h"
#include "volume/replica_host.h"

namespace ramvol {

class Replica {
 public:
  // Recovers the replica, and completes an apply that a crash interrupted.
  Replica(VolumeContext& context, SlotIndex slot_index);

  ReplicaStore& get_store() { return store_; }
  RaftNode& get_raft() { return raft_; }
  PageGuard& get_page_guard() { return page_guard_; }
  CopyTarget& get_copy_target() { return copy_target_; }

  // The caller has checked that the sender may make this type of request.
  void handle_request(const Requester& requester, const ClientRequest& request, Bytes trailer,
                      Bytes payload);

  // Proposes a batch of the root group, which has no attachment.
  void propose_unfenced_write(const Requester& requester, const WriteBatch& batch, Bytes body);

  // Stores `parameters`, which the caller has merged with the current ones.
  void update_parameters(const VolumeParameters& parameters);

  void tick(bool is_heartbeat_due);

  // Returns whether the ticks between heartbeats may be skipped, until the next event or
  // until memory is short.
  [[nodiscard]] bool is_quiet() const {
    return raft_.is_quiet() && !store_.is_copying() && !leases_.is_write_waiting();
  }

  // Returns whether work is waiting for memory or a connection, so that it should run in every
  // poll.
  bool process();

  // Sends back all pending requests, before the replica is deleted.
  void abort_requests();

  [[nodiscard]] ReplicaStatus get_status() const;

  // See ReplicaUsage.
  [[nodiscard]] std::uint64_t get_live_bytes() const;
  [[nodiscard]] Duration get_idle_time() const;

 private:
  void handle_write(const Requester& requester, const ClientRequest& request, Bytes body,
                    Bytes payload);
  void handle_read(ReadQueue& queue, const Requester& requester, const ClientRequest& request,
                   Bytes extents);
  // Returns whether `extent` is valid here. Otherwise answers the request.
  bool check_extent(const Requester& requester, const Extent& extent);
  void handle_layer_request(const Requester& requester, const ClientRequest& request,
                            Bytes trailer);
  void handle_attachment_request(const Requester& requester, const ClientRequest& request,
                                 EntryKind kind, Bytes body);
  void handle_exclusive_request(const Requester& requester, ClientRequest request, EntryKind kind,
                                Bytes body);
  void handle_salvage(const Requester& requester, const ClientRequest& request, Bytes trailer);

  // Returns whether a committed entry is waiting for a free page.
  bool apply_committed_entries();
  // Ends the replica's dormancy, and postpones the next.
  void record_activity();
  [[nodiscard]] bool is_idle() const;
  void release_log();
  void load_usage_record();

  VolumeContext& context_;
  ReplicaStore store_;
  RaftNode raft_;
  Responder responder_;
  PageGuard page_guard_;
  ReaderService readers_{context_, raft_, responder_};
  LeaseService leases_{context_, raft_, responder_};
  Proposer proposer_;
  RenewalQueue renewals_{raft_, responder_, proposer_};
  ReadQueue read_queue_;
  std::unique_ptr<ReadQueue> layer_read_queue_;  // From the first read as a layer.
  GroupTime read_time_{};
  UsageRecord usage_record_;
  LogIndex usage_record_index_ = 0;  // The last write that it reflects.
  CopyTarget copy_target_;
  DelayedCallFilter delayed_call_filter_;
  Duration activity_time_ = context_.raft.get_running_time();
  Duration reader_activity_time_ = Duration::min();  // Of the last request without a writer_term.
  bool is_quorum_waiting_ = false;                   // As of the latest heartbeat.
};

}  // namespace ramvol
