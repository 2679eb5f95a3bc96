// A leased reader answers from its own copy. No verdict and no read shows a write before that
// reader knows of it or has lost its lease, also across restarts and elections.
#include "sim/scenarios/group_scenario.h"
#include "sim/scenarios/simulated_mount.h"

namespace ramvol::sim {
namespace {

constexpr Duration kLeaseRoundTripTime = 20ms;  // The simulated round trip is below 1 ms.
constexpr Duration kMaxLeaseDelay = 2s;

std::string make_leased_page(char value) { return std::string(kPageSize, value); }

class BlockLeases : public testing::Test, protected GroupScenario {
 protected:
  BlockLeases() : GroupScenario({.node_count = 3}, {.kind = VolumeKind::kBlock}) {
    EXPECT_OK(writer.write_bytes(0, make_leased_page('a') + make_leased_page('a')));
    fill_cache();
  }

  void fill_cache() {
    cluster.advance_time(kLeaseRoundTripTime);
    for (int read_count = 0; read_count < 3; ++read_count) {
      EXPECT_OK(start_leased_read(0).wait_for_result());
      EXPECT_OK(start_leased_read(1).wait_for_result());
    }
  }

  // The history's checks would take the log index of a leased read for a stale one.
  PendingResult<char> start_leased_read(std::uint64_t page_number) {
    return holder_client.start_operation<char>([=, this](const Callback<char>& callback) {
      holder.get_volume_io()->get_wrapped_volume_io().read_async(
          {.extents = {{0, page_number * kPageSize, kPageSize}}},
          [callback](const Result<ReadResult>& result) {
            callback(result.map([](const auto& read) { return static_cast<char>(read.data[0]); }));
          });
    });
  }

  // Returns nothing if the read needs a message.
  std::optional<char> read_locally(std::uint64_t page_number) {
    const SimulatedTime start_time = cluster.get_time();
    const PendingResult<char> read = start_leased_read(page_number);
    const bool is_local = cluster.wait_until([&] { return read.is_ready(); }, 1ms) &&
                          cluster.get_time() - start_time < kMinLatency;
    return is_local ? std::optional(read.wait_for_result().value()) : std::nullopt;
  }

  // Runs the simulation until `write` completes. Meanwhile, once `unleased_reader` or the verdict
  // has shown the value 'b' of page 0, the holder must not answer with another.
  void check_until_complete(const PendingResult<WriteResult>& write) {
    PendingResult<std::string> read = unleased_reader.start_read(0, 1);
    for (bool is_shown = false; !write.is_ready() || !is_shown; cluster.advance_time(5ms)) {
      if (read.is_ready()) {
        is_shown |= read.wait_for_result() == "b";
        read = unleased_reader.start_read(0, 1);
      }
      ASSERT_TRUE(!(is_shown || write.is_ready()) || read_locally(0).value_or('b') == 'b')
          << "the holder has answered with a stale page";
    }
    EXPECT_OK(write.wait_for_result());
    EXPECT_OK(read.wait_for_result());
  }

  Duration measure_write(char value) {
    const SimulatedTime start_time = cluster.get_time();
    EXPECT_OK(writer.write_bytes(0, make_leased_page(value)));
    return cluster.get_time() - start_time;
  }

  void SetUp() override { network.set_latency(kMinLatency); }

  static constexpr Duration kMinLatency = 500us;
  SimulatedClient& holder_client = cluster.add_client({.leases_reads = true});
  const Attachment holder =
      holder_client.start_attach(volume_id, /*is_writer=*/false).wait_for_result().value();
  const Attachment unleased_reader = cluster.attach_reader(volume_id).value();
};

TEST_F(BlockLeases, AnswerLocallyExceptForChangedPages) {
  EXPECT_EQ(read_locally(0), 'a');
  EXPECT_LT(measure_write('b'), kLeaseRoundTripTime);

  EXPECT_EQ(read_locally(1), 'a');
  EXPECT_EQ(start_leased_read(0).wait_for_result(), 'b');
  cluster.advance_time(30s);
  EXPECT_EQ(read_locally(0), 'b');
}

TEST_F(BlockLeases, ShowNoWriteWhileAHolderIsCutOff) {
  network.isolate_host(holder_client);
  const SimulatedTime start_time = cluster.get_time();

  check_until_complete(writer.start_write(0, make_leased_page('b')));

  EXPECT_LT(cluster.get_time() - start_time, kMaxLeaseDelay);
  EXPECT_LT(measure_write('c'), kLeaseRoundTripTime);
  const PendingResult<char> read = start_leased_read(0);
  network.reconnect_host(holder_client);
  EXPECT_EQ(read.wait_for_result(), 'c');
}

TEST_F(BlockLeases, OutlastARestartOfTheLeader) {
  network.isolate_host(holder_client);
  node_a.crash_daemon();

  check_until_complete(writer.start_write(0, make_leased_page('b')));
}

TEST_F(BlockLeases, OutlastATransferOfLeadership) {
  network.isolate_host(holder_client);
  transfer_leadership(ReplicaId{2});
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.find_leader(volume_id) == &node_b; }));

  check_until_complete(writer.start_write(0, make_leased_page('b')));
}

