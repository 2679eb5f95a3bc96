// Private volumes, and the publication of outputs. See docs/design/private-volumes.md.
#include <gmock/gmock.h>

#include "sim/runtime/random.h"
#include "sim/scenarios/clone_scenario.h"

namespace ramvol::sim {
namespace {

struct OutputScenario : CloneScenario {
  using CloneScenario::CloneScenario;

  Result<VolumeId> create_output(bool replaces_existing = false, bool stays_writable = false) {
    const CreateOutputOptions options{"artifact", {kMiB, 15s}, replaces_existing, stays_writable};
    return call_root(&RootClient::create_output, options).map([this](const VolumeRoute& route) {
      register_volume(cluster.get_volumes(), route);
      return route.volume_id;
    });
  }

  VolumeId seal_output(bool replaces_existing = false) {
    const VolumeId output_id = create_output(replaces_existing).value();
    EXPECT_OK(write_and_release(output_id, "job data"));
    return output_id;
  }

  VolumeId write_writable_output() {
    const VolumeId output_id =
        create_output(/*replaces_existing=*/false, /*stays_writable=*/true).value();
    write_text(output_id, "job data");
    return output_id;
  }

  void write_text(VolumeId volume_id, std::string_view text) {
    const Attachment writer = cluster.attach_writer(volume_id).value();
    EXPECT_OK(writer.write_bytes(0, text));
    EXPECT_OK(writer.release_attachment());
  }

  Result<void> publish_output(VolumeId output_id, Duration ttl = {}) {
    return call_root(&RootClient::publish_output, "artifact", output_id, ttl);
  }

  // Returns 0 if no volume has the name.
  VolumeId find_artifact() {
    const Result<VolumeRoute> route = call_root(&RootClient::find_volume, "artifact");
    EXPECT_TRUE(route || route.error().code == ErrorCode::kNotFound) << route.error().message;
    return route ? route->volume_id : VolumeId{};
  }

