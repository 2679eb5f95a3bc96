// In a group without sessions, replicas tell readers of writes promptly, through faults, and at a
// bounded cost.
#include "sim/cluster/raw_connection.h"
#include "sim/cluster/registered_reader.h"
#include "sim/scenarios/group_scenario.h"
#include "volume/readers/legacy/watch_list.h"

namespace ramvol::sim {
namespace {

constexpr Duration kPromptLag = 5ms;  // The simulated round trip is below 1 ms.

// Alternates between a confirmation and a poll, which becomes a report and a watch,
// as a reader's mount does.
class WatchingReader {
 public:
  explicit WatchingReader(Attachment attachment) : attachment_(std::move(attachment)) {
    get_client().post_task([this] { confirm_index(); });
  }

  [[nodiscard]] SimulatedClient& get_client() const { return attachment_.get_client(); }

  LogIndex log_index = 0;
  int completion_count = 0;

 private:
  void confirm_index() {
    attachment_.get_volume_io()->read_async({}, [this](const Result<ReadResult>& result) {
      log_index = result ? result->log_index : log_index;
      registered_reader_.send_poll(SessionPoll::kMayWait, log_index,
                                   [this](const auto& /*result*/) {
                                     ++completion_count;
                                     confirm_index();
                                   });
    });
  }

  Attachment attachment_;
  RegisteredReader registered_reader_{attachment_, /*stream_id=*/0};
};

// `readers` outlives the cluster, which runs callbacks in its final check.
struct WatchingReaders {
  std::deque<WatchingReader> readers;
};

class Watch : public testing::Test, protected WatchingReaders, protected GroupScenario {
 protected:
  Watch() : GroupScenario({.node_count = 5, .feature_level = kReaderSessionFeatureLevel - 1}) {}

  WatchingReader& add_reader(SimulatedClient* client = nullptr) {
    client = client != nullptr ? client : &add_token_holder(volume_id);
    return readers.emplace_back(
        client->start_attach(volume_id, /*is_writer=*/false).wait_for_result().value());
  }

  SimulatedClient& add_token_holder(VolumeId token_volume_id) {
    return cluster.add_client(
        {.principal = Principal::make_volume_holder(token_volume_id, /*is_read_only=*/true)});
  }

  // Returns the time from the acknowledgement of one write until every reader has confirmed it.
  Duration measure_lag() {
    const LogIndex index = writer.write_bytes(0, "data").value().log_index;
    const SimulatedTime start_time = cluster.get_time();
    EXPECT_TRUE(cluster.wait_until([&] {
      return std::ranges::all_of(readers, [&](auto& reader) { return reader.log_index >= index; });
    }));
    return cluster.get_time() - start_time;
  }

  // The writes have all phases relative to heartbeats and timeouts.
  Duration measure_max_lag(int write_count = 20) {
    Duration max_lag{};
    for (int write_index = 0; write_index < write_count; ++write_index) {
      cluster.advance_time(20ms + write_index * 67ms);
      max_lag = std::max(max_lag, measure_lag());
    }
    return max_lag;
  }

  void count_watch_requests(int& request_count) {
    filter_frames(FrameAction::kDeliver, [&](const Host&, const Host&, const Frame& frame) {
      const auto request = parse_client_request(frame);
      request_count += request && request->type == RequestType::kWatch ? 1 : 0;
      return false;
    });
  }

