// Steady load, and then a ramp of higher rates. Overload must cause nothing but backpressure.
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "scenario/runner.h"

namespace ramvol::scenario {

Result<Json> run_peak(const ScenarioEnvironment& environment, const ScenarioOptions& options) {
  const auto run_phases = [&](Runner& runner) -> Result<void> {
    RAMVOL_RETURN_IF_ERROR(runner.run_phase("peak", options.peak_duration));
    for (std::size_t index = 0; index < options.ramp_write_rates.size(); ++index) {
      runner.set_write_rate(options.ramp_write_rates[index]);
      RAMVOL_RETURN_IF_ERROR(
          runner.run_phase(fmt::format("ramp-{}", index + 1), options.ramp_step));
    }
    runner.set_write_rate(options.write_rate);
    return options.ramp_write_rates.empty() ? Result<void>()
                                            : runner.run_phase("recovery", options.recovery);
  };
  return Runner::run_scenario(environment, options,
                              {.name = "peak",
                               .required_zero_counts = {"election_count", "root_election_count",
                                                        "rebuild_count", "root_rebuild_count"},
                               .run_phases = run_phases});
}

}  // namespace ramvol::scenario
