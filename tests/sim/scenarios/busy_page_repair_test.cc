// A corrupt page is repaired although partial writes keep changing its version.
#include "sim/scenarios/group_scenario.h"

namespace ramvol::sim {
namespace {

// The parameter is the index of the node with the corrupt page. Node 0 leads.
class BusyPageRepair : public testing::TestWithParam<std::size_t>, protected GroupScenario {
 protected:
  BusyPageRepair()
      : GroupScenario(
            {.network = {.min_latency = 1ms, .max_latency = 1ms}, .checks_every_step = false}) {}

  void write_repeatedly() {
    writer.start_write(1024, "sector");
    cluster.get_scheduler().schedule_after(300us, [this] { write_repeatedly(); });
  }
};

TEST_P(BusyPageRepair, EndsWithinTwoSeconds) {
  const std::string marker = "the start of the busy page";
  ASSERT_OK(writer.write_bytes(0, marker));
  write_repeatedly();
  cluster.advance_time(300ms);
  const SimulatedNode& node = cluster.get_node(GetParam());
  const std::string_view segment = to_string_view(node.get_segment());
  for (auto offset = segment.find(marker); offset != std::string_view::npos;
       offset = segment.find(marker, offset)) {
    node.get_segment()[offset] ^= std::byte{1};
  }

  const DataPlaneCounters& counters = node.get_data_plane()->get_counters();
  ASSERT_TRUE(cluster.wait_until([&] { return counters.repaired_page_count > 0; }, 2s));
  cluster.advance_time(300ms);
  EXPECT_EQ(counters.corrupt_page_count, 1);
  EXPECT_EQ(writer.read_bytes(0, marker.size()), marker);
}

INSTANTIATE_TEST_SUITE_P(Nodes, BusyPageRepair, testing::Values(0, 1, 2));

}  // namespace
}  // namespace ramvol::sim
