// Daemons and writers that pause for longer than an attachment lasts.
#include <future>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "scenario/node_faults.h"
#include "scenario/paused_writers.h"
#include "wire/volume_state.h"

namespace ramvol::scenario {
namespace {

// A node that is absent for a shorter time is only reconnecting, as after a root failover.
constexpr Duration kMinAbsence = 1s;
constexpr Duration kDrainTime = 500ms;  // For the operations that were submitted at the old rate.

Result<void> observe_pause(Runner& runner) {
  RAMVOL_RETURN_IF_ERROR(wait_for_outside_fault(runner, "pause"));
  Nodes absent_nodes;
  Time listing_time{};
  return runner.wait_until("every node is up", [&](const auto& /*status*/) -> Result<bool> {
    if (bench::read_clock() < listing_time + kMinAbsence) {
      return false;
    }
    return runner.find_failed_nodes().map([&](const Nodes& nodes) {
      std::erase_if(absent_nodes, [&](const auto& node) { return !find_incarnation(nodes, node); });
      add_fault_nodes(runner, std::exchange(absent_nodes, nodes));
      listing_time = bench::read_clock();
      return nodes.empty();
    });
  });
}

class PauseScenario {
 public:
  PauseScenario(const ScenarioEnvironment& environment, const ScenarioOptions& options)
      : environment_(environment), options_(options) {}

  Result<void> measure_detached_cost(Runner& runner) const {
    return options_.renewal_period > 0s ? runner.run_phase("detached", options_.renewal_period)
                                        : Result<void>();
  }

  Result<void> run_phases(Runner& runner) {
    if (options_.renewal_period > 0s) {
      runner.set_write_rate(0);
      RAMVOL_RETURN_IF_ERROR(runner.wait_for(kDrainTime));
      RAMVOL_RETURN_IF_ERROR(runner.run_phase("renewing", options_.renewal_period));
      runner.set_write_rate(options_.write_rate);
    }
    RAMVOL_RETURN_IF_ERROR(runner.run_phase("baseline", options_.baseline));
    RAMVOL_RETURN_IF_ERROR(options_.inject_fault ? pause_daemons(runner) : observe_pause(runner));
    RAMVOL_RETURN_IF_ERROR(runner.run_phase("recovery", options_.recovery));
    return runner.wait_until("every volume is healthy", is_settled);
  }

  void add_details(const RunRecord& record, Json& result) const {
    Json& details = result["details"];
    details["paused_writer_count"] = takeover_.writer_count;
    if (takeover_.writer_count != 0) {
      details["longest_takeover_seconds"] = to_seconds(takeover_.longest_takeover);
    }
    if (options_.renewal_period > 0s) {
      const double renewal_rate =
          static_cast<double>(record.volume_names.size()) / to_seconds(kWriterRenewalInterval);
      details["renewals_per_second"] = renewal_rate;
      for (const std::string party : {"node", "client"}) {
        const double added_cores = result["phases"][1][party + "_cores"].get<double>() -
                                   result["phases"][0][party + "_cores"].get<double>();
        details[party + "_us_per_renewal"] = added_cores / renewal_rate * 1e6;
      }
    }
  }

 private:
  Result<void> pause_daemons(Runner& runner) {
    const auto nodes = runner.select_fault_nodes();
    RAMVOL_RETURN_IF_ERROR(nodes);
    add_fault_nodes(runner, *nodes);
    runner.begin_phase("pause");
    const auto writers = PausedWriters::create(environment_, options_.paused_writer_count, *nodes);
    RAMVOL_RETURN_IF_ERROR(writers);
    std::future<Result<TakeoverResult>>
        takeover;  // Its destructor blocks, so it outlives the pause.
    RAMVOL_RETURN_IF_ERROR(run_while_paused(options_.inject_fault, *nodes, [&] {
      takeover = std::async(std::launch::async, &PausedWriters::run_takeover, writers->get(),
                            options_.pause_duration);
      return runner.wait_for(options_.pause_duration);
    }));
    return takeover.get().map([this](const TakeoverResult& result) { takeover_ = result; });
  }

  const ScenarioEnvironment& environment_;
  const ScenarioOptions& options_;
  TakeoverResult takeover_;
};

}  // namespace

Result<Json> run_pause(const ScenarioEnvironment& environment, const ScenarioOptions& options) {
  PauseScenario pause(environment, options);
  return Runner::run_scenario(
      environment, options,
      {.name = "pause",
       .required_zero_counts = {"rebuild_count", "root_rebuild_count"},
       .prepare = std::bind_front(&PauseScenario::measure_detached_cost, &pause),
       .run_phases = std::bind_front(&PauseScenario::run_phases, &pause),
       .add_details = std::bind_front(&PauseScenario::add_details, &pause)});
}

}  // namespace ramvol::scenario
