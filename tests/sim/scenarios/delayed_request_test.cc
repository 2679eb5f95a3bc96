// An attempt of a root request that a broken path delivers after its call has returned.
#include "sim/cluster/request_replayer.h"
#include "sim/scenarios/clone_scenario.h"

namespace ramvol::sim {
namespace {

// The path on which the first attempt is held.
enum class HeldPath { kClientToLeader, kClientToGateway, kGatewayToLeader };

class DelayedRequest : public testing::TestWithParam<HeldPath>, protected CloneScenario {
 protected:
  // Makes a call from `client`, whose path to the root leader breaks as the request takes it.
  // The call then completes through another node, unless `is_isolated`.
  template <typename Method, typename... Arguments>
  auto call_with_held_attempt(bool is_isolated, Method method, const Arguments&... arguments) {
    const Host& leader = cluster.get_leader(get_root_id());
    const Host* sender =
        GetParam() == HeldPath::kGatewayToLeader ? &first_node : static_cast<const Host*>(&client);
    const Host* receiver = GetParam() == HeldPath::kClientToGateway ? &first_node : &leader;
    bool is_held = false;
    filter_control_messages([&](const Host& source, const Host& destination, const auto& envelope) {
      if (&source == sender && &destination == receiver && envelope.has_request() &&
          !envelope.request().has_probe()) {
        is_held = true;
        network.block_link(source, destination);
        if (is_isolated) {
          network.isolate_host(client);
        }
      }
      return FrameAction::kDeliver;
    });
    auto result = client.call_root(method, arguments...).wait_for_result();
    network.set_frame_filter({});
    EXPECT_TRUE(is_held);
    return result;
  }

  // Returns once the call has taken effect, and the client is isolated without its answer.
  template <typename Method, typename... Arguments>
  auto call_with_lost_answer(Method method, const Arguments&... arguments) {
    filter_control_messages([&](const Host&, const Host& destination, const auto& envelope) {
      const control::Response& response = envelope.response();
      if (&destination == &client && (response.has_done() || response.tenant().has_quota_bytes())) {
        network.isolate_host(client);
        return FrameAction::kDrop;
      }
      return FrameAction::kDeliver;
    });
    auto result = client.call_root(method, arguments...);
    cluster.advance_time(1s);
    network.set_frame_filter({});
    EXPECT_FALSE(result.is_ready());
    return result;
  }

  void restart_root_leader() {
    cluster.get_leader(get_root_id()).crash_daemon();
    cluster.advance_time(500ms);
  }

  void reconnect_client() {
    network.reset_connections(client);
    network.heal_partitions();
  }

  void deliver_held_attempt() {
    network.heal_partitions();
    cluster.advance_time(1s);
  }

