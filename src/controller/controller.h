// The control logic of the cluster, for one period of leadership of the root group. Its successor
// loads the same records from the root volume. Not thread-safe.
#pragma once

#include <optional>

#include "controller/access/forwarded_callers.h"
#include "controller/access/secret_rotator.h"
#include "controller/access/token_catalog.h"
#include "controller/membership/refresher.h"
#include "controller/pending_answers.h"
#include "controller/recovery/name_lease.h"
#include "controller/recovery/recovery_tracker.h"
#include "controller/recovery/tombstone_sender.h"
#include "controller/request_queue.h"
#include "controller/summarizer.h"

namespace ramvol {

class Controller {
 public:
  // `view` has the committed members of the root group, and this leader's address and term.
  // `lease_end_time` is what this node knows of its predecessor's NameLease.
  // `view_observer` gets each view that a probed node returns.
  Controller(Runtime& runtime, ReplicaHost& host, const ControlTuning& tuning,
             LeadershipId leadership_id, control::ClusterView view, Time lease_end_time,
             ViewObserver view_observer);

  // Fails if a page of the root volume is corrupt. Otherwise poll() loads the records, in steps.
  Result<void> read_pages() { return store_.read_pages(); }

  // Until then, it takes no requests and has no membership.
  [[nodiscard]] bool is_loaded() const { return parts_.has_value(); }

  // Authorizes the request when it starts. Changes and listings wait for their admission, so that
  // no burst of them delays a heartbeat.
  void handle_request(RequestOrigin origin, const Principal& principal, control::Request request);
  // Takes a report or a forwarded request, which a holder of the cluster secret has sent or
  // relayed.
  void handle_session_envelope(ConnectionId connection_id, control::Envelope& envelope);
  void handle_close(ConnectionId connection_id);

  // Sends `response` once the leadership is confirmed.
  void respond_as_leader(const RequestOrigin& origin, control::Response response);

  // Call after every batch of events. Returns the time of the next call.
  Time poll();

  [[nodiscard]] LeadershipId get_leadership_id() const { return leadership_id_; }
  [[nodiscard]] std::uint64_t get_epoch() const { return state_.get_epoch(); }
  [[nodiscard]] bool has_failed() const { return store_.has_failed(); }

  // Tells the nodes and the waiting clients that this leadership has ended. Destroy it next.
  void resign();

 private:
  // Constructed after the records are loaded.
  struct Parts {
    Parts(ControllerContext& context, const control::ClusterView& view);

    Membership membership;
    NameLease lease;
    RecoveryTracker recovery;
    TombstoneSender tombstones;
    VolumeCreator creator;
    Rebuilder rebuilder;
    Reconciler reconciler;
    Upgrader upgrader;
    Refresher refresher;
    Summarizer summarizer;
    SecretRotator rotator;
    TokenCollector token_collector;
  };

  void load_next_records();
  void handle_forwarded_request(ConnectionId session_id, control::Envelope& envelope);
  void flush_changes(bool has_due_work);
  void adapt_to_load();
  void report_own_load();
  std::vector<Node*> find_own_nodes();
  void transfer_volume_leaderships();
  [[nodiscard]] std::string describe_name_refusal() const;
  void dispatch_request(RequestQueue::Entry entry);
  void queue_request(RequestQueue& queue, RequestQueue::Entry entry);
  void create_volume(const RequestOrigin& origin, const control::CreateVolumeRequest& request,
                     Duration timeout);
  void find_volume(const RequestOrigin& origin, const QualifiedName& name, Duration timeout);
  void delete_volume_by_id(const RequestOrigin& origin, VolumeId volume_id);
  void refuse_attempt(const RequestOrigin& origin);
  void defer_attempt(const RequestOrigin& origin);
  // Returns whether it has stopped at the end of its time slice.
  bool start_queued_requests(RequestQueue& queue);
  [[nodiscard]] bool may_start_attempt(const RequestQueue::Entry& entry);
  [[nodiscard]] bool should_defer_attempt(const RequestQueue::Entry& entry) const;
  void start_attempt(const RequestQueue::Entry& entry);
  // `is_repeated`: an earlier attempt may have started.
  void start_request(const RequestOrigin& origin, const control::Request& request,
                     bool is_repeated);

