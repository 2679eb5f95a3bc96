// A reader's session keeps the orphans that the reader holds, and delays the changes to its open
// files, across restarts, elections and copy passes. A dead reader never fails the writer.
#include <sys/stat.h>

#include "sim/cluster/raw_connection.h"
#include "sim/scenarios/group_scenario.h"
#include "sim/scenarios/simulated_mount.h"

namespace ramvol::sim {
namespace {

constexpr std::uint64_t kSessionVolumeBytes = 1 * kMiB;
constexpr std::uint64_t kLargeFileBytes = kSessionVolumeBytes * 5 / 8;  // Two of them do not fit.
constexpr Duration kPromptTime = 20ms;  // The simulated round trip is below 1 ms.
// The leader expires leases and sessions at its heartbeats.
constexpr Duration kExpiryDelay = 2 * kReaderPollDuration;

class ReaderSessions : public testing::Test, protected GroupScenario {
 protected:
  explicit ReaderSessions(std::uint32_t feature_level = kMaxFeatureLevel)
      : GroupScenario({.node_count = 6, .feature_level = feature_level},
                      {.size_bytes = kSessionVolumeBytes}) {}

  SimulatedMount mount_reader(const ClientOptions& options = {}) {
    return SimulatedMount(cluster.add_client(options)
                              .start_attach(volume_id, /*is_writer=*/false)
                              .wait_for_result()
                              .value());
  }

  [[nodiscard]] ClientOptions get_token_options() const {
    return {.principal = Principal::make_volume_holder(volume_id, /*is_read_only=*/true)};
  }

  Duration measure_duration(const std::function<bool()>& call) {
    const SimulatedTime start_time = cluster.get_time();
    EXPECT_TRUE(call());
    return cluster.get_time() - start_time;
  }

  Duration measure_append(InodeId inode_id) {
    return measure_duration([&] { return output.append_byte(inode_id).has_value(); });
  }

  // The file "old" must be deleted for that.
  Duration measure_replacement() {
    return measure_duration([&] { return output.create_file("new", kLargeFileBytes).has_value(); });
  }

  int get_replacement_error() {
    const FileResult<FileStatus> status = output.create_file("refused", kLargeFileBytes);
    output.remove_file("refused");
    return status ? 0 : status.error();
  }

  // Moves all three replicas, so that each gets the sessions by a copy pass.
  void replace_replicas() {
    for (std::uint32_t id = 1; id <= 3; ++id) {
      const Member member =
          cluster.create_joining_replica(volume_id, cluster.get_node(2 + id)).value();
      request_replacement(cluster.get_leader(volume_id), id, ReplicaId{id}, member);
      ASSERT_TRUE(cluster.wait_until([&] {
        const Configuration& configuration = cluster.get_configuration(volume_id);
        return !configuration.is_joint() && configuration.find_member(ReplicaId{id}) == nullptr;
      }));
      ASSERT_TRUE(output.append_byte(log_id));  // The writer follows the configuration.
    }
  }

