#include "cli/status_report.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/bytes.h"

namespace ramvol {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::StartsWith;

control::ClusterStatus make_fleet_status() {
  control::ClusterStatus status;
  status.set_up_node_count(800);
  status.set_failure_domain_count(40);
  status.set_healthy_volume_count(30'000);
  status.set_capacity_bytes(100 * kGiB);
  status.set_reserved_bytes(85 * kGiB);
  return status;
}

TEST(StatusReport, FindsNoProblemInHealthyFleet) {
  EXPECT_THAT(describe_problems(make_fleet_status(), {}), IsEmpty());
}

TEST(StatusReport, ListsWorstProblemFirstAndAbbreviatesNames) {
  control::ClusterStatus status = make_fleet_status();
  status.set_dead_node_count(160);
  status.set_degraded_volume_count(11'000);
  status.set_lost_volume_count(1);
  control::VolumeSummary& lost_volume = *status.add_unhealthy_volumes();
  lost_volume.set_name("job-7");
  lost_volume.set_state(control::VOLUME_LOST);
  std::vector<control::NodeSummary> nodes(800);
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    nodes[index].set_name(fmt::format("n{}", index));
    nodes[index].set_state(index % 5 == 0 ? control::NODE_DEAD : control::NODE_UP);
  }

  EXPECT_THAT(describe_problems(status, nodes),
              ElementsAre(AllOf(StartsWith("1 volume lost (job-7): "), HasSubstr("salvage")),
                          StartsWith("11000 volumes degraded: "),
                          StartsWith("160 nodes dead (n0, n5, n10, ...): ")));
}

TEST(StatusReport, ShowsRebuildProgressAndTimeLeft) {
  control::ClusterStatus status = make_fleet_status();
  control::RebuildStatus& rebuild = *status.mutable_rebuild();
  rebuild.set_active_count(32);
  rebuild.set_waiting_count(81);
  rebuild.set_copied_bytes(50 * kGiB);
  rebuild.set_total_bytes(200 * kGiB);
  rebuild.set_seconds_left(75.4);

  EXPECT_THAT(
      summarize_cluster(status),
      Contains(ElementsAre("Rebuild",
                           "32 volumes copying, 81 waiting; 50 GiB of 200 GiB (25%), 1m15s left")));
}

TEST(StatusReport, DoesNotPromiseHealingWhileRebuildIsBlocked) {
  control::ClusterStatus status = make_fleet_status();
  status.set_degraded_volume_count(2);
  status.mutable_rebuild()->set_blocked_count(2);
  status.mutable_rebuild()->set_blocked_reason("no node has space");

  EXPECT_THAT(
      describe_problems(status, {}),
      ElementsAre("2 volumes degraded: usable", "rebuild of 2 volumes blocked: no node has space"));
}

}  // namespace
}  // namespace ramvol
