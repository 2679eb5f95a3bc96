// ramvol-check-history: prints a JSON report, and exits with code 1 if a promise was violated.
#include <CLI/CLI.hpp>
#include <iostream>
#include <nlohmann/json.hpp>

#include "checker/checks.h"

int main(int argc, char** argv) {
  using namespace ramvol::history;
  std::filesystem::path directory;
  CheckOptions options;
  CLI::App app("Checks recorded client histories against the promises of ramvol");
  app.add_option("directory", directory, "Holds events.txt and VOLUME/CLIENT.history")
      ->required()
      ->check(CLI::ExistingDirectory);
  app.add_flag("--unlisted-faults", options.has_unlisted_faults,
               "events.txt does not list the faults of the nodes");
  app.add_flag("--unordered-mappings", options.has_unordered_mappings,
               "Compare a load from a mapping only with the acknowledged writes");
  CLI11_PARSE(app, argc, argv);

  const std::vector<Event> events = load_events(directory / "events.txt");
  Report report;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (entry.is_directory()) {
      report.volume_name = entry.path().filename();
      check_volume(load_volume_history(entry.path()), events, options, report);
    }
  }
  if (report.counts["operations"] == 0) {
    report.add_violation("empty_history", directory);
  }
  const nlohmann::json output = {{"counts", report.counts},
                                 {"maximum_seconds", report.maximum_seconds},
                                 {"violation_counts", report.violation_counts},
                                 {"violations", report.violations}};
  std::cout << output.dump(2) << '\n';
  return report.violations.empty() ? 0 : 1;
}