TEST_F(BlockLeases, AreNotRenewedByADeposedLeader) {
  network.partition_hosts(holder_client, node_b);
  network.partition_hosts(holder_client, node_c);
  network.partition_hosts(writer.get_client(), node_a);  // A write there would revoke the page.
  transfer_leadership(ReplicaId{2});
  filter_frames(FrameAction::kDrop, [this](const Host& source, const Host& target, const Frame&) {
    return &target == &node_a && (&source == &node_b || &source == &node_c);
  });
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.find_leader(volume_id) == &node_b; }));

  check_until_complete(writer.start_write(0, make_leased_page('b')));
  clear_frame_filter();
  network.heal_partitions();
}

TEST_F(BlockLeases, CountFromTheSendOfTheirPoll) {
  filter_frames(FrameAction::kHold, [this](const Host&, const Host& target, const Frame&) {
    return &target == &holder_client;
  });
  cluster.advance_time(kReaderPollDuration);
  network.block_link(holder_client, node_a);
  cluster.advance_time(100ms);
  EXPECT_OK(writer.write_bytes(0, make_leased_page('b')));

  for (const SimulatedNode& node : cluster.get_nodes()) {
    network.block_link(holder_client, node);
  }
  network.release_held_frames();
  cluster.advance_time(kLeaseRoundTripTime);
  EXPECT_NE(read_locally(0), 'a') << "the holder has answered with a stale page";
}

TEST_F(BlockLeases, DelayAWriteOnlyBrieflyAfterARestart) {
  node_a.crash_daemon();

  EXPECT_LT(measure_write('b'), 200ms);
  fill_cache();
  EXPECT_EQ(read_locally(0), 'b');
}

TEST_F(BlockLeases, OfADeadHolderAreNotRenewedByFrequentRestarts) {
  holder_client.restart_client();
  for (int restart_count = 1; restart_count <= 20; ++restart_count) {
    cluster.get_scheduler().schedule_after(restart_count * 500ms,
                                           [this] { node_a.crash_daemon(); });
  }

  EXPECT_LT(measure_write('b'), 2 * kMaxLeaseDelay);
  EXPECT_LT(measure_write('c'), 200ms);
  cluster.advance_time(10s);
}

TEST_F(BlockLeases, OfADeadHolderCauseNoHandoverBesideRestarts) {
  holder_client.restart_client();
  for (int restart_count = 1; restart_count <= 6; ++restart_count) {
    cluster.get_scheduler().schedule_after(restart_count * 390ms,
                                           [this] { node_a.crash_daemon(); });
  }

  EXPECT_GT(measure_write('b'), 2600ms) << "the write has not waited as long as a stalled one";
  EXPECT_EQ(cluster.get_raft_term(volume_id), RaftTerm{1});
}

TEST_F(BlockLeases, EndWithTheirRelease) {
  EXPECT_OK(holder.release_attachment());
  holder_client.restart_client();

  EXPECT_LT(measure_write('b'), kLeaseRoundTripTime);
}

TEST_F(BlockLeases, AreRevokedFromARepeatedlySlowHolderForAWhile) {
  int delay_count = 0;
  for (int pause_count = 0; pause_count < 8; ++pause_count) {
    holder_client.pause_host();
    cluster.get_scheduler().schedule_after(1s, [this] { holder_client.resume_host(); });
    delay_count += measure_write('b') > 500ms ? 1 : 0;
    cluster.advance_time(2s);
  }

  EXPECT_EQ(delay_count, 4);
  fill_cache();
  EXPECT_EQ(read_locally(0), std::nullopt);
  cluster.advance_time(kLeaseRevocationDuration);
  fill_cache();
  EXPECT_EQ(read_locally(0), 'b');
}