  void drop_updates(const std::vector<SimulatedNode*>& nodes) {
    filter_control_messages([nodes](const Host&, const Host& destination, const auto& envelope) {
      return envelope.command().has_update_replica() && std::ranges::count(nodes, &destination) != 0
                 ? FrameAction::kDrop
                 : FrameAction::kDeliver;
    });
  }
};

class PrivateVolume : public testing::Test, protected OutputScenario {};
using Outputs = PrivateVolume;

TEST_F(PrivateVolume, HasOneWriterTermAndNoSealButItsWriters) {
  for (const VolumeId volume_id : {create_output().value(), clone_cache({"key"}).route.volume_id}) {
    ASSERT_OK(write_and_release(volume_id, "partial.", ReleaseAction::kKeep));

    EXPECT_ERROR(cluster.attach_writer(volume_id), ErrorCode::kBusy);
    EXPECT_ERROR(cluster.get_operator_client().start_seal(volume_id).wait_for_result(),
                 ErrorCode::kBusy);
  }
}

TEST_F(PrivateVolume, HasNoReaderBeforeItsSeal) {
  const VolumeId volume_id = create_output().value();
  const Attachment writer = cluster.attach_writer(volume_id).value();
  ASSERT_OK(writer.write_bytes(0, "data"));

  EXPECT_ERROR(cluster.attach_reader(volume_id), ErrorCode::kBusy);
  EXPECT_EQ(writer.read_bytes(0, 4).value(), "data");

  ASSERT_OK(writer.start_release(ReleaseAction::kSeal).wait_for_result());
  EXPECT_EQ(cluster.attach_reader(volume_id).value().read_bytes(0, 4).value(), "data");
}

TEST_F(Outputs, KeepTheirLastReplicaAfterALossOnlyIfTheyArePublished) {
  const VolumeId published_id = seal_output();
  ASSERT_OK(publish_output(published_id, 20s));
  lose_volume(published_id);
  cluster.advance_time(10s);

  lose_volume(create_output(/*replaces_existing=*/true).value());
  cluster.advance_time(40s);

  EXPECT_EQ(find_artifact(), VolumeId{});
  EXPECT_OK(call_root(&RootClient::locate_volume, published_id));
  EXPECT_EQ(get_status().lost_volume_count(), 1);
}

TEST_F(Outputs, NeedASeal) {
  const VolumeId output_id = create_output().value();

  EXPECT_ERROR(publish_output(output_id), ErrorCode::kInvalidArgument);

  EXPECT_TRUE(wait_for_volumes({}));
}

TEST_F(Outputs, GoToTheFirstPublisher) {
  const VolumeId first_id = seal_output();
  const VolumeId second_id = seal_output();

  EXPECT_OK(publish_output(second_id));
  EXPECT_ERROR(publish_output(first_id), ErrorCode::kAlreadyExists);

  EXPECT_OK(publish_output(second_id));
  EXPECT_ERROR(publish_output(first_id), ErrorCode::kAlreadyExists);
  EXPECT_ERROR(create_output(), ErrorCode::kAlreadyExists);
  EXPECT_TRUE(wait_for_volumes({second_id}));
}

TEST_F(Outputs, ReplaceOnlyTheVolumeFromTheirStart) {
  create_parent("artifact", "original");
  const VolumeId late_id = seal_output(/*replaces_existing=*/true);
  const VolumeId retry_id = seal_output(/*replaces_existing=*/true);
  ASSERT_OK(publish_output(retry_id));

  EXPECT_ERROR(publish_output(late_id), ErrorCode::kAlreadyExists);

  EXPECT_EQ(find_artifact(), retry_id);
  EXPECT_TRUE(wait_for_volumes({retry_id}));
}

TEST_F(Outputs, AreRefusedAfterADeletionAlsoByTheNextRootLeader) {
  create_parent("artifact", "original");
  const VolumeId output_id = seal_output(/*replaces_existing=*/true);
  ASSERT_OK(call_root(&RootClient::delete_volume, "artifact"));
  cluster.get_leader(get_root_id()).crash_daemon();

  EXPECT_ERROR(publish_output(output_id), ErrorCode::kAlreadyExists);
  EXPECT_OK(publish_output(seal_output()));
}

TEST_F(Outputs, SucceedAVolumeThatHasExpiredUnlessItWasPublishedLater) {
  ASSERT_OK(publish_output(seal_output(), /*ttl=*/3s));
  const VolumeId late_id = seal_output(/*replaces_existing=*/true);
  const VolumeId retry_id = seal_output(/*replaces_existing=*/true);
  cluster.advance_time(8s);
  ASSERT_EQ(find_artifact(), VolumeId{});

  EXPECT_OK(publish_output(retry_id, /*ttl=*/3s));
  cluster.advance_time(8s);
  ASSERT_EQ(find_artifact(), VolumeId{});

  EXPECT_ERROR(publish_output(late_id), ErrorCode::kAlreadyExists);
}

TEST_F(Outputs, OutliveTheirShortTtlAndCountTheNewOneFromThePublication) {
  const VolumeId output_id = seal_output();
  cluster.advance_time(25s);

  ASSERT_OK(publish_output(output_id, /*ttl=*/10s));

  cluster.advance_time(9s);
  EXPECT_EQ(find_artifact(), output_id);
  EXPECT_TRUE(wait_for_volumes({}));
}

TEST_F(Outputs, AreNotRetiredByALeaderThatHasMissedThePublication) {
  const VolumeId output_id = seal_output();
  drop_updates({&cluster.get_leader(output_id)});

  ASSERT_OK(publish_output(output_id));

  cluster.advance_time(60s);
  EXPECT_EQ(find_artifact(), output_id);
}

TEST_F(Outputs, AreNotRetiredWhileNoReplicaKnowsOfThePublication) {
  const VolumeId output_id = seal_output();
  drop_updates(get_voters(output_id));

  EXPECT_ERROR(publish_output(output_id), ErrorCode::kUnknownOutcome);
  cluster.advance_time(60s);
  network.set_frame_filter({});
  cluster.get_leader(get_root_id()).crash_daemon();  // Its successor repeats the updates.

  cluster.advance_time(10s);
  EXPECT_EQ(find_artifact(), output_id);
}

TEST_F(Outputs, AreAbortedIfTheJobDiesAfterTheSeal) {
  const VolumeId old_id = create_parent("artifact", "original");
  const VolumeId output_id = seal_output(/*replaces_existing=*/true);
  cluster.get_leader(get_root_id()).crash_daemon();

  cluster.advance_time(20s);
  EXPECT_TRUE(wait_for_volumes({old_id}));

  EXPECT_ERROR(publish_output(output_id), ErrorCode::kNotFound);
}

TEST_F(Outputs, KeepTheReplacedVolumeForAReaderThatRestartedDaemonsHaveForgotten) {
  const VolumeId replaced_id = seal_output();
  ASSERT_OK(publish_output(replaced_id));
  // With the ttl of its creation in the route, a reader would log a renewal at once.
  cluster.get_volumes().at(replaced_id).route.parameters.ttl = 0s;
  cluster.advance_time(1min);
  const VolumeId output_id = seal_output(/*replaces_existing=*/true);
  const Attachment reader = cluster.attach_reader(replaced_id).value();
  for (SimulatedNode* node : get_voters(replaced_id)) {
    node->crash_daemon();
  }

  ASSERT_OK(publish_output(output_id));
  cluster.advance_time(1min);

  EXPECT_OK(reader.read_bytes(0, 4));
  EXPECT_OK(reader.start_release(ReleaseAction::kKeep).wait_for_result());
  EXPECT_TRUE(wait_for_volumes({output_id}));
}

TEST_F(Outputs, GiveTheReplacedVolumeNoFurtherReader) {
  const VolumeId replaced_id = create_parent("artifact", "original");
  const Attachment reader = cluster.attach_reader(replaced_id).value();
  ASSERT_OK(publish_output(seal_output(/*replaces_existing=*/true)));
  cluster.advance_time(1s);
  const std::string name = call_root(&RootClient::locate_volume, replaced_id).value().name;

  EXPECT_ERROR(cluster.attach_reader(replaced_id), ErrorCode::kNotFound);
  EXPECT_ERROR(clone_volume(name, "clone"), ErrorCode::kNotFound);
  EXPECT_ERROR(call_root(&RootClient::update_volume, replaced_id, VolumeUpdate{.ttl = 0s}),
               ErrorCode::kNotFound);
  EXPECT_OK(reader.read_bytes(0, 4));
}

TEST(OutputBeforeFinalization, DeletesTheSealedVolumeThatItReplaces) {
  OutputScenario scenario({.node_count = 3, .feature_level = kReplacedVolumeFeatureLevel - 1});
  scenario.create_parent("artifact", "original");

  ASSERT_OK(scenario.publish_output(scenario.seal_output(/*replaces_existing=*/true)));

  EXPECT_EQ(scenario.call_root(&RootClient::list_volumes).value().size(), 1);
}

TEST(OutputBesideAStoppedNode, IsPublishedOnceAnEarlierCreationHasFailed) {
  OutputScenario scenario({.node_count = 3});
  const VolumeId output_id = scenario.seal_output();
  scenario.cluster.get_followers(scenario.get_root_id()).front()->pause_host();
  const auto creation = scenario.cluster.add_client().call_root(
      &RootClient::create_volume, CreateVolumeOptions{"artifact", {kMiB}});
  scenario.cluster.advance_time(2s);

  EXPECT_OK(scenario.publish_output(output_id));

  EXPECT_ERROR(creation.wait_for_result(), ErrorCode::kNoQuorum);
  std::ranges::for_each(scenario.cluster.get_nodes(), &SimulatedNode::resume_host);
}

TEST_F(Outputs, ReplaceNothingOnceTheyAreLost) {
  const VolumeId output_id = seal_output(/*replaces_existing=*/true);
  cluster.advance_time(1s);
  lose_volume(output_id);
  cluster.advance_time(5s);

  EXPECT_ERROR(publish_output(output_id), ErrorCode::kLost);
  EXPECT_EQ(find_artifact(), VolumeId{});
}

TEST_F(Outputs, AreAcknowledgedOnlyOnceMostReplicasKnowOfThePublication) {
  const VolumeId output_id = seal_output();
  drop_updates(cluster.get_followers(output_id));

  EXPECT_ERROR(publish_output(output_id), ErrorCode::kUnknownOutcome);
  network.set_frame_filter({});
}

TEST_F(Outputs, AreNotRefusedBecauseOfACreationThatHasNotSucceeded) {
  const VolumeId early_id = seal_output();
  filter_control_messages([](const Host&, const Host&, const auto& envelope) {
    return envelope.command().create_replica().label().find("unpublished.") == std::string::npos &&
                   envelope.command().has_create_replica()
               ? FrameAction::kDrop
               : FrameAction::kDeliver;
  });
  const auto creation = cluster.add_client().call_root(&RootClient::create_volume,
                                                       CreateVolumeOptions{"artifact", {kMiB}});
  cluster.advance_time(100ms);

  EXPECT_OK(publish_output(early_id));

  EXPECT_ERROR(creation.wait_for_result(), ErrorCode::kAlreadyExists);
  network.set_frame_filter({});
  EXPECT_EQ(find_artifact(), early_id);
}

class ConditionalPublication : public testing::Test, protected OutputScenario {
 protected:
  ConditionalPublication() {
    previous_id = publish_version("key", "previous");
    output_id = seal_output();
    clone_id = clone_cache({"key"}).route.volume_id;
    EXPECT_OK(write_and_release(clone_id, "next one"));
  }

