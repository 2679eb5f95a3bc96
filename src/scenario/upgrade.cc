// A rolling upgrade of every daemon, which no group may notice.
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "control/state_names.h"
#include "scenario/runner.h"

namespace ramvol::scenario {
namespace {

Result<void> start_upgrade(Runner& runner, const ScenarioOptions& options) {
  const control::ClusterStatus& initial_status = runner.get_record().initial_state.status;
  if (options.daemon_path.empty()) {
    return runner.wait_until("an upgrade starts", [&](const control::ClusterStatus& status) {
      return status.upgrade().upgrade_id() != initial_status.upgrade().upgrade_id();
    });
  }
  const double nodes_per_second =
      initial_status.up_node_count() / to_seconds(options.upgrade_duration);
  return call_root<std::uint64_t>(runner.get_worker(), &RootClient::start_upgrade,
                                  options.daemon_path, nodes_per_second)
      .map([](std::uint64_t /*upgrade_id*/) {});
}

Result<bool> check_upgrade(const control::ClusterStatus& status) {
  const control::UpgradeStatus& upgrade = status.upgrade();
  if (upgrade.state() != control::UPGRADE_RUNNING && upgrade.state() != control::UPGRADE_DONE) {
    return make_error(ErrorCode::kSystem, "the upgrade is {} after {} of {} nodes: {}",
                      get_state_name(upgrade.state()), upgrade.upgraded_count(),
                      upgrade.node_count(), upgrade.reason());
  }
  return upgrade.state() == control::UPGRADE_DONE;
}

void add_upgrade_details(const RunRecord& record, Json& result) {
  result["details"] = {
      {"upgraded_node_count", record.final_state.status.upgrade().upgraded_count()},
      {"upgrade_seconds", result["phases"][1]["duration_seconds"]}};
}

}  // namespace

Result<Json> run_upgrade(const ScenarioEnvironment& environment, const ScenarioOptions& options) {
  RAMVOL_RETURN_IF_ERROR(bench::check_range("--duration in seconds",
                                            to_seconds(options.upgrade_duration), 0.001, 86400));
  const auto run_phases = [&](Runner& runner) -> Result<void> {
    runner.get_record().affects_all_volumes = true;
    RAMVOL_RETURN_IF_ERROR(runner.run_phase("baseline", options.baseline));
    RAMVOL_RETURN_IF_ERROR(start_upgrade(runner, options));
    runner.begin_phase("upgrade");
    RAMVOL_RETURN_IF_ERROR(runner.wait_until("the upgrade ends", check_upgrade));
    return runner.run_phase("recovery", options.recovery);
  };
  return Runner::run_scenario(environment, options,
                              {.name = "upgrade",
                               .required_zero_counts = {"election_count", "root_election_count",
                                                        "rebuild_count", "root_rebuild_count"},
                               .expected_restart_count = 1,
                               .run_phases = run_phases,
                               .add_details = add_upgrade_details});
}

}  // namespace ramvol::scenario
