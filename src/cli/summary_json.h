// The JSON form of the root group's summaries. Fields are only ever added (docs/cli.md).
#pragma once

#include <string>

#include "cli/output.h"
#include "control/control.pb.h"
#include "ramvol/volume_io.h"

namespace ramvol {

// Returns "files" or "block".
std::string get_kind_name(const control::VolumeSummary& volume);

// Rounds down to a single unit, such as "5m".
std::string format_idle_time(std::int64_t idle_ns);

Json convert_to_json(const control::NodeSummary& node);
Json convert_to_json(const control::VolumeSummary& volume);
Json convert_to_json(const control::CacheSummary& cache);
Json convert_to_json(const control::TenantSummary& tenant);
Json convert_to_json(const control::KeySize& key);
Json convert_to_json(const control::UpgradeStatus& upgrade);
Json convert_to_json(const control::ClusterStatus& status);

template <typename Summaries>
Json convert_to_json_array(const Summaries& summaries) {
  Json array = Json::array();
  for (const auto& summary : summaries) {
    array.push_back(convert_to_json(summary));
  }
  return array;
}

}  // namespace ramvol