  auto start_cache_publication() {
    return cluster.add_client().call_root(
        &RootClient::publish_cache_if, "key", clone_id, 1h,
        PublicationCondition{output_id, [this] { return is_cancelled; }});
  }

  VolumeId get_version_id() {
    return VolumeId{call_root(&RootClient::list_caches).value().at(0).version().volume_id()};
  }

  VolumeId previous_id{};
  VolumeId output_id{};
  VolumeId clone_id{};
  bool is_cancelled = false;
};

TEST_F(ConditionalPublication, WaitsForItsOutput) {
  const auto publication = start_cache_publication();
  cluster.advance_time(500ms);
  EXPECT_EQ(get_version_id(), previous_id);

  ASSERT_OK(publish_output(output_id));

  EXPECT_OK(publication.wait_for_result());
  EXPECT_EQ(get_version_id(), clone_id);
}

TEST_F(ConditionalPublication, IsRefusedIfItsOutputIsAborted) {
  ASSERT_OK(publish_output(seal_output()));
  const auto publication = start_cache_publication();

  EXPECT_ERROR(publish_output(output_id), ErrorCode::kAlreadyExists);

  EXPECT_ERROR(publication.wait_for_result(), ErrorCode::kBusy);
  EXPECT_EQ(get_version_id(), previous_id);
}

TEST_F(ConditionalPublication, IsRefusedIfTheOutcomeOfItsOutputIsUnknown) {
  drop_updates(cluster.get_followers(output_id));
  const auto publication = start_cache_publication();

  EXPECT_ERROR(publish_output(output_id), ErrorCode::kUnknownOutcome);

  EXPECT_ERROR(publication.wait_for_result(), ErrorCode::kBusy);
  network.set_frame_filter({});
  EXPECT_EQ(get_version_id(), previous_id);
}

TEST_F(ConditionalPublication, HasNoEffectAfterItsRefusalAndMayBeRepeated) {
  EXPECT_ERROR(start_cache_publication().wait_for_result(), ErrorCode::kBusy);

  ASSERT_OK(publish_output(output_id));

  EXPECT_EQ(get_version_id(), previous_id);
  EXPECT_OK(call_root(&RootClient::publish_cache, "key", clone_id, 1h));
}

TEST_F(ConditionalPublication, KeepsItsVerdictAfterTheOutputsRecordIsErased) {
  ASSERT_OK(publish_output(output_id));
  ASSERT_OK(start_cache_publication().wait_for_result());
  ASSERT_OK(call_root(&RootClient::delete_volume, "artifact"));
  cluster.advance_time(1min);

  EXPECT_OK(start_cache_publication().wait_for_result());
}

TEST_F(ConditionalPublication, IsNotSentAfterItsCancellation) {
  ASSERT_OK(publish_output(output_id));
  cluster.get_leader(get_root_id()).pause_host();
  const auto publication = start_cache_publication();
  cluster.advance_time(200ms);

  is_cancelled = true;

  EXPECT_ERROR(publication.wait_for_result(), ErrorCode::kBusy);
  std::ranges::for_each(cluster.get_nodes(), &SimulatedNode::resume_host);
  EXPECT_EQ(get_version_id(), previous_id);
}

// Two replicas of an unsealed volume reach each other and their writer, but no other node.
class UnfencedName : public testing::Test, protected OutputScenario {
 protected:
  UnfencedName() : OutputScenario({.node_count = 7, .feature_level = kMinFeatureLevel}) {
    volume_id = create_files_volume({"artifact", {kMiB}}).value().volume_id;
    isolated_nodes = get_voters(volume_id);
    std::erase(isolated_nodes, &cluster.get_leader(get_root_id()));
    isolated_nodes.resize(2);
    writer = cluster.attach_writer(volume_id).value();
  }

