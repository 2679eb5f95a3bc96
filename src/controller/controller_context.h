// What the parts of the controller share, and the ways in which they reach nodes and clients.
#pragma once

#include <set>

#include "base/timer_queue.h"
#include "control/control_tuning.h"
#include "control/encoding.h"
#include "controller/access/request_auditor.h"
#include "controller/attempt_fence.h"
#include "controller/catalog/space_reclaimer.h"
#include "controller/command_sender.h"
#include "controller/load_meter.h"
#include "controller/overload_detector.h"
#include "controller/recovery/grant_waiter.h"
#include "controller/request_map.h"
#include "controller/saturation_detector.h"
#include "controller/state/cluster_state.h"

namespace ramvol {

struct ControllerContext {
  // Sends `command` on the node's current session, once all changes so far have committed. Does
  // nothing if the node has no session. A node executes the commands of a session in call order.
  void send_command(const Node& node, control::NodeCommand command);

  // A node skips every sequence below its watermark, so send its creations in sequence order. A
  // node without a session is invited at once, and gets the creation when it registers.
  void send_creation(const Volume& volume, const PlacedReplica& replica);

  // Answers a request once all changes so far have committed and the leadership is confirmed. If
  // the origin needs the lease, the answer also waits for a round of grants. If the lease has
  // lapsed by then, the client is told to try again.
  void respond(const RequestOrigin& origin, control::Response response);
  void respond_done(const RequestOrigin& origin, const Result<void>& result);
  // Answers a request at once. `response` must assert nothing about the records.
  void send_answer(const RequestOrigin& origin, control::Response response);
  // Adds the keys for the access that the request's sender has to the volume.
  void respond_with_route(const RequestOrigin& origin, control::Route route);

  [[nodiscard]] control::LeaderStatus get_leader_status() const;

  // Returns who has sent a request. After its answer, returns a principal without any right.
  [[nodiscard]] const Principal& get_principal(const RequestOrigin& origin) const;

  // See LoadMeter.
  [[nodiscard]] bool is_busy() const;
  // See LeaderStatus.is_saturated. A leader that has stopped answering is not.
  [[nodiscard]] bool is_saturated() const;
  // Returns whether the deletion of the volume's replicas may wait for other messages.
  [[nodiscard]] bool may_defer_deletion(const Volume& volume) const;

  // See NameLease.
  [[nodiscard]] bool holds_lease() const;
  // Returns whether this root may answer requests for volumes and keys, and expire keys.
  [[nodiscard]] bool serves_names() const { return state.serves_names() && holds_lease(); }

  // Includes the routes of the volume's layers.
  [[nodiscard]] control::Route make_route(const Volume& volume) const;

  // Returns a request with the fields that every placement shares.
  [[nodiscard]] PlacementRequest make_placement_request(const VolumeParameters& parameters) const;

  Runtime& runtime;
  const ControlTuning& tuning;
  TimerQueue& timers;
  RecordStore& store;
  ClusterState& state;
  SessionStreams streams{runtime, timers};
  CommandSender commands{streams, store};
  AttemptFence fence{runtime};
  SpaceReclaimer reclaimer{runtime, state};
  RequestAuditor auditor{runtime, state};
  GrantWaiter grant_waiter;
  OverloadDetector overload;
  SaturationDetector saturation;
  LoadMeter load{tuning.busy_answers_per_second};
  // Set by the Controller. See RequestQueue::finish_request().
  std::function<std::uint32_t(const RequestOrigin&)> finish_request;
  std::uint64_t answered_sequence =
      0;  // The next sequence at the latest response. It is committed.
  std::function<void(Node&)> expedite_session;  // Set by Membership.
  Time lease_end_time = Time::min();            // Set by NameLease.
  Time answer_time = Time::min();               // Of the latest response.
  RequestMap<Principal> open_requests;          // Received and not yet answered.
  std::set<RequestOrigin>
      unplaced_requests;  // Creations among them that have had to wait for nodes.
};

[[nodiscard]] tl::unexpected<Error> make_unknown_node_error(const std::string& name);

}  // namespace ramvol
