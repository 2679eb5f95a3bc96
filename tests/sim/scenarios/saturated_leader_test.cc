// A leader whose saturated link drops all answers of its followers for seconds.
#include "sim/check/payload_pool.h"
#include "sim/cluster/handovers.h"
#include "sim/scenarios/group_scenario.h"
#include "wire/flow_messages.h"

namespace ramvol::sim {
namespace {

class SaturatedLeader : public testing::Test, protected GroupScenario {
 protected:
  SaturatedLeader() : GroupScenario({.node_count = 3, .checks_every_step = false}) {}
  ~SaturatedLeader() override { clear_frame_filter(); }

  void SetUp() override {
    const Attachment other_writer = cluster.attach_writer(cluster.create_volume().value()).value();
    for (std::size_t index = 0;
         Host * host : std::initializer_list<Host*>{&node_a, &node_b, &node_c, &writer.get_client(),
                                                    &other_writer.get_client()}) {
      host->machine_link = &links_[index++];
    }
    filter_frames(FrameAction::kDrop, [this](const Host& source, const Host&, const Frame& frame) {
      if (&source == &node_a && frame.type == FrameType::kFlowStatus) {
        is_saturated = (load_record<FlowStatus>(frame.body).flags & FlowStatus::kIsSaturated) != 0;
      }
      const auto message = parse_raft_message(frame);
      return drops_answers && message && message->volume_id == volume_id &&
             message->receiver_id == ReplicaId{1} &&
             message->type == RaftMessageType::kAppendResponse;
    });
    report_followers_as_slow(network);
    write_repeatedly(other_writer);
    cluster.advance_time(1s);
    fill_downlink();
    wait_for_congestion();
  }

  virtual void wait_for_congestion() {
    ASSERT_TRUE(cluster.wait_until([this] { return is_saturated; }, 20s));
    cluster.advance_time(1s);
  }

  bool is_saturated = false;  // As node_a has last reported.
  bool drops_answers = false;
  double overflow_probability = 0.1;

 private:
  // The pings of these writes show the state of the link.
  void write_repeatedly(const Attachment& other_writer) {
    other_writer.get_client().post_task(
        [=, this] {
          WriteBatch batch;
          batch.add_borrowed_write(0, 0, draw_payload(random_, 256 * kKiB));
          other_writer.get_volume_io()->write_async(
              std::move(batch),
              [=, this](const auto& /*result*/) { write_repeatedly(other_writer); });
        },
        10ms);
  }

  // Foreign traffic delays every packet to node_a, and sometimes overflows the buffer.
  void fill_downlink() {
    LinkQueue& downlink = links_[0].downlink;
    const Duration delay =
        random_.draw_boolean(overflow_probability) ? downlink.buffer_time + 1ms : 40ms;
    const double free_seconds = to_seconds(delay - downlink.get_delay(cluster.get_time()));
    downlink.add_packet(cluster.get_time(), static_cast<std::size_t>(std::max(free_seconds, 0.0) *
                                                                     downlink.bytes_per_second));
    cluster.get_scheduler().schedule_after(1ms, [this] { fill_downlink(); });
  }

  std::array<MachineLink, 5> links_;
  Random random_{1};
};

TEST_F(SaturatedLeader, KeepsItsTermWithoutAnswersForFiveSeconds) {
  drops_answers = true;
  cluster.advance_time(5s);
  ASSERT_TRUE(is_saturated);
  drops_answers = false;

  EXPECT_TRUE(write_within_failover("data"));
  cluster.advance_time(5s);
  EXPECT_EQ(cluster.get_raft_term(volume_id), RaftTerm{1});
}

TEST_F(SaturatedLeader, IsReplacedWithinSevenSecondsWithoutAnswers) {
  drops_answers = true;

  EXPECT_TRUE(
      cluster.wait_until([&] { return cluster.get_raft_term(volume_id) > RaftTerm{1}; }, 7s));
  EXPECT_TRUE(is_saturated);
}

// A client takes each answer for progress while its own payloads move.
TEST_F(SaturatedLeader, AnswersNoProbeAfterThreeSecondsWithoutAnswers) {
  drops_answers = true;
  writer.start_write(0, "data");
  cluster.advance_time(3300ms);
  int answer_count = 0;
  network.set_packet_editor([&](const Host& source, const Host& destination, Packet& packet) {
    if (&source == &node_a && &destination == &writer.get_client() &&
        packet.frame_type == FrameType::kClientResponse &&
        load_record<ClientResponse>(packet.get_frame().body).tag.call_id == 0) {
      ++answer_count;
    }
  });

  cluster.advance_time(2s);

  network.set_packet_editor({});
  EXPECT_TRUE(is_saturated);
  EXPECT_EQ(answer_count, 0);
}

// Just after a cap, the link is late, but too few losses have shown that it is saturated.
class DelayedLeader : public SaturatedLeader {
 protected:
  DelayedLeader() { overflow_probability = 0; }

  void wait_for_congestion() override { cluster.advance_time(500ms); }
};

TEST_F(DelayedLeader, KeepsItsTermWithoutAnswersForTwoSeconds) {
  drops_answers = true;
  cluster.advance_time(2s);
  ASSERT_FALSE(is_saturated);
  drops_answers = false;

  EXPECT_TRUE(write_within_failover("data"));
  cluster.advance_time(5s);
  EXPECT_EQ(cluster.get_raft_term(volume_id), RaftTerm{1});
}

}  // namespace
}  // namespace ramvol::sim