  Result<Volume*> find_active_volume(const QualifiedName& name);
  Result<Volume*> find_active_volume(VolumeId volume_id);
  void respond_with_route(const RequestOrigin& origin, const Result<Volume*>& volume);
  void inspect_volume(const RequestOrigin& origin, const QualifiedName& name);
  void list_volumes(const RequestOrigin& origin, const QualifiedName& previous_name);
  void finalize_upgrade(const RequestOrigin& origin);
  void remove_node(const RequestOrigin& origin, const std::string& name,
                   std::uint64_t operation_id);
  void respond_after_refresh(const RequestOrigin& origin, const std::vector<Node*>& nodes,
                             std::function<void(control::Response&)> fill_response);

  // In replicated_answers.cc. They answer once every recovery of the root will know of the change.
  void respond_after_deletion(const RequestOrigin& origin, VolumeId volume_id);
  // `version_id` is that of a publication.
  void respond_after_key_change(const RequestOrigin& origin, const QualifiedName& key,
                                std::optional<VolumeId> version_id);
  void respond_after_missed_ends(const RequestOrigin& origin,
                                 const std::vector<VolumeId>& ended_ids, Time deadline);
  // `replaced_id` is 0 if the output has replaced no volume.
  void respond_after_publication(const RequestOrigin& origin, const QualifiedName& name,
                                 VolumeId output_id, VolumeId replaced_id);
  // Runs `function` with the remaining time once check_name_fence() succeeds, or else answers.
  void run_after_name_fence(const RequestOrigin& origin, const QualifiedName& name,
                            Duration timeout, const std::function<void(Duration)>& function);
  // Returns whether the change is not replicated, and a node that lacks it may report soon.
  [[nodiscard]] bool expects_report(VolumeId volume_id);
  void expedite_change(Volume& volume);

  // In output_requests.cc.
  void start_output_request(const RequestOrigin& origin, const control::Request& request,
                            Duration timeout);
  void publish_output(const RequestOrigin& origin, TenantId tenant_id,
                      const control::PublishOutputRequest& request, Duration timeout);

  // In access_requests.cc.
  void start_access_request(const RequestOrigin& origin, const control::Request& request);

  // In tenant_requests.cc.
  void start_tenant_request(const RequestOrigin& origin, const control::Request& request);

  // In clone_requests.cc.
  void start_clone_request(const RequestOrigin& origin, const control::Request& request,
                           Duration timeout);
  // Runs `function` with the remaining time once it is known whether each volume is sealed.
  void run_with_known_seals(const RequestOrigin& origin, std::vector<VolumeId> volume_ids,
                            Duration timeout, const std::function<void(Duration)>& function);
  void store_update(const RequestOrigin& origin, const control::UpdateVolumeRequest& request,
                    Duration timeout);
  void confirm_update(const RequestOrigin& origin, VolumeId volume_id, Duration timeout);
  void clone_volume(const RequestOrigin& origin, const control::CreateVolumeRequest& request,
                    Duration timeout);
  void update_volume(const RequestOrigin& origin, const control::UpdateVolumeRequest& request,
                     Duration timeout);
  void publish_cache(const RequestOrigin& origin, TenantId tenant_id,
                     const control::PublishCacheRequest& request, Duration timeout);

  ReplicaHost& host_;
  OverloadDetector handshake_overload_;
  Time next_transfer_time_{};
  Time return_burst_end_time_{};
  Time next_avoidance_time_{};
  Duration input_interval_{};
  Time batch_start_time_ = kNever;  // Of the first poll that has not flushed its changes.
  LeadershipId leadership_id_;
  control::ClusterView initial_view_;
  ViewObserver view_observer_;
  TimerQueue timers_;
  RecordStore store_;
  ClusterState state_;
  ControllerContext context_;
  ForwardedCallers forwarded_callers_{state_.get_access_table()};
  RequestQueue volume_requests_;
  RequestQueue listing_requests_;
  PendingAnswers pending_answers_{context_};
  std::optional<Parts> parts_;
};

}  // namespace ramvol