  [[nodiscard]] ClientRequest create_watch_request(LogIndex log_index) const {
    return {.volume_id = volume_id,
            .argument = log_index,
            .replica_id = ReplicaId{1},
            .type = RequestType::kWatch};
  }
};

TEST_F(Watch, ReportsEachWritePromptly) {
  add_reader();
  add_reader(&cluster.add_client({.colocated_node = &node_b}));
  add_reader(&cluster.add_client({.colocated_node = &node_c}));

  EXPECT_LT(measure_max_lag(), kPromptLag);
}

TEST_F(Watch, CompletesPeriodicallyWithoutWrites) {
  const WatchingReader& reader = add_reader();

  cluster.advance_time(10 * kReaderPollDuration + 100ms);

  EXPECT_EQ(reader.completion_count, 10);
}

TEST_F(Watch, ContinuesAfterARestartOfTheLeader) {
  add_reader();
  cluster.advance_time(100ms);

  node_a.crash_daemon();
  cluster.advance_time(50ms);

  EXPECT_LT(measure_max_lag(), kPromptLag);
}

TEST_F(Watch, FollowsATransferOfTheLeadership) {
  add_reader();
  cluster.advance_time(100ms);

  transfer_leadership();
  cluster.advance_time(50ms);

  ASSERT_NE(&cluster.get_leader(volume_id), &node_a);
  EXPECT_LT(measure_max_lag(), kPromptLag);
}

TEST_F(Watch, LeavesASilentLeader) {
  add_reader();
  cluster.advance_time(100ms);

  node_a.pause_host();
  ASSERT_TRUE(write_within_failover("first"));
  cluster.advance_time(1s);

  EXPECT_LT(measure_max_lag(), kPromptLag);
  node_a.resume_host();
}

// Release 0.3.0 watches the followers while it knows no leader. One of them is on standby, and
// neither gets a commit index without asking.
TEST_F(Watch, IsPromptThroughFollowers) {
  SimulatedClient& client = add_token_holder(volume_id);
  std::array connections{RawConnection(client, node_b), RawConnection(client, node_c)};
  LogIndex noticed_index = 0;
  for (int write_index = 0; write_index < 20; ++write_index) {
    ClientRequest request = create_watch_request(writer.write_bytes(0, "old").value().log_index);
    for (RawConnection& connection : connections) {
      connection.response_observer = [&](const ClientResponse& response, Bytes /*payload*/) {
        noticed_index = std::max(noticed_index, response.log_index);
      };
      request.replica_id = get_next(request.replica_id);
      connection.send_request(request);
    }
    cluster.advance_time(20ms + write_index * 67ms);

    const LogIndex index = writer.write_bytes(0, "new").value().log_index;
    EXPECT_TRUE(cluster.wait_until([&] { return noticed_index >= index; }, kPromptLag));
  }
}

TEST_F(Watch, IsPromptAfterTheClientsPathToTheLeaderIsCut) {
  const WatchingReader& reader = add_reader();
  cluster.advance_time(100ms);

  network.partition_hosts(reader.get_client(), node_a);
  cluster.advance_time(5s);

  EXPECT_LT(measure_max_lag(), 2 * kPromptLag);
  network.heal_partitions();
}

TEST_F(Watch, HasABoundedRateWithManyReadersOfABusyWriter) {
  constexpr int kReaderCount = 256;
  for (int reader_index = 0; reader_index < kReaderCount; ++reader_index) {
    add_reader();
  }
  cluster.advance_time(1s);
  EXPECT_LT(measure_lag(), kPromptLag);
  const auto write_for = [&](Duration duration) {
    for (const SimulatedTime end = cluster.get_time() + duration; cluster.get_time() < end;) {
      ASSERT_OK(writer.write_bytes(0, "data"));
    }
  };
  write_for(250ms);
  int request_count = 0;
  count_watch_requests(request_count);

  write_for(500ms);
  clear_frame_filter();

  EXPECT_NEAR(request_count, 1000, 20);
  EXPECT_LT(measure_lag(), kReaderCount * 500us + kPromptLag);
}

TEST_F(Watch, IsDeniedWithTheTokenOfAnotherVolume) {
  RawConnection connection(add_token_holder(cluster.create_volume().value()), node_a);
  std::vector<Verdict> verdicts;
  connection.response_observer = [&](const ClientResponse& response, Bytes /*payload*/) {
    verdicts.push_back(response.verdict);
  };

  connection.send_request(create_watch_request(/*log_index=*/0));
  cluster.advance_time(10ms);
  ASSERT_OK(writer.write_bytes(0, "data"));
  cluster.advance_time(10ms);

  EXPECT_EQ(verdicts, std::vector{Verdict::kDenied});
}

TEST_F(Watch, GetsOneNoticePerConnection) {
  RawConnection connection(add_token_holder(volume_id), node_a);
  int notice_count = 0;
  connection.response_observer = [&](const ClientResponse& response, Bytes /*payload*/) {
    notice_count += response.has_flag(ClientResponse::kIsUnchanged) ? 0 : 1;
  };
  for (std::size_t index = 0; index < 2 * WatchList::kMaxWatchCount; ++index) {
    connection.send_request(create_watch_request(/*log_index=*/0));
  }
  cluster.advance_time(100ms);

  ASSERT_OK(writer.write_bytes(0, "first"));
  ASSERT_OK(writer.write_bytes(0, "second"));
  cluster.advance_time(10ms);

  EXPECT_EQ(notice_count, 1);
}

TEST_F(Watch, IsLimitedInCountAndExpires) {
  SimulatedClient& client = add_token_holder(volume_id);
  int refusal_count = 0;
  const auto add_watches = [&](std::size_t watch_count) {
    std::deque<RawConnection> connections;
    for (std::size_t index = 0; index < watch_count; ++index) {
      RawConnection& connection = connections.emplace_back(client, node_a);
      connection.response_observer = [&](const ClientResponse& response, Bytes /*payload*/) {
        refusal_count += response.verdict == Verdict::kRetry ? 1 : 0;
      };
      connection.send_request(create_watch_request(UINT64_MAX));
    }
    cluster.advance_time(100ms);
  };

  add_watches(WatchList::kMaxWatchCount + 7);
  EXPECT_EQ(refusal_count, 7);

  cluster.advance_time(3s);
  add_watches(WatchList::kMaxWatchCount);
  EXPECT_EQ(refusal_count, 7);
}

}  // namespace
}  // namespace ramvol::sim