  // They still send their reports, so the root takes the volume for healthy.
  void drop_deletions() {
    filter_control_messages([this](const Host&, const Host& destination, const auto& envelope) {
      return envelope.command().has_delete_replica() &&
                     std::ranges::count(isolated_nodes, &destination) != 0
                 ? FrameAction::kDrop
                 : FrameAction::kDeliver;
    });
  }

  void drop_control_messages() {
    filter_control_messages([this](const Host& source, const Host& destination, const auto&) {
      return std::ranges::count(isolated_nodes, &source) +
                         std::ranges::count(isolated_nodes, &destination) !=
                     0
                 ? FrameAction::kDrop
                 : FrameAction::kDeliver;
    });
    cluster.advance_time(6s);
  }

  void restore_control_messages() {
    network.set_frame_filter({});
    std::ranges::for_each(isolated_nodes, &SimulatedNode::crash_daemon);  // For new sessions.
    cluster.advance_time(5s);
  }

  VolumeId volume_id{};
  std::vector<SimulatedNode*> isolated_nodes;
  std::optional<Attachment> writer;
};

TEST_F(UnfencedName, KeepsItsVolumeIfTheRootDoesNotReachItsMajority) {
  drop_control_messages();

  EXPECT_ERROR(publish_output(seal_output(/*replaces_existing=*/true)), ErrorCode::kNoQuorum);

  EXPECT_OK(writer->write_bytes(0, "data"));
  EXPECT_EQ(find_artifact(), volume_id);
  restore_control_messages();
}

TEST_F(UnfencedName, IsNotServedAfterAReplacementUntilTheWriterIsFenced) {
  const VolumeId output_id = seal_output(/*replaces_existing=*/true);
  drop_deletions();

  EXPECT_ERROR(publish_output(output_id), ErrorCode::kUnknownOutcome);

  ASSERT_OK(writer->write_bytes(0, "data"));
  EXPECT_ERROR(call_root(&RootClient::find_volume, "artifact"), ErrorCode::kNoQuorum);
  EXPECT_ERROR(clone_volume("artifact", "clone"), ErrorCode::kNoQuorum);
  EXPECT_ERROR(publish_output(seal_output(/*replaces_existing=*/true)), ErrorCode::kNoQuorum);
  restore_control_messages();
  EXPECT_EQ(find_artifact(), output_id);
  EXPECT_FALSE(writer->write_bytes(0, "late"));
}

TEST_F(UnfencedName, GetsNoNewVolumeAfterADeletionAlsoFromTheNextRootLeader) {
  drop_control_messages();
  EXPECT_ERROR(call_root(&RootClient::delete_volume, "artifact"), ErrorCode::kUnknownOutcome);
  cluster.get_leader(get_root_id()).crash_daemon();
  cluster.advance_time(3s);

  EXPECT_ERROR(call_root(&RootClient::delete_volume, "artifact"), ErrorCode::kNoQuorum);
  EXPECT_ERROR(create_volume("artifact"), ErrorCode::kNoQuorum);
  EXPECT_ERROR(publish_output(seal_output()), ErrorCode::kNoQuorum);

  restore_control_messages();
  EXPECT_OK(create_volume("artifact"));
}

TEST_F(UnfencedName, IsReplacedIfItsVolumeIsSealed) {
  ASSERT_OK(writer->start_release(ReleaseAction::kSeal).wait_for_result());
  cluster.advance_time(2s);
  drop_control_messages();
  cluster.get_leader(get_root_id()).crash_daemon();
  cluster.advance_time(6s);
  const VolumeId output_id = seal_output(/*replaces_existing=*/true);

  EXPECT_OK(publish_output(output_id));

  EXPECT_EQ(find_artifact(), output_id);
  restore_control_messages();
}

// Every voter of the root is lost. The output's replicas are on other nodes.
class OutputOfRecoveredRoot : public testing::Test, protected OutputScenario {
 protected:
  OutputOfRecoveredRoot() : OutputScenario({.node_count = 12}) {}

