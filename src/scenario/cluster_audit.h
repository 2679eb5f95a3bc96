// The state of a cluster before and after a scenario, and its comparison with the groups.
#pragma once

#include <map>
#include <set>

#include "root_client/root_client.h"
#include "scenario/scenario.h"

namespace ramvol::scenario {

struct ClusterSnapshot {
  control::ClusterStatus status;
  Nodes nodes;                                            // With counters.
  std::map<std::string, control::VolumeSummary> volumes;  // By name.
};

struct AuditResult {
  std::size_t checked_count = 0;
  std::map<std::string, std::string> disagreements;  // By volume name.
};

// Calls a method of RootClient with `arguments` and a callback, and waits for its result.
template <typename T, typename Method, typename... Arguments>
Result<T> call_root(bench::Worker& worker, Method method, const Arguments&... arguments) {
  ClientStack& stack = worker.get_stack();
  return stack.wait_for_result<T>([&](Callback<T> callback) {
    (stack.get_root_client().*method)(arguments..., std::move(callback));
  });
}

Result<ClusterSnapshot> take_snapshot(bench::Worker& worker);

// Returns the node of `nodes` with the incarnation of `node`, or null.
const control::NodeSummary* find_incarnation(const Nodes& nodes, const control::NodeSummary& node);

bool is_up(const control::NodeSummary& node);

// Each returns an error that describes the difference, if there is one.
Result<void> compare_record(const GroupState& record, const GroupState& group);
Result<void> compare_digests(const VerifyResult& result);

// Compares the root's members, leader, Raft term and writer term of each volume with its group's.
// Skips a volume that was deleted after the snapshot, or that the root reports to have no majority.
AuditResult compare_records(bench::Worker& worker,
                            const std::vector<const control::VolumeSummary*>& volumes);

// Checks that all voters of each volume hold the same intact pages.
AuditResult compare_replicas(bench::Worker& worker,
                             const std::vector<const control::VolumeSummary*>& volumes);

}  // namespace ramvol::scenario
