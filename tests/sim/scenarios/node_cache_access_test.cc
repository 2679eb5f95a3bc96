// The node cache gives a caller only what a replica would give it.
#include "sim/cluster/raw_connection.h"
#include "sim/runtime/frame_description.h"
#include "sim/scenarios/node_cache_scenario.h"

namespace ramvol::sim {
namespace {

class NodeCacheAccess : public testing::Test, protected NodeCacheScenario {
 protected:
  NodeCacheAccess() {
    start_job(node, red, plan);
    EXPECT_TRUE(wait_for_jobs());
  }

  // Sends one kCachedRead of the first page to `node`. Returns nothing if it gets no answer.
  std::optional<Verdict> read_as(const Principal& principal, const VolumeRoute& route,
                                 std::optional<LayerKey> layer_key = {}) {
    RawConnection connection(cluster.add_client({.principal = principal}), node);
    std::optional<Verdict> verdict;
    connection.response_observer = [&](const ClientResponse& response, Bytes payload) {
      if (response.tag.call_id == 1) {
        verdict = response.verdict;
        EXPECT_EQ(payload.empty(), verdict != Verdict::kOk);
      }
    };
    std::string trailer(to_string_view(get_record_bytes(list_replica_nodes(route.configuration))));
    trailer += to_string_view(get_record_bytes(Extent{1, 0, kPageSize}));
    trailer += to_string_view(layer_key ? Bytes() : get_key_bytes(route.volume_key));
    connection.send_request({.tag = {.call_id = 1},
                             .volume_id = route.volume_id,
                             .attachment_id = layer_key.value_or(LayerKey{}),
                             .type = RequestType::kCachedRead,
                             .flags = layer_key ? ClientRequest::kIsLayerRead : std::uint8_t{},
                             .extent_count = 1},
                            to_bytes(trailer));
    std::ignore = cluster.wait_until([&] { return verdict.has_value(); }, 3s);
    return verdict;
  }

  static const Principal& get_principal(const Caller& caller) {
    return caller.client->get_options().principal;
  }

  ReadPlan create_clone_plan() {
    ReadPlan clone_plan = plan;
    clone_plan.route = create_as(red, {.name = "clone", .parent_name = "hot"}).value();
    clone_plan.reads_parent = true;
    return clone_plan;
  }

