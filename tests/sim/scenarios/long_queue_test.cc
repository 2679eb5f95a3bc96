// A machine whose link delays every packet and drops none, like a tunnel that lacks CPU time. Its
// processes must not answer that with more packets or connections.
#include "node_cache/tuning.h"
#include "sim/scenarios/node_cache_scenario.h"
#include "wire/flow_messages.h"

namespace ramvol::sim {
namespace {

class LongQueue : public testing::Test, protected NodeCacheScenario {
 protected:
  LongQueue() {
    for (SimulatedNode& other : cluster.get_nodes()) {
      other.machine_link = &links_.emplace_back();
    }
    node.machine_link->uplink.buffer_time = 1min;
    for (int index = 0; index < 6; ++index) {
      const VolumeRoute route = create_as(red, {.name = fmt::format("volume-{}", index),
                                                .parameters = {kMiB},
                                                .near_node = node.get_name()})
                                    .value();
      SimulatedClient& client = cluster.add_client({.colocated_node = &node});
      client.machine_link = node.machine_link;
      writers_.push_back(
          client.start_attach(route.volume_id, /*is_writer=*/true).wait_for_result().value());
    }
    start_machine_job(create_sealed_volume(red, "first", list_default_extents()));
    EXPECT_TRUE(wait_for_jobs());
  }
  ~LongQueue() override { network.set_frame_observer({}); }

  SimulatedClient& add_machine_client() {
    SimulatedClient& client = add_local_client(node, red);
    client.machine_link = node.machine_link;
    return client;
  }

  ReadJob& start_machine_job(const ReadPlan& job_plan) {
    return jobs.emplace_back(add_machine_client(), std::make_shared<ReadPlan>(job_plan));
  }

  // The queue grows by a quarter of the time that passes.
  void grow_queue(Duration delay) {
    fill_queue(cluster.get_time(), delay);
    cluster.advance_time(4 * delay + 1s);
  }

  SimulatedNode& node = *other_nodes.front();

 private:
  void fill_queue(SimulatedTime start_time, Duration max_delay) {
    LinkQueue& uplink = node.machine_link->uplink;
    const Duration delay = std::min((cluster.get_time() - start_time) / 4, max_delay);
    const double free_seconds = to_seconds(delay - uplink.get_delay(cluster.get_time()));
    uplink.add_packet(cluster.get_time(), static_cast<std::size_t>(std::max(free_seconds, 0.0) *
                                                                   uplink.bytes_per_second));
    cluster.get_scheduler().schedule_after(1ms, [=, this] { fill_queue(start_time, max_delay); });
  }

  std::deque<MachineLink> links_;
  std::vector<Attachment> writers_;
};

TEST_F(LongQueue, IsNotTakenForLossesAndAddsFewFrames) {
  int saturated_count = 0;
  std::map<FrameType, int> frame_counts;
  network.set_frame_observer([&](const Host& source, const Frame& frame) {
    frame_counts[frame.type] += &source == &node ? 1 : 0;
    if (&source == &node && frame.type == FrameType::kFlowStatus) {
      const std::uint16_t flags = load_record<FlowStatus>(frame.body).flags;
      saturated_count += (flags & FlowStatus::kIsSaturated) != 0 ? 1 : 0;
    }
  });
  cluster.advance_time(4s);
  const std::map<FrameType, int> healthy_counts = frame_counts;
  grow_queue(400ms);
  cluster.advance_time(6s);
  frame_counts.clear();

  cluster.advance_time(4s);

  EXPECT_EQ(saturated_count, 0);
  for (const FrameType type : {FrameType::kFlowStatus, FrameType::kRaftMessage}) {
    EXPECT_LT(frame_counts[type], healthy_counts.at(type) * 3 / 2) << get_value(type);
  }
}

TEST_F(LongQueue, MakesNoReaderBypassItsNodeCache) {
  grow_queue(700ms);
  const std::uint64_t direct_bytes = sum_direct_read_bytes();

  start_machine_job(plan);

  EXPECT_TRUE(wait_for_jobs(120s));
  EXPECT_EQ(get_counters(node).bypass_count, 0);
  EXPECT_EQ(sum_direct_read_bytes(), direct_bytes);
}

TEST_F(LongQueue, RepeatsThePermitThatHasExpiredInAPauseOfTheMachine) {
  SimulatedClient& client = add_machine_client();
  bool has_asked = false;
  network.set_frame_observer([&](const Host& source, const Frame& frame) {
    has_asked |= &source == &node && frame.type == FrameType::kCacheRequest;
  });
  jobs.emplace_back(client, std::make_shared<ReadPlan>(plan));
  ASSERT_TRUE(cluster.wait_until([&] { return has_asked; }));
  const std::uint64_t direct_bytes = sum_direct_read_bytes();

  node.pause_host();
  client.pause_host();
  cluster.advance_time(node_cache_tuning::kPermitDuration);
  node.resume_host();
  client.resume_host();

  EXPECT_TRUE(wait_for_jobs());
  EXPECT_EQ(sum_direct_read_bytes(), direct_bytes);
}

}  // namespace
}  // namespace ramvol::sim