class FileLeases : public testing::Test, protected GroupScenario {
 protected:
  FileLeases() {
    reader.run_call<void>([this](const auto& callback) {
      reader.file_system->get_lease().lease_tree();
      callback({});
    });
    cluster.advance_time(kLeaseRoundTripTime);
    EXPECT_TRUE(reader.has_file(log_id));
  }

  bool is_leased(InodeId inode_id) {
    return reader
        .run_call<bool>([&](const auto& callback) {
          callback(reader.file_system->get_lease().covers_inode(inode_id));
        })
        .value();
  }

  SimulatedMount output{writer};
  const InodeId log_id = output.create_file("log", 0).value().inode_id;
  const InodeId other_id = output.create_file("other", 0).value().inode_id;
  SimulatedMount reader{cluster.attach_reader(volume_id).value()};
};

TEST_F(FileLeases, NameOnlyTheInodesThatAWriteChanges) {
  EXPECT_TRUE(is_leased(log_id));
  EXPECT_TRUE(output.append_byte(log_id));
  EXPECT_FALSE(is_leased(log_id));
  EXPECT_TRUE(is_leased(other_id));
  EXPECT_TRUE(is_leased(kRootInodeId));

  EXPECT_TRUE(reader.has_file(log_id));
  output.remove_file("other");
  EXPECT_TRUE(is_leased(log_id));
  EXPECT_FALSE(is_leased(other_id)) << "a change of metadata has left its inode leased";
  EXPECT_FALSE(is_leased(kRootInodeId));
}

TEST_F(FileLeases, RegisterAFileThatWasOpenedUnderThemBeforeItsNextChange) {
  filter_frames(FrameAction::kHold, [](const Host&, const Host&, const Frame& frame) {
    return frame.type == FrameType::kClientRequest &&
           load_record<ClientRequest>(frame.body).type == RequestType::kPollSession;
  });
  const SimulatedTime release_time = cluster.get_time() + kReaderPollDuration / 3;
  cluster.get_scheduler().schedule_after(kReaderPollDuration / 3, [this] {
    clear_frame_filter();
    network.release_held_frames();
  });
  reader.open_file("log");
  ASSERT_LT(cluster.get_time(), release_time) << "the open has waited for its registration";

  EXPECT_TRUE(output.append_byte(log_id));

  EXPECT_EQ(reader.kernel->find_cached_status(log_id).value().size, 1)
      << "the kernel has a size from before an acknowledged change";
}

// A successor may lack the record, and would then commit a write to the file without the holder.
TEST(PageLeases, CoverNoFileWhoseRecordIsUncommittedAfterARestart) {
  GroupScenario scenario({.node_count = 3});
  SimulatedMount output(scenario.writer);
  const InodeId first_id = output.create_file("first", 0).value().inode_id;
  const InodeId second_id = output.create_file("second", 0).value().inode_id;
  SimulatedMount reader(scenario.cluster.attach_reader(scenario.volume_id).value());
  const auto lease_file = [&](InodeId inode_id) {
    return reader
        .run_call<bool>([&](const auto& callback) {
          reader.file_system->get_lease().add_file(inode_id);
          callback(reader.file_system->get_lease().is_file_leased(inode_id));
        })
        .value();
  };
  lease_file(first_id);
  scenario.cluster.advance_time(kLeaseRoundTripTime);
  ASSERT_TRUE(lease_file(first_id));
  scenario.filter_frames(FrameAction::kDrop, [](const Host&, const Host&, const Frame& frame) {
    return parse_entry_header(frame).has_value();
  });
  lease_file(second_id);
  scenario.cluster.advance_time(kLeaseRoundTripTime);

  scenario.node_a.crash_daemon();

  for (int count = 0; count < 50; ++count) {
    scenario.cluster.advance_time(kLeaseRoundTripTime);
    ASSERT_FALSE(lease_file(second_id));
  }
  scenario.clear_frame_filter();
}

TEST_F(FileLeases, DelayOneWriteByTwoSecondsAtMostForAKernelThatDropsNothing) {
  reader.kernel->is_stuck = true;
  const SimulatedTime start_time = cluster.get_time();

  EXPECT_TRUE(output.append_byte(log_id));
  EXPECT_TRUE(output.append_byte(log_id));

  EXPECT_GT(cluster.get_time() - start_time, kHolderLeaseDuration);
  EXPECT_LT(cluster.get_time() - start_time, kMaxLeaseDelay);
  EXPECT_FALSE(is_leased(other_id));
}

}  // namespace
}  // namespace ramvol::sim