  SimulatedNode& node = *other_nodes[0];
};

TEST_F(NodeCacheAccess, NeedsTheCallersOwnKeyForACachedVolumeOrLayer) {
  const VolumeRoute layer = create_clone_plan().route.layers.back();
  VolumeRoute keyless_route = plan.route;
  keyless_route.volume_key = {};
  EXPECT_EQ(read_as(get_principal(red), plan.route), Verdict::kOk);
  EXPECT_EQ(read_as(get_principal(red), layer, layer.layer_key), Verdict::kOk);

  // The permits of `red` are still valid, so only this node's own check can refuse the first two.
  EXPECT_EQ(read_as(get_principal(red), keyless_route), Verdict::kDenied);
  EXPECT_EQ(read_as(get_principal(red), layer, LayerKey{1, 2}), Verdict::kDenied);
  for (const Caller& other : {create_tenant("blue"), add_token_holder("red", {"other-*"})}) {
    EXPECT_EQ(read_as(get_principal(other), plan.route), Verdict::kDenied);
    EXPECT_EQ(read_as(get_principal(other), layer, layer.layer_key), Verdict::kDenied);
  }
}

TEST_F(NodeCacheAccess, GivesTheTokenOfACloneOnlyItsLayers) {
  ReadPlan clone_plan = create_clone_plan();
  const ReadPlan unrelated_plan = create_sealed_volume(red, "unrelated", {{1, 0, kPageSize}});
  EXPECT_EQ(read_as(get_principal(red), unrelated_plan.route), Verdict::kOk);
  const IssuedToken token =
      red.call_root(&RootClient::create_token, CreateTokenOptions{clone_plan.route.volume_id, true})
          .value();
  const Principal& holder = token.credential.principal;
  clone_plan.route = token.route;

  start_job(node, {&cluster.add_client({.principal = holder})}, clone_plan);

  ASSERT_TRUE(wait_for_jobs());
  EXPECT_EQ(sum_direct_read_bytes(), 0);
  EXPECT_EQ(read_as(holder, token.route.layers.back()), Verdict::kDenied);
  EXPECT_EQ(read_as(holder, unrelated_plan.route, token.route.layers.back().layer_key),
            Verdict::kDenied);
}

TEST_F(NodeCacheAccess, EndsWithTheRevocationOfTheToken) {
  ASSERT_OK(call_root(&RootClient::revoke_token, red.get_token_id()));

  jobs[0].repeat_reads();

  ASSERT_TRUE(cluster.wait_until([&] { return jobs[0].is_finished(); }));
  EXPECT_EQ(jobs[0].error.value().code, ErrorCode::kPermissionDenied);
  EXPECT_EQ(jobs[0].completed_count, 0);
}

TEST_F(NodeCacheAccess, EndsWithThePermitOnANodeThatHasMissedTheRevocation) {
  filter_control_messages([&](const Host&, const Host& destination, const auto& envelope) {
    return &destination == &node && envelope.command().has_update_access() ? FrameAction::kDrop
                                                                           : FrameAction::kDeliver;
  });
  EXPECT_ERROR(call_root(&RootClient::revoke_token, red.get_token_id()),
               ErrorCode::kUnknownOutcome);
  // The permit of another caller must not count.
  VolumeRoute keyless_route = plan.route;
  keyless_route.volume_key = {};
  ASSERT_EQ(read_as(Principal::make_node(), keyless_route), Verdict::kOk);

  EXPECT_EQ(read_as(get_principal(red), plan.route), Verdict::kRetry);
  network.set_frame_filter(nullptr);
}

TEST_F(NodeCacheAccess, EndsWithThePermitAfterADeletionExceptForTheClones) {
  const ReadPlan clone_plan = create_clone_plan();
  const VolumeRoute& layer = clone_plan.route.layers.back();
  ASSERT_OK(red.call_root(&RootClient::delete_volume, "hot"));
  cluster.advance_time(node_cache_tuning::kPermitDuration);

  EXPECT_EQ(read_as(get_principal(red), layer, layer.layer_key), Verdict::kOk);
  EXPECT_EQ(read_as(get_principal(red), plan.route), Verdict::kRetry);
  jobs[0].repeat_reads();
  ASSERT_TRUE(cluster.wait_until([&] { return jobs[0].is_finished(); }));
  EXPECT_EQ(jobs[0].error.value().code, ErrorCode::kNotFound);

  ASSERT_OK(red.call_root(&RootClient::delete_volume, "clone"));
  ASSERT_TRUE(wait_for_volumes({}));
  cluster.advance_time(node_cache_tuning::kPermitDuration);
  EXPECT_EQ(read_as(get_principal(red), layer, layer.layer_key), Verdict::kRetry);
}

TEST_F(NodeCacheAccess, IsRefusedForAVolumeThatIsNotSealed) {
  const VolumeRoute route = create_as(red, {"live", {kMiB}}).value();

  EXPECT_EQ(read_as(get_principal(red), route), Verdict::kRetry);
}

// As from the client of another cluster that has the same secret, and the same volume ids.
TEST_F(NodeCacheAccess, IsRefusedForTheSameVolumeIdOnNodesThatTheRootDoesNotList) {
  VolumeRoute foreign_route = plan.route;
  const SimulatedClient& foreign_host = cluster.add_client();
  for (Member& member : foreign_route.configuration.members) {
    member.incarnation.high ^= 1;
    member.address = foreign_host.get_address();
  }

  EXPECT_EQ(read_as(get_principal(red), foreign_route), Verdict::kRetry);
}

// As after two forced recoveries of one root, whose volumes can have the same ids.
TEST_F(NodeCacheAccess, ServesNoChunkOfOtherContentsWithTheSameVolumeId) {
  network.set_packet_editor([](const Host&, const Host&, Packet& packet) {
    if (packet.frame_type == FrameType::kCacheResponse) {
      packet.content[offsetof(NodeCacheResponse, content_id)] ^= 1;
    }
  });
  cluster.advance_time(node_cache_tuning::kPermitDuration);

  EXPECT_EQ(read_as(get_principal(red), plan.route), Verdict::kRetry);
  network.set_packet_editor(nullptr);
}

TEST_F(NodeCacheAccess, IsRefusedToATokenOfRelease030) {
  VolumeRoute keyless_route = plan.route;
  keyless_route.volume_key = {};

  EXPECT_EQ(read_as(Principal::make_volume_holder(volume_id), keyless_route), Verdict::kRetry);
}

TEST_F(NodeCacheAccess, PassesTheCallersTicketToEveryNode) {
  std::set<std::string> tickets;
  std::set<CacheTier> tiers;
  network.set_frame_filter([&](const Host&, const Host&, const Frame& frame) {
    if (frame.type == FrameType::kCacheRequest) {
      tiers.insert(load_record<NodeCacheRequest>(frame.body).tier);
      tickets.emplace(to_string_view(frame.body.subspan(sizeof(NodeCacheRequest))));
    }
    return FrameAction::kDeliver;
  });

  start_job_on_each_node();

  ASSERT_TRUE(wait_for_jobs());
  network.set_frame_filter(nullptr);
  EXPECT_EQ(tiers.size(), 3);
  EXPECT_THAT(tickets, testing::ElementsAre(get_principal(red).ticket));
}

TEST_F(NodeCacheAccess, IsCheckedAgainByEachOwnerAndReplica) {
  network.set_packet_editor([](const Host&, const Host&, Packet& packet) {
    if (packet.frame_type == FrameType::kCacheRequest &&
        !load_record<NodeCacheRequest>(to_bytes(packet.content))
             .has_flag(NodeCacheRequest::kAsksForPermit)) {
      packet.content[offsetof(NodeCacheRequest, volume_key)] ^= 1;
    }
  });
  const std::uint64_t peer_bytes = sum_counter(&NodeCacheCounters::peer_bytes);

  start_job_on_each_node();

  EXPECT_TRUE(wait_for_jobs());
  EXPECT_EQ(sum_counter(&NodeCacheCounters::peer_bytes), peer_bytes);
  network.set_packet_editor(nullptr);
}

TEST_F(NodeCacheAccess, TakesNoRequestBetweenNodesFromAToken) {
  SimulatedNode& replica = *get_voters(volume_id).front();
  int response_count = 0;
  network.set_frame_filter([&](const Host&, const Host&, const Frame& frame) {
    response_count += frame.type == FrameType::kCacheResponse ? 1 : 0;
    return FrameAction::kDeliver;
  });
  const NodeCacheRequest request{
      .request_id = 1, .volume_id = volume_id, .flags = NodeCacheRequest::kAsksForPermit};

  for (const Principal& principal : {get_principal(red), Principal::make_node()}) {
    RawConnection connection(cluster.add_client({.principal = principal}), replica);
    connection.send_frame(FrameType::kCacheRequest,
                          std::string(to_string_view(get_record_bytes(request))));
    cluster.advance_time(1s);
    EXPECT_EQ(response_count, principal.has_cluster_secret() ? 1 : 0);
  }
  network.set_frame_filter(nullptr);
}

}  // namespace
}  // namespace ramvol::sim