  const Host& first_node = GetParam() == HeldPath::kClientToLeader
                               ? cluster.get_leader(get_root_id())
                               : cluster.get_node(5);
  SimulatedClient& client =
      cluster.add_client({.root_client = {.seed_addresses = {first_node.get_address()}}});
};

INSTANTIATE_TEST_SUITE_P(Paths, DelayedRequest,
                         testing::Values(HeldPath::kClientToLeader, HeldPath::kClientToGateway,
                                         HeldPath::kGatewayToLeader));

TEST_P(DelayedRequest, DoesNotRestoreATtl) {
  const VolumeId volume_id = create_files_volume({"volume", {kMiB}}).value().volume_id;
  ASSERT_OK(call_with_held_attempt(false, &RootClient::update_volume, volume_id,
                                   VolumeUpdate{.ttl = 1h}));
  ASSERT_OK(call_root(&RootClient::update_volume, volume_id, VolumeUpdate{.ttl = 0s}));

  deliver_held_attempt();

  EXPECT_EQ(get_volume("volume").ttl_ns(), 0);
}

TEST_P(DelayedRequest, DoesNotRestoreATtlInALaterLeadership) {
  const VolumeId volume_id = create_files_volume({"volume", {kMiB}}).value().volume_id;
  SimulatedNode& leader = cluster.get_leader(get_root_id());
  ASSERT_OK(call_with_held_attempt(false, &RootClient::update_volume, volume_id,
                                   VolumeUpdate{.ttl = 1h}));
  ASSERT_OK(call_root(&RootClient::update_volume, volume_id, VolumeUpdate{.ttl = 0s}));
  // The same daemon leads again, without its memory of the operation.
  for (SimulatedNode* successor : {get_voters(get_root_id())[1], &leader}) {
    const ReplicaId successor_id = successor->get_status(get_root_id())->replica_id;
    cluster.get_leader(get_root_id()).call_data_plane([&](DataPlane& data_plane) {
      data_plane.transfer_leadership(get_root_id(), successor_id);
    });
    cluster.advance_time(500ms);
    ASSERT_EQ(&cluster.get_leader(get_root_id()), successor);
  }

  deliver_held_attempt();

  EXPECT_EQ(get_volume("volume").ttl_ns(), 0);
}

TEST_P(DelayedRequest, DoesNotMoveACacheKeyBack) {
  RequestReplayer replayer(cluster, client);
  const VolumeId old_id = clone_cache({"key"}).route.volume_id;
  ASSERT_OK(write_and_release(old_id, "version1"));
  EXPECT_ERROR(
      call_with_held_attempt(true, &RootClient::publish_cache, "key", old_id, Duration(1h)),
      ErrorCode::kUnknownOutcome);
  const VolumeId new_id = publish_version("key", "version2");

  replayer.replay_attempts(0s);  // Without the close of its connection, which would dequeue it.
  cluster.advance_time(1s);

  EXPECT_EQ(clone_cache({"key"}).route.layers.back().volume_id, new_id);
}

TEST_P(DelayedRequest, DoesNotCreateADeletedVolumeAgain) {
  ASSERT_OK(call_with_held_attempt(false, &RootClient::create_volume,
                                   CreateVolumeOptions{"volume", {kMiB}}));
  ASSERT_OK(call_root(&RootClient::delete_volume, "volume"));
  cluster.advance_time(ControlTuning().deleted_record_retention + 2s);

  deliver_held_attempt();

  EXPECT_ERROR(call_root(&RootClient::find_volume, "volume"), ErrorCode::kNotFound);
}

TEST_P(DelayedRequest, DoesNotRemoveAReplacementNode) {
  SimulatedNode& node = cluster.get_node(6);
  node.kill_anchor();
  ASSERT_OK(call_with_held_attempt(false, &RootClient::remove_node, node.get_name()));
  node.replace_anchor();
  cluster.advance_time(2s);

  deliver_held_attempt();

  EXPECT_EQ(get_node_summary(node).state(), control::NODE_UP);
}

TEST_P(DelayedRequest, DoesNotCancelALaterDrain) {
  const SimulatedNode& node = cluster.get_node(6);
  ASSERT_OK(call_with_held_attempt(false, &RootClient::drain_node, node.get_name(), false));
  ASSERT_OK(call_root(&RootClient::drain_node, node.get_name(), true));

  deliver_held_attempt();

  EXPECT_EQ(get_node_summary(node).state(), control::NODE_DRAINING);
}

TEST_P(DelayedRequest, DoesNotCancelALaterUpgrade) {
  cluster.get_node(1).stop_daemon();  // The upgrade waits, so the root leader does not restart.
  cluster.get_node(2).stop_daemon();
  cluster.advance_time(4s);
  ASSERT_OK(call_with_held_attempt(false, &RootClient::cancel_upgrade));
  ASSERT_OK(call_root(&RootClient::start_upgrade, "/opt/ramvold", 0.1));

  deliver_held_attempt();

  EXPECT_EQ(get_status().upgrade().state(), control::UPGRADE_RUNNING);
}

TEST_P(DelayedRequest, ARetryDoesNotRemoveAReplacementNode) {
  SimulatedNode& node = cluster.get_node(6);
  node.kill_anchor();
  filter_control_messages([&](const Host&, const Host& destination, const auto& envelope) {
    if (&destination == &client && envelope.response().has_done()) {
      network.isolate_host(client);
    }
    return FrameAction::kDeliver;
  });
  const auto removal = client.call_root(&RootClient::remove_node, node.get_name());
  cluster.advance_time(1s);
  network.set_frame_filter({});
  node.replace_anchor();
  cluster.advance_time(2s);
  network.reset_connections(client);
  network.heal_partitions();

  EXPECT_OK(removal.wait_for_result());
  EXPECT_EQ(get_node_summary(node).state(), control::NODE_UP);
}

TEST_P(DelayedRequest, ARetryDoesNotRestoreATtl) {
  const VolumeId volume_id = create_files_volume({"volume", {kMiB}}).value().volume_id;
  const auto update =
      call_with_lost_answer(&RootClient::update_volume, volume_id, VolumeUpdate{.ttl = 1h});
  ASSERT_NE(get_volume("volume").ttl_ns(), 0);
  ASSERT_OK(call_root(&RootClient::update_volume, volume_id, VolumeUpdate{.ttl = 0s}));
  reconnect_client();

  const Result<void> result = update.wait_for_result();
  EXPECT_TRUE(result || result.error().code == ErrorCode::kUnknownOutcome);
  EXPECT_EQ(get_volume("volume").ttl_ns(), 0);
}

TEST_P(DelayedRequest, ARetryConfirmsItsOwnUpdate) {
  const VolumeId volume_id = create_files_volume({"volume", {kMiB}}).value().volume_id;
  const auto update =
      call_with_lost_answer(&RootClient::update_volume, volume_id, VolumeUpdate{.ttl = 1h});
  reconnect_client();

  EXPECT_OK(update.wait_for_result());
}

TEST_P(DelayedRequest, ARetryDoesNotRepeatACancelledDrain) {
  SimulatedNode& node = cluster.get_node(6);
  const auto drain = call_with_lost_answer(&RootClient::drain_node, node.get_name(), true);
  ASSERT_OK(call_root(&RootClient::drain_node, node.get_name(), false));
  reconnect_client();

  EXPECT_ERROR(drain.wait_for_result(), ErrorCode::kUnknownOutcome);
  EXPECT_EQ(get_node_summary(node).state(), control::NODE_UP);
}

TEST_P(DelayedRequest, ARetryDoesNotRepeatADrainThatALaterLeaderHasCancelled) {
  SimulatedNode& node = cluster.get_node(6);
  const auto drain = call_with_lost_answer(&RootClient::drain_node, node.get_name(), true);
  restart_root_leader();
  ASSERT_OK(call_root(&RootClient::drain_node, node.get_name(), false));
  reconnect_client();

  EXPECT_ERROR(drain.wait_for_result(), ErrorCode::kUnknownOutcome);
  EXPECT_EQ(get_node_summary(node).state(), control::NODE_UP);
}

// A known issue: the node's record does not say when its drain has changed.
TEST_P(DelayedRequest, DISABLED_ARetryDoesNotRepeatACancelledDrainInALaterLeadership) {
  SimulatedNode& node = cluster.get_node(6);
  const auto drain = call_with_lost_answer(&RootClient::drain_node, node.get_name(), true);
  ASSERT_OK(call_root(&RootClient::drain_node, node.get_name(), false));
  restart_root_leader();
  reconnect_client();

  EXPECT_ERROR(drain.wait_for_result(), ErrorCode::kUnknownOutcome);
  EXPECT_EQ(get_node_summary(node).state(), control::NODE_UP) << "the node drains again";
}

// The leader never sees the first attempt, which seems to be redirected. Its copy later takes the
// place of a second cancellation.
TEST_P(DelayedRequest, ACopyOfARefusedAttemptDoesNotRepeatACancelledDrain) {
  SimulatedNode& node = cluster.get_node(6);
  control::Request first_attempt;
  int attempt_count = 0;
  network.set_packet_editor([&](const Host& source, const Host& destination, Packet& packet) {
    auto envelope = parse_envelope(packet.get_frame());
    if (envelope && &source == &client && envelope->request().has_drain_node()) {
      control::Request& request = *envelope->mutable_request();
      if (++attempt_count == 1) {
        first_attempt = request;
        request.mutable_attempt()->set_operation_id(1);
        request.mutable_drain_node()->set_name("absent");
      } else if (attempt_count == 4) {
        request = first_attempt;
      }
    } else if (envelope && &destination == &client && attempt_count == 1 &&
               envelope->response().has_error()) {
      envelope->mutable_response()->mutable_redirect();
    } else {
      return;
    }
    packet.content = envelope->SerializeAsString();
    packet.body_bytes = packet.content.size();
  });

  for (const bool is_draining : {true, false, false}) {
    EXPECT_OK(
        client.call_root(&RootClient::drain_node, node.get_name(), is_draining).wait_for_result());
  }

  network.set_packet_editor({});
  EXPECT_GE(attempt_count, 4);
  EXPECT_EQ(get_node_summary(node).state(), control::NODE_UP);
}

TEST_P(DelayedRequest, ARetryConfirmsItsOwnDrainInALaterLeadership) {
  const auto drain =
      call_with_lost_answer(&RootClient::drain_node, cluster.get_node(6).get_name(), true);
  cluster.get_leader(get_root_id()).crash_daemon();
  reconnect_client();

  EXPECT_OK(drain.wait_for_result());
}

TEST_P(DelayedRequest, ARetryStartsAnUpgradeThatAWarmRestartHasLost) {
  ASSERT_OK(call_root(&RootClient::start_upgrade, "/opt/earlier", 0.1));
  ASSERT_OK(call_root(&RootClient::cancel_upgrade));
  cluster.advance_time(1s);
  SimulatedNode& leader = cluster.get_leader(get_root_id());
  filter_control_messages([&](const Host&, const Host& destination, const auto& envelope) {
    return &destination == &leader && envelope.has_request() ? FrameAction::kDrop
                                                             : FrameAction::kDeliver;
  });
  const auto start = client.call_root(&RootClient::start_upgrade, "/opt/ramvold", 0.1);
  cluster.advance_time(10ms);
  network.set_frame_filter({});

  leader.crash_daemon();

  EXPECT_OK(start.wait_for_result());
}

TEST_P(DelayedRequest, ARetryDoesNotStartAnUpgradeAfterALaterOne) {
  cluster.get_node(1).stop_daemon();  // The upgrade waits, so the root leader does not restart.
  cluster.get_node(2).stop_daemon();
  cluster.advance_time(4s);
  const auto start = call_with_lost_answer(&RootClient::start_upgrade, "/opt/ramvold", 0.1);
  ASSERT_OK(call_root(&RootClient::cancel_upgrade));
  ASSERT_OK(call_root(&RootClient::start_upgrade, "/opt/later", 0.1));
  ASSERT_OK(call_root(&RootClient::cancel_upgrade));
  reconnect_client();

  EXPECT_ERROR(start.wait_for_result(), ErrorCode::kUnknownOutcome);
  EXPECT_EQ(get_status().upgrade().state(), control::UPGRADE_CANCELLED);
}

TEST_P(DelayedRequest, ARetryDoesNotCancelALaterUpgrade) {
  cluster.get_node(1).stop_daemon();  // The upgrade waits, so the root leader does not restart.
  cluster.get_node(2).stop_daemon();
  cluster.advance_time(4s);
  const auto cancellation = call_with_lost_answer(&RootClient::cancel_upgrade);
  ASSERT_OK(call_root(&RootClient::start_upgrade, "/opt/ramvold", 0.1));
  reconnect_client();

  EXPECT_ERROR(cancellation.wait_for_result(), ErrorCode::kUnknownOutcome);
  EXPECT_EQ(get_status().upgrade().state(), control::UPGRADE_RUNNING);
}

TEST_P(DelayedRequest, ARetryDoesNotCancelAnUpgradeThatALaterLeaderHasStarted) {
  cluster.get_node(1).stop_daemon();  // The upgrade waits, so the root leader does not restart.
  cluster.get_node(2).stop_daemon();
  cluster.advance_time(4s);
  const auto cancellation = call_with_lost_answer(&RootClient::cancel_upgrade);
  restart_root_leader();
  ASSERT_OK(call_root(&RootClient::start_upgrade, "/opt/ramvold", 0.1));
  reconnect_client();

  EXPECT_ERROR(cancellation.wait_for_result(), ErrorCode::kUnknownOutcome);
}

TEST_P(DelayedRequest, ARetryDoesNotCreateADeletedTenantInALaterLeadership) {
  const auto creation = call_with_lost_answer(&RootClient::create_tenant, "red", kMiB);
  ASSERT_OK(call_root(&RootClient::delete_tenant, "red"));
  restart_root_leader();
  reconnect_client();

  EXPECT_ERROR(creation.wait_for_result(), ErrorCode::kUnknownOutcome);
  EXPECT_ERROR(call_root(&RootClient::find_tenant, "red"), ErrorCode::kNotFound);
}

TEST_P(DelayedRequest, ARetryDoesNotRestoreAQuotaInALaterLeadership) {
  ASSERT_OK(call_root(&RootClient::create_tenant, "red", std::nullopt));
  const auto update = call_with_lost_answer(&RootClient::update_tenant, "red", kMiB);
  ASSERT_OK(call_root(&RootClient::update_tenant, "red", 2 * kMiB));
  restart_root_leader();
  reconnect_client();

  EXPECT_ERROR(update.wait_for_result(), ErrorCode::kUnknownOutcome);
  EXPECT_EQ(call_root(&RootClient::find_tenant, "red").value().quota_bytes(), 2 * kMiB);
}

TEST_P(DelayedRequest, ARetryDoesNotRestoreAQuota) {
  ASSERT_OK(call_root(&RootClient::create_tenant, "red", std::nullopt));
  const auto update = call_with_lost_answer(&RootClient::update_tenant, "red", kMiB);
  ASSERT_OK(call_root(&RootClient::update_tenant, "red", 2 * kMiB));
  reconnect_client();

  EXPECT_ERROR(update.wait_for_result(), ErrorCode::kUnknownOutcome);
  EXPECT_EQ(call_root(&RootClient::find_tenant, "red").value().quota_bytes(), 2 * kMiB);
}

// The deletion does not refuse that publication, because its clone does not watch the key.
TEST_P(DelayedRequest, ARetryDoesNotDeleteALaterPublicationOfAnEarlierClone) {
  publish_version("key", "version1");
  const VolumeId later_id = clone_cache({"other"}).route.volume_id;
  ASSERT_OK(write_and_release(later_id, "version2"));
  const auto deletion = call_with_lost_answer(&RootClient::delete_cache, "key");
  ASSERT_OK(call_root(&RootClient::publish_cache, "key", later_id, Duration(1h)));
  reconnect_client();

  EXPECT_ERROR(deletion.wait_for_result(), ErrorCode::kUnknownOutcome);
  EXPECT_EQ(call_root(&RootClient::list_caches).value().size(), 1);
}

TEST_P(DelayedRequest, APausedCallerDoesNotRepeatACancelledDrain) {
  const std::string name = cluster.get_node(6).get_name();
  const auto drain = call_with_lost_answer(&RootClient::drain_node, name, true);
  client.pause_host();
  ASSERT_OK(call_root(&RootClient::drain_node, name, false));
  cluster.advance_time(12s);
  reconnect_client();
  client.resume_host();

  EXPECT_ERROR(drain.wait_for_result(), ErrorCode::kUnknownOutcome);
}

enum class LostAttemptFault { kWarmRestart, kFailover };

// The root leadership ends before the first attempt of a call has started. Each call directly
// follows an opposite change, which its retry must not take for a later one.
class LostAttempt : public testing::TestWithParam<LostAttemptFault>, protected CloneScenario {
 protected:
  template <typename Method, typename... Arguments>
  auto call_with_lost_attempt(Method method, const Arguments&... arguments) {
    SimulatedNode& leader = cluster.get_leader(get_root_id());
    bool is_lost = false;
    filter_control_messages([&](const Host&, const Host& destination, const auto& envelope) {
      if (&destination != &leader || !envelope.request().has_attempt()) {
        return FrameAction::kDeliver;
      }
      is_lost = true;
      return FrameAction::kDrop;
    });
    const auto call = client.call_root(method, arguments...);
    cluster.advance_time(50ms);
    network.set_frame_filter({});
    EXPECT_TRUE(is_lost);
    if (GetParam() == LostAttemptFault::kWarmRestart) {
      leader.crash_daemon();
    } else {
      leader.pause_host();
    }
    auto result = call.wait_for_result();
    if (GetParam() == LostAttemptFault::kFailover) {
      leader.resume_host();
    }
    return result;
  }