  VolumeId seal_output_outside_root() {
    return repeat_outside_root([this] { return seal_output(); });
  }

  VolumeId repeat_outside_root(const std::function<VolumeId()>& write_output) {
    const std::vector<SimulatedNode*> voters = get_voters(get_root_id());
    while (true) {
      const VolumeId output_id = write_output();
      if (const auto nodes = get_voters(output_id);
          std::ranges::find_first_of(nodes, voters) == nodes.end()) {
        return output_id;
      }
      EXPECT_OK(call_root(&RootClient::delete_volume_by_id, output_id));
    }
  }

  void lose_root() {
    std::ranges::for_each(get_voters(get_root_id()), &SimulatedNode::replace_anchor);
    network.set_frame_filter({});
  }

  void recover_root() { root_epoch = call_root(&RootClient::recover_root).value(); }
};

TEST_F(OutputOfRecoveredRoot, KeepsItsNameAndTtlAlthoughAnOutdatedReplicaReportsFirst) {
  const VolumeId output_id = seal_output_outside_root();
  const std::vector<SimulatedNode*> nodes = get_voters(output_id);
  drop_updates({nodes[0]});
  ASSERT_OK(publish_output(output_id, /*ttl=*/1h));
  lose_root();
  nodes[1]->stop_daemon();
  nodes[2]->stop_daemon();
  recover_root();
  ASSERT_OK(call_root(&RootClient::release_names));
  cluster.advance_time(60s);

  EXPECT_ERROR(call_root(&RootClient::find_volume, "artifact"), ErrorCode::kNoQuorum);
  EXPECT_ERROR(create_output(), ErrorCode::kNoQuorum);

  nodes[1]->start_daemon();
  nodes[2]->start_daemon();
  ASSERT_TRUE(wait_until_settled());
  EXPECT_EQ(find_artifact(), output_id);
  EXPECT_EQ(Duration(get_volume("artifact").ttl_ns()), 1h);
  EXPECT_OK(publish_output(output_id));
}

TEST_F(OutputOfRecoveredRoot, IsNotPublishedIfItsJobStartedBefore) {
  const VolumeId output_id = seal_output_outside_root();
  lose_root();
  recover_root();
  ASSERT_TRUE(wait_until_settled());

  EXPECT_ERROR(publish_output(output_id), ErrorCode::kNotFound);

  EXPECT_OK(publish_output(seal_output()));
}

using WritableOutput = OutputOfRecoveredRoot;

TEST_F(WritableOutput, OutlivesItsShortTtlAndTakesAnotherWriter) {
  const VolumeId output_id = write_writable_output();
  EXPECT_EQ(find_artifact(), VolumeId{});
  drop_updates({&cluster.get_leader(output_id)});

  ASSERT_OK(publish_output(output_id));

  write_text(output_id, "new data");
  cluster.advance_time(60s);
  EXPECT_EQ(cluster.attach_reader(output_id).value().read_bytes(0, 8).value(), "new data");
  // The root has stored that the publication is complete.
  std::ranges::for_each(get_voters(output_id), &SimulatedNode::stop_daemon);
  cluster.get_leader(get_root_id()).crash_daemon();
  cluster.advance_time(5s);
  EXPECT_EQ(find_artifact(), output_id);
}

TEST_F(WritableOutput, EndsByItsTtlIfItIsNotPublished) {
  const VolumeId output_id = write_writable_output();

  EXPECT_TRUE(wait_for_volumes({}));

  EXPECT_ERROR(publish_output(output_id), ErrorCode::kNotFound);
}

TEST_F(WritableOutput, IsNotServedWhileMostReplicasHaveTheShortTtl) {
  const VolumeId output_id = write_writable_output();
  const Attachment importer = cluster.attach_writer(output_id).value();
  const std::vector<SimulatedNode*> nodes = get_voters(output_id);
  drop_updates({nodes[0], nodes[1]});

  EXPECT_ERROR(publish_output(output_id), ErrorCode::kUnknownOutcome);
  cluster.get_leader(get_root_id()).crash_daemon();
  EXPECT_ERROR(call_root(&RootClient::find_volume, "artifact"), ErrorCode::kNoQuorum);

  network.set_frame_filter({});
  cluster.get_leader(get_root_id()).crash_daemon();  // Its successor repeats the updates.
  EXPECT_EQ(find_artifact(), output_id);
}

TEST_F(WritableOutput, IsFencedLikeAnyUnsealedVolumeWhenItIsReplaced) {
  const VolumeId output_id = write_writable_output();
  ASSERT_OK(publish_output(output_id));
  const Attachment writer = cluster.attach_writer(output_id).value();

  ASSERT_OK(publish_output(seal_output(/*replaces_existing=*/true)));

  EXPECT_FALSE(writer.write_bytes(0, "too late"));
}

TEST_F(WritableOutput, KeepsItsNameAndDataAfterARecoveryOfTheRoot) {
  const VolumeId output_id = repeat_outside_root([this] { return write_writable_output(); });
  drop_updates({get_voters(output_id)[0]});
  ASSERT_OK(publish_output(output_id));
  lose_root();
  recover_root();
  ASSERT_OK(call_root(&RootClient::release_names));
  cluster.advance_time(60s);

  EXPECT_EQ(find_artifact(), output_id);
  EXPECT_EQ(get_volume("artifact").ttl_ns(), 0);
  EXPECT_EQ(cluster.attach_writer(output_id).value().read_bytes(0, 8).value(), "job data");
}

// Two attempts publish at once, and one fault hits at a random moment of their publications.
class OutputUnderFault : public testing::TestWithParam<std::uint64_t> {};

TEST_P(OutputUnderFault, LeavesTheOldVolumeOrOneNewOneAndGivesTrueAnswers) {
  OutputScenario scenario({.seed = GetParam(), .node_count = 5});
  SimulatedCluster& cluster = scenario.cluster;
  Random random(GetParam());
  VolumeId holder_id = scenario.create_parent("artifact", "original");
  const std::array clients{&cluster.add_client(), &cluster.add_client()};
  for (int round = 0; round < 10; ++round) {
    const std::array output_ids{scenario.seal_output(true), scenario.seal_output(true)};
    SimulatedNode& node = random.draw_boolean(0.7) ? cluster.get_leader(scenario.get_root_id())
                                                   : cluster.get_leader(output_ids[0]);
    std::vector<PendingResult<void>> publications;
    publications.reserve(clients.size());
    for (std::size_t index = 0; index < clients.size(); ++index) {
      publications.push_back(clients[index]->call_root(&RootClient::publish_output, "artifact",
                                                       output_ids[index], Duration()));
    }
    cluster.advance_time(random.draw_duration(10us, 10ms));
    if (const double fraction = random.draw_fraction(); fraction < 0.4) {
      node.crash_daemon();
    } else {
      scenario.network.isolate_host(fraction < 0.7 ? static_cast<Host&>(node) : *clients[0]);
    }
    cluster.advance_time(random.draw_duration(1s, 12s));
    scenario.network.heal_partitions();
    const std::array results{publications[0].wait_for_result(), publications[1].wait_for_result()};
    cluster.advance_time(10s);

    const VolumeId previous_id = std::exchange(holder_id, scenario.find_artifact());
    EXPECT_THAT(holder_id, testing::AnyOf(previous_id, output_ids[0], output_ids[1]));
    for (std::size_t index = 0; index < results.size(); ++index) {
      if (results[index] || results[index].error().code != ErrorCode::kUnknownOutcome) {
        EXPECT_EQ(results[index].has_value(), holder_id == output_ids[index]) << "round=" << round;
      }
    }
    cluster.advance_time(10s);
    ASSERT_TRUE(scenario.wait_for_volumes({holder_id})) << "round=" << round;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, OutputUnderFault, testing::Range<std::uint64_t>(0, 8));

}  // namespace
}  // namespace ramvol::sim
