// A node's session with the root leader: it registers, reports what changes, and executes the
// leader's commands. It never deletes or changes a replica by itself, so the data path does not
// depend on it. Not thread-safe.
#pragma once

#include <functional>
#include <string>

#include "control/control_tuning.h"
#include "control/leader_finder.h"
#include "node_agent/direct_path_monitor.h"
#include "node_agent/local_access_table.h"
#include "node_agent/local_state.h"
#include "node_agent/relayed_stream.h"
#include "node_agent/replica_reporter.h"
#include "node_agent/segment_marker.h"

namespace ramvol {

struct NodeAgentOptions {
  NodeInfo node;
  ControlTuning tuning;
  std::function<void(std::uint64_t upgrade_id, const std::string& daemon_path)> request_upgrade;
  std::function<bool()> is_anchor_late = [] { return false; };
};

class RootSession final : private ConnectionHandler {
 public:
  RootSession(Runtime& runtime, ReplicaHost& host, LocalState& local_state,
              const NodeAgentOptions& options);
  ~RootSession() override;

  // Takes a view that came from any node.
  void learn_view(const control::ClusterView& view);

  // Returns whether the leader that has sent `view` should get this node's session.
  [[nodiscard]] bool should_accept_invitation(const control::ClusterView& view);
  // Starts a session with that leader, on `offered_id` unless that is kNoConnection. The caller
  // must then pass that connection's events here, and forget it: this class closes it.
  void accept_invitation(const control::ClusterView& view, ConnectionId offered_id);
  LocalAccessTable& get_access_table() { return access_table_; }
  [[nodiscard]] ConnectionId get_connection_id() const { return connection_id_; }
  [[nodiscard]] bool is_leader_overloaded() const {
    return runtime_.get_time() - options_.tuning.suspect_timeout < overload_time_;
  }
  // The same, or a node has just said so in this node's search. Only clients may be told that,
  // since two nodes would repeat it to each other forever.
  [[nodiscard]] bool has_heard_of_overload() const;
  // Returns until when this epoch's root holds its lease on names, as far as this node knows.
  [[nodiscard]] Time get_lease_end_time() const {
    return lease_epoch_ == local_state_.get_epoch() ? lease_end_time_ : Time::min();
  }

  // For the Gateway.

  [[nodiscard]] bool is_accepted() const { return is_accepted_; }
  [[nodiscard]] const LeaderFinder& get_finder() const { return finder_; }
  [[nodiscard]] bool is_leader_busy() const { return runtime_.get_time() < busy_end_time_; }
  // Returns false if a search for the leader is finding no majority of the root's voters, or if
  // only the session is silent, as on a path that drops large packets.
  [[nodiscard]] bool may_reach_leader() const {
    return finder_.may_reach_quorum() && runtime_.get_time() < stall_time_;
  }
  // Requires an accepted session.
  void send_request(const control::Envelope& envelope);
  // Searches for the leader at once, and keeps the session if that finds the same one.
  void expedite_search();
  // Called when the leader has accepted a session, and when such a session has ended.
  std::function<void()> session_observer;
  // Gets each envelope of an accepted session, after its command is executed.
  std::function<void(control::Envelope&)> answer_observer;
  // For the SessionRelay. Gets the stream id and the encoding of an envelope for another node.
  std::function<void(std::uint64_t, Bytes)> foreign_envelope_observer;
  // Asks the root leader for a control::NodeDirectory, whose entries directory_observer then gets.
  // Returns false if the node has no session.
  bool request_directory(std::uint32_t known_digest);
  std::function<void(Bytes entries)> directory_observer = [](Bytes /*entries*/) {};

  void handle_frame(ConnectionId connection_id, const Frame& frame) override;
  void handle_close(ConnectionId connection_id, CloseReason reason) override;

  [[nodiscard]] Duration get_relay_batch_interval() const;

 private:
  void open_session(const Path& path, ConnectionId offered_id = kNoConnection);
  [[nodiscard]] bool is_awaiting_overloaded_leader(const Address& address) const;
  [[nodiscard]] bool may_be_in_backlog() const;
  [[nodiscard]] bool is_session_broken() const;
  void monitor_direct_path(const control::ClusterView& view);
  void probe_peer(const control::ProbePeer& command);
  void store_lease_request(const control::LeaseRequest& request);
  // Answers the stored request, if there is one.
  void add_lease_grant(control::NodeReport& report);
  void send_previous_records(const control::Registration& registration);
  void close_session();
  void search_leader(Duration delay);
  void log_search_failure();
  void log_warning(const std::string& message);
  void handle_leader(const Path& path);
  void handle_envelope(control::Envelope& envelope);
  void update_relay();
  void execute_command(const control::NodeCommand& command);
  void handle_rejection(const control::Rejection& rejection);
  void schedule_leadership_transfers();
  void create_replica(const control::CreateReplica& command);
  void delete_replica(const control::DeleteReplica& command);
  void skip_command_sequence(std::uint64_t command_sequence);

  void run_scan();
  void schedule_prompt_report(Duration delay);
  void send_reports(ReplicaReporter::Reports replicas, control::NodeReport report = {});
  [[nodiscard]] control::Registration make_registration();
  [[nodiscard]] Duration generate_invitation_wait();

  Runtime& runtime_;
  ReplicaHost& host_;
  LocalState& local_state_;
  const NodeAgentOptions& options_;
  TimerQueue timers_;
  RpcChannel channel_;
  LeaderFinder finder_;
  ReplicaReporter reporter_;
  SegmentMarker marker_;
  DirectPathMonitor path_monitor_{runtime_, [this] { open_session({leader_path_.node_address}); }};
  LocalAccessTable access_table_{host_};
  RelayedStream stream_{runtime_, options_.tuning,
                        std::bind_front(&RootSession::handle_envelope, this)};

  ConnectionId connection_id_{};
  Path leader_path_;
  bool is_accepted_ = false;
  std::uint64_t leader_term_ = 0;  // Of an accepted session.
  TimerId reconnect_timer_;
  TimerId warning_timer_;
  TimerId scan_timer_;
  TimerId prompt_timer_;
  Time heartbeat_time_{};
  Time overload_time_ = Time::min();  // When the leader has last said so.
  Time busy_end_time_{};
  Time stall_time_ = kNever;  // Set if the leader has answered a probe since the last frame.
  Time lease_end_time_ = Time::min();
  std::uint64_t lease_epoch_ = 0;
  std::optional<std::int64_t> lease_request_time_ns_;  // Of this session.
  std::uint32_t unanswered_scan_count_ = 0;  // Scans since the first unanswered heartbeat.
  std::uint64_t refresh_id_ = 0;
  bool is_report_due_ = false;
  bool has_failed_creation_ = false;
  // At the last scan, TCP was retransmitting. The changes of replicas then wait here, where a later
  // state replaces an earlier one, and not in the socket.
  bool is_path_stalled_ = false;
  bool is_full_scan_due_ = false;
  std::uint64_t pending_upgrade_id_ = 0;
  std::string logged_warning_;  // Since the last accepted session.
};

}  // namespace ramvol
