// The cluster's state in the Prometheus text format. docs/monitoring.md lists the metrics. No label
// names a volume, so the number of series depends only on the number of nodes.
#pragma once

#include <string>
#include <vector>

#include "control/control.pb.h"
#include "ramvol/error.h"

namespace ramvol {

struct ClusterSample {
  control::ClusterStatus status;
  std::vector<control::NodeSummary> nodes;  // From RootClient::list_node_counters.
};

// After an error, reports only that the root group is down.
std::string format_metrics(const Result<ClusterSample>& sample);

}  // namespace ramvol
