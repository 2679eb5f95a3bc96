#include "checker/checks.h"

#include <fmt/format.h>

#include "checker/committed_view.h"

namespace ramvol::history {
namespace {

void count_operations(const ClientHistory& client, Report& report) {
  std::map<std::pair<std::string_view, std::string_view>, std::uint64_t> counts;
  for (const Record& record : client.records) {
    ++counts[{get_operation_name(record), get_outcome_name(record)}];
  }
  const std::string interface_name = client.name.substr(0, client.name.find('.'));
  for (const auto& [names, count] : counts) {
    report.counts[fmt::format("{}.{}.{}", interface_name, names.first, names.second)] += count;
  }
  if (interface_name == "mount" && client.is_writer()) {
    const std::string mode =
        client.has_read_lease() ? client.name.substr(client.name.rfind('.') + 1) : "default";
    report.counts["mount_writer_operations." + mode] += client.records.size();
  }
  report.counts["operations"] += client.records.size();
}

}  // namespace

void check_volume(const VolumeHistory& history, std::span<const Event> events,
                  const CheckOptions& options, Report& report) {
  const VolumeHistory committed_view = build_committed_view(history, events, report);
  const WriteOrder order(committed_view, report);
  check_linearizability(committed_view, order, options, report);
  check_fencing(history, order, events, report);
  for (const ClientHistory& client : history) {
    count_operations(client, report);
    check_outcomes(client, events, options, report);
  }
  if (!options.has_unlisted_faults) {
    check_takeovers(history, events, report);
  }
}

}  // namespace ramvol::history