  SimulatedClient& client = cluster.add_client();
};

INSTANTIATE_TEST_SUITE_P(Faults, LostAttempt,
                         testing::Values(LostAttemptFault::kWarmRestart,
                                         LostAttemptFault::kFailover));

TEST_P(LostAttempt, ARetryDrainsANode) {
  const SimulatedNode& node = cluster.get_node(6);
  ASSERT_OK(call_root(&RootClient::drain_node, node.get_name(), true));
  ASSERT_OK(call_root(&RootClient::drain_node, node.get_name(), false));

  EXPECT_OK(call_with_lost_attempt(&RootClient::drain_node, node.get_name(), true));
  EXPECT_EQ(get_node_summary(node).state(), control::NODE_DRAINING);
}

TEST_P(LostAttempt, ARetryCancelsADrain) {
  const SimulatedNode& node = cluster.get_node(6);
  ASSERT_OK(call_root(&RootClient::drain_node, node.get_name(), true));

  EXPECT_OK(call_with_lost_attempt(&RootClient::drain_node, node.get_name(), false));
  EXPECT_EQ(get_node_summary(node).state(), control::NODE_UP);
}

TEST_P(LostAttempt, ARetryStartsAnUpgrade) {
  ASSERT_OK(call_root(&RootClient::start_upgrade, "/opt/earlier", 0.1));
  ASSERT_OK(call_root(&RootClient::cancel_upgrade));

  EXPECT_OK(call_with_lost_attempt(&RootClient::start_upgrade, "/opt/ramvold", 0.1));
  EXPECT_EQ(get_status().upgrade().daemon_path(), "/opt/ramvold");
}

TEST_P(LostAttempt, ARetryCancelsAnUpgrade) {
  ASSERT_OK(call_root(&RootClient::start_upgrade, "/opt/ramvold", 0.1));

  EXPECT_OK(call_with_lost_attempt(&RootClient::cancel_upgrade));
  EXPECT_EQ(get_status().upgrade().state(), control::UPGRADE_CANCELLED);
}

TEST_P(LostAttempt, ARetryCreatesATenant) {
  ASSERT_OK(call_root(&RootClient::create_tenant, "red", std::nullopt));
  ASSERT_OK(call_root(&RootClient::delete_tenant, "red"));

  EXPECT_OK(call_with_lost_attempt(&RootClient::create_tenant, "red", kMiB));
  EXPECT_OK(call_root(&RootClient::find_tenant, "red"));
}

TEST_P(LostAttempt, ARetryUpdatesAQuota) {
  ASSERT_OK(call_root(&RootClient::create_tenant, "red", 2 * kMiB));

  EXPECT_OK(call_with_lost_attempt(&RootClient::update_tenant, "red", kMiB));
  EXPECT_EQ(call_root(&RootClient::find_tenant, "red").value().quota_bytes(), kMiB);
}

TEST_P(LostAttempt, ARetryDeletesAKey) {
  publish_version("key", "version1");

  EXPECT_OK(call_with_lost_attempt(&RootClient::delete_cache, "key"));
  EXPECT_TRUE(call_root(&RootClient::list_caches).value().empty());
}

}  // namespace
}  // namespace ramvol::sim