  SimulatedMount output{writer};
  const InodeId old_id = output.create_file("old", kLargeFileBytes).value().inode_id;
  const InodeId log_id = output.create_file("log", 0).value().inode_id;
};

TEST_F(ReaderSessions, KeepAnOrphanUntilItsReaderForgetsIt) {
  SimulatedMount reader = mount_reader();
  reader.look_up_file("old");
  output.remove_file("old");

  EXPECT_EQ(get_replacement_error(), ENOSPC);
  EXPECT_TRUE(reader.has_file(old_id));

  reader.get_client().post_task([&] { reader.kernel->forget_inode(old_id); });
  EXPECT_LT(measure_replacement(), kPromptTime);
}

TEST_F(ReaderSessions, FreeAnOrphanPromptlyIfNoReaderHoldsIt) {
  SimulatedMount reader = mount_reader();
  reader.open_file("log");
  output.remove_file("old");

  EXPECT_LT(measure_replacement(), kPromptTime);
}

TEST_F(ReaderSessions, KeepTheOrphanOfAReaderThatIsPausedBeforeTheUnlink) {
  SimulatedMount reader = mount_reader();
  reader.look_up_file("old");
  reader.get_client().pause_host();
  output.remove_file("old");
  cluster.get_scheduler().schedule_after(kReaderSessionTimeout - 1s,
                                         [&] { reader.get_client().resume_host(); });

  EXPECT_EQ(get_replacement_error(), ENOSPC);
  EXPECT_TRUE(reader.has_file(old_id));
}

TEST_F(ReaderSessions, DelayTheWriterBrieflyForKilledReaders) {
  SimulatedMount first_reader = mount_reader();
  SimulatedMount second_reader = mount_reader();
  first_reader.open_file("log");
  second_reader.open_file("old");
  output.remove_file("old");
  cluster.advance_time(1s);
  first_reader.get_client().restart_client();
  cluster.advance_time(200ms);
  second_reader.get_client().restart_client();

  EXPECT_LT(measure_replacement(), kReaderLeaseDuration + kExpiryDelay);
}

TEST_F(ReaderSessions, EndASilentSessionAndLetItsReaderStartAnother) {
  SimulatedMount reader = mount_reader();
  reader.open_file("old");
  reader.open_file("log");
  output.remove_file("old");
  cluster.advance_time(1s);
  reader.get_client().pause_host();

  EXPECT_LT(measure_replacement(), kReaderSessionTimeout + kExpiryDelay);

  reader.get_client().resume_host();
  cluster.advance_time(1s);
  reader.get_client().pause_host();
  EXPECT_GT(measure_append(log_id), kReaderPageTimeout - kReaderPollDuration);
  reader.get_client().resume_host();
}

TEST_F(ReaderSessions, EndASessionThatPollsButPassesNoUnlink) {
  SimulatedMount reader = mount_reader(get_token_options());
  reader.kernel->is_stuck = true;
  output.remove_file("old");

  EXPECT_LT(measure_replacement(), kReaderSessionTimeout + kExpiryDelay);
}

TEST_F(ReaderSessions, LetATokenKeepOnlyHalfOfTheVolume) {
  const InodeId small_id = output.create_file("small", kSessionVolumeBytes / 8).value().inode_id;
  SimulatedMount reader = mount_reader(get_token_options());
  for (const char* name : {"small", "old"}) {
    reader.look_up_file(name);
    output.remove_file(name);
  }

  const InodeId new_id = output.create_file("new", kLargeFileBytes).value().inode_id;
  EXPECT_EQ(output.allocate_file(new_id, kSessionVolumeBytes * 13 / 16).error(), ENOSPC);

  EXPECT_FALSE(reader.has_file(old_id));
  EXPECT_TRUE(reader.has_file(small_id));
}

TEST_F(ReaderSessions, NeedNoTimeoutAfterTheirEnd) {
  SimulatedMount reader = mount_reader();
  reader.open_file("old");
  output.remove_file("old");
  reader.get_client().post_task([&] { reader.kernel->get_session().stop(); });
  cluster.advance_time(10ms);
  reader.get_client().pause_host();
  node_a.crash_daemon();
  cluster.advance_time(100ms);

  EXPECT_LT(measure_replacement(), kPromptTime);
  reader.get_client().resume_host();
}

TEST_F(ReaderSessions, AcknowledgeAChangeOnceItsReaderHasAppliedIt) {
  SimulatedMount reader = mount_reader();
  reader.open_file("log");

  for (std::uint64_t size = 1; size < 20; ++size) {
    cluster.advance_time(size * 37ms);  // The writes have all phases relative to the heartbeats.
    EXPECT_LT(measure_append(log_id), kPromptTime);
    EXPECT_EQ(reader.kernel->find_cached_status(log_id).value().size, size);
  }
}

TEST_F(ReaderSessions, DelayOnlyOneChangeForASilentReaderAlsoAcrossARestart) {
  SimulatedMount reader = mount_reader();
  reader.open_file("log");
  reader.get_client().pause_host();

  EXPECT_LT(measure_append(old_id), kPromptTime);
  EXPECT_GT(measure_append(log_id), kReaderPageTimeout);
  cluster.advance_time(kExpiryDelay);
  EXPECT_LT(measure_append(log_id), kPromptTime);
  node_a.crash_daemon();
  cluster.advance_time(100ms);
  EXPECT_LT(measure_append(log_id), kPromptTime);
  reader.get_client().resume_host();
}

TEST_F(ReaderSessions, AreNotRenewedByRestarts) {
  SimulatedMount reader = mount_reader();
  reader.get_client().pause_host();
  output.remove_file("old");
  for (int restart_count = 0; restart_count < 20; ++restart_count) {
    cluster.advance_time(1s);
    node_a.crash_daemon();
  }

  EXPECT_LT(measure_replacement(), kReaderLeaseDuration + kExpiryDelay);
  reader.get_client().resume_host();
}

TEST_F(ReaderSessions, FailNoChangeThatWaitsThroughFrequentRestarts) {
  SimulatedMount reader = mount_reader();
  reader.get_client().pause_host();
  output.remove_file("old");
  for (int restart_count = 1; restart_count <= 20; ++restart_count) {
    cluster.get_scheduler().schedule_after(restart_count * 500ms,
                                           [this] { node_a.crash_daemon(); });
  }

  cluster.get_scheduler().schedule_after(9500ms, [&] { reader.get_client().resume_host(); });

  EXPECT_TRUE(output.create_file("new", kLargeFileBytes));
  cluster.advance_time(1s);
}

TEST_F(ReaderSessions, HoldTheTtlWithoutRenewalsOfTheirOwn) {
  const VolumeId expiring_id = cluster.create_volume({.ttl = 1s}).value();
  SimulatedMount reader(cluster.attach_reader(expiring_id).value());
  int renewal_count = 0;
  filter_frames(FrameAction::kDeliver, [&](const Host&, const Host&, const Frame& frame) {
    const auto request = parse_client_request(frame);
    renewal_count += request && request->type == RequestType::kRenewReader ? 1 : 0;
    return false;
  });

  cluster.advance_time(30s);

  clear_frame_filter();
  EXPECT_EQ(renewal_count, 0);
  EXPECT_FALSE(node_a.get_status(expiring_id)->is_retired);
}

TEST_F(ReaderSessions, RegisterMoreInodesThanOnePollAndOneListHave) {
  constexpr InodeId kCount = kMaxListedHoldCount + kMaxPollRegistrationCount / 2;
  SimulatedMount reader = mount_reader();
  const auto count_holds = [&] {
    const auto holds = writer.get_client().start_operation<ReaderHolds>([&](const auto& callback) {
      writer.get_volume_io()->get_reader_session_io()->list_holds({1, 0, /*is_urgent=*/1},
                                                                  callback);
    });
    return holds.wait_for_result().value().inodes.size();
  };
  reader.get_client().post_task([&] {
    for (InodeId index = 0; index < kCount; ++index) {
      reader.kernel->get_session().add_registration(1000 + 2 * index,
                                                    InodeRegistration::kIsHeldOrphan);
    }
  });
  cluster.advance_time(1s);
  EXPECT_EQ(count_holds(), kCount);

  node_a.crash_daemon();
  cluster.advance_time(200ms);
  EXPECT_EQ(count_holds(), kCount);
}

TEST_F(ReaderSessions, AreDeniedWithTheTokenOfAnotherVolume) {
  const auto principal =
      Principal::make_volume_holder(cluster.create_volume().value(), /*is_read_only=*/true);
  std::vector<Verdict> verdicts;
  RawConnection other_connection(cluster.add_client({.principal = principal}), node_a);
  RawConnection reader_connection(cluster.add_client(get_token_options()), node_a);
  other_connection.response_observer =
      reader_connection.response_observer = [&](const ClientResponse& response, Bytes /*payload*/) {
        verdicts.push_back(response.verdict);
      };

  other_connection.send_request(
      {.volume_id = volume_id, .replica_id = ReplicaId{1}, .type = RequestType::kPollSession});
  reader_connection.send_request(
      {.volume_id = volume_id, .replica_id = ReplicaId{1}, .type = RequestType::kListHolds});
  cluster.advance_time(10ms);

  EXPECT_EQ(verdicts, std::vector(2, Verdict::kDenied));
}

TEST_F(ReaderSessions, RenewTheirLeaseBesideAStalledDataConnection) {
  SimulatedMount reader = mount_reader();
  reader.open_file("log");
  cluster.advance_time(1s);
  for (const SimulatedNode* node : {&node_a, &node_b, &node_c}) {
    network.block_large_packets(*node, reader.get_client());
  }
  reader.get_client().post_task([&] {
    reader.file_system->read_file(SimulatedMount::kCaller, old_id, 0, kLargeFileBytes,
                                  [](const auto& /*data*/) {});
  });

  EXPECT_FALSE(cluster.poll_until([&] { return !reader.kernel->find_cached_status(log_id); }, 4s));
  network.heal_partitions();
}

enum class LeaderChange : std::uint8_t { kRestart, kElection, kCopy };

class SessionsOfANewLeader : public ReaderSessions,
                             public testing::WithParamInterface<LeaderChange> {
 protected:
  void change_leader() {
    if (GetParam() == LeaderChange::kRestart) {
      node_a.crash_daemon();
    } else if (GetParam() == LeaderChange::kElection) {
      node_a.kill_anchor();
    } else {
      replace_replicas();
    }
  }
};

TEST_P(SessionsOfANewLeader, KeepTheOrphanOfAPausedReader) {
  SimulatedMount reader = mount_reader();
  reader.look_up_file("old");
  output.remove_file("old");
  cluster.advance_time(1s);
  reader.get_client().pause_host();
  // However long the change takes, the pause ends just before the session's timeout of 8 s.
  const SimulatedTime resume_time = cluster.get_time() + 7500ms;
  cluster.get_scheduler().schedule_after(7500ms, [&] { reader.get_client().resume_host(); });
  change_leader();
  ASSERT_LT(cluster.get_time() + 1s, resume_time) << "the reader must still be paused";

  EXPECT_EQ(get_replacement_error(), ENOSPC);
  EXPECT_TRUE(reader.has_file(old_id));
}

// The clock of the reader is frozen, so its lease does not expire.
TEST_P(SessionsOfANewLeader, DelayAChangeForTheLeaseOfAPausedReader) {
  SimulatedMount reader = mount_reader();
  reader.open_file("old");
  reader.get_client().pause_host(ClockMode::kFrozen);
  const SimulatedTime pause_time = cluster.get_time();
  change_leader();

  ASSERT_TRUE(output.append_byte(old_id));
  EXPECT_GE(cluster.get_time() - pause_time, kReaderLeaseDuration);
  reader.get_client().resume_host();
}

TEST_P(SessionsOfANewLeader, DelayNoChangeForARunningReader) {
  SimulatedMount reader = mount_reader();
  reader.open_file("old");
  change_leader();
  ASSERT_TRUE(output.create_file("other", 0));
  cluster.advance_time(200ms);

  EXPECT_LT(measure_append(old_id), kPromptTime);
  EXPECT_EQ(reader.kernel->find_cached_status(old_id).value().size, kLargeFileBytes + 1);
}

INSTANTIATE_TEST_SUITE_P(Changes, SessionsOfANewLeader,
                         testing::Values(LeaderChange::kRestart, LeaderChange::kElection,
                                         LeaderChange::kCopy));

class ReadersBeforeFinalization : public ReaderSessions {
 protected:
  ReadersBeforeFinalization() : ReaderSessions(kMinFeatureLevel) {}
};

TEST_F(ReadersBeforeFinalization, SeeEachChangeAndKeepTheirOpenFilesThroughTheSwitch) {
  SimulatedMount reader = mount_reader();
  reader.open_file("old");
  reader.open_file("log");
  output.remove_file("old");

  for (std::uint64_t size = 1; size < 40; ++size) {
    if (size == 15) {
      EXPECT_EQ(get_replacement_error(), ENOSPC);
      cluster.raise_feature_level();
    }
    cluster.advance_time(size * 7ms);
    EXPECT_LT(measure_append(log_id), kPromptTime);
    EXPECT_EQ(reader.kernel->find_cached_status(log_id).value().size, size);
  }

  EXPECT_NE(reader.kernel->get_session().find_session_id(), std::nullopt);
  EXPECT_EQ(get_replacement_error(), ENOSPC);
  reader.get_client().post_task([&] { reader.kernel->forget_inode(old_id); });
  EXPECT_LT(measure_replacement(), 200ms);
}

}  // namespace
}  // namespace ramvol::sim
