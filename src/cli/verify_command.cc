// `ramvol volume verify`.
#include <algorithm>

#include "base/error.h"
#include "cli/cluster_client.h"
#include "cli/command_line.h"
#include "cli/commands.h"
#include "cli/layer_lookup.h"
#include "cli/output.h"

namespace ramvol {
namespace {

struct VerifyOptions {
  std::string volume_name;
};

// Falls back to the address, because a verification also works without the root group.
std::string get_node_name(const control::VolumeSummary& volume, const Member& member) {
  const auto replica = std::ranges::find(volume.replicas(), get_value(member.replica_id),
                                         &control::ReplicaSummary::replica_id);
  return replica == volume.replicas().end() ? format_address(member.address) : replica->node();
}

// Succeeds only if every voter has answered, and all replicas that did hold the same intact pages.
Result<void> check_digests(const std::string& volume_name, const VerifyResult& result) {
  std::optional<std::uint64_t> first_digest;
  std::size_t silent_voter_count = 0;
  for (const ReplicaDigest& replica : result.replicas) {
    if (!replica.has_answered) {
      silent_voter_count += replica.member.is_voter() ? 1 : 0;
      continue;
    }
    first_digest = first_digest.value_or(replica.digest);
    if (replica.corrupt_page_count != 0 || replica.digest != *first_digest) {
      return make_error(ErrorCode::kSystem,
                        "volume={}: the replicas differ or have corrupt pages at log_index={}; "
                        "drain the node that is affected",
                        volume_name, result.log_index);
    }
  }
  if (silent_voter_count != 0) {
    return make_error(ErrorCode::kUnknownOutcome,
                      "volume={}: {} did not answer and the others agree; verify again once the "
                      "volume is healthy",
                      volume_name, format_count(silent_voter_count, "replica"));
  }
  return {};
}

Json convert_digest_to_json(const control::VolumeSummary& volume, const ReplicaDigest& replica) {
  return {{"node", get_node_name(volume, replica.member)},
          {"answered", replica.has_answered},
          {"digest", replica.has_answered ? Json(fmt::format("{:016x}", replica.digest)) : Json()},
          {"page_count", replica.page_count},
          {"repaired_page_count", replica.repaired_page_count},
          {"corrupt_page_count", replica.corrupt_page_count}};
}

void print_digests(const control::VolumeSummary& volume, const VerifyResult& result) {
  std::vector<TableRow> rows{{"NODE", "DIGEST", "PAGES", "REPAIRED", "CORRUPT"}};
  for (const ReplicaDigest& replica : result.replicas) {
    const std::string node_name = get_node_name(volume, replica.member);
    rows.push_back(replica.has_answered
                       ? TableRow{node_name, fmt::format("{:016x}", replica.digest),
                                  std::to_string(replica.page_count),
                                  std::to_string(replica.repaired_page_count),
                                  std::to_string(replica.corrupt_page_count)}
                       : TableRow{node_name, "no answer"});
  }
  print_table(rows);
}

// Prints the digests, or with --json stores them in `report`, which stays null if there are none.
Result<void> verify_replicas(const CommandContext& context, ClusterClient& client,
                             const VolumeRoute& route, Json& report) {
  const auto result = client.call_data<VerifyResult>(&DataClient::verify_volume, route);
  RAMVOL_RETURN_IF_ERROR(result);
  const control::VolumeSummary volume =
      call_root_for_layer<control::VolumeSummary>(
          client, &RootClient::get_volume_info, route,
          [](const control::VolumeSummary& summary) { return VolumeId{summary.volume_id()}; })
          .value_or(control::VolumeSummary());
  Result<void> verdict = check_digests(route.name, *result);
  Json replicas = Json::array();
  for (const ReplicaDigest& replica : result->replicas) {
    replicas.push_back(convert_digest_to_json(volume, replica));
  }
  report = {{"name", route.name},
            {"consistent", verdict.has_value()},
            {"log_index", result->log_index},
            {"replicas", replicas}};
  if (!context.is_json) {
    print_digests(volume, *result);
    if (verdict) {
      print_line(fmt::format("The replicas are identical at log_index={}", result->log_index));
    }
  }
  return verdict;
}

// Damage takes precedence over a replica that did not answer.
Result<void> combine_verdicts(const Result<void>& first, const Result<void>& second) {
  return first || (!second && second.error().code == ErrorCode::kSystem) ? second : first;
}

// Most pages of a clone are usually in its layers.
Result<void> verify_layers(const CommandContext& context, ClusterClient& client,
                           const VolumeRoute& clone, Json& reports) {
  Result<void> verdict;
  for (const VolumeRoute& layer : clone.layers) {
    const Result<VolumeRoute> route = find_layer_route(client, layer);
    if (!context.is_json) {
      print_line("");
      print_line(fmt::format("Layer {}", route ? route->name : layer.name));
    }
    Json report;
    const Result<void> result = route.and_then(
        [&](const VolumeRoute& value) { return verify_replicas(context, client, value, report); });
    if (!result && result.error().code == ErrorCode::kPermissionDenied) {
      print_warning(
          fmt::format("layer={} is not verified: {}", layer.name, format_error(result.error())));
    } else {
      verdict = combine_verdicts(verdict, result);
    }
    if (!report.is_null()) {
      reports.push_back(std::move(report));
    }
  }
  return verdict;
}

Result<void> verify_route(const CommandContext& context, ClusterClient& client,
                          const VolumeRoute& route) {
  Json report;
  Result<void> verdict = verify_replicas(context, client, route, report);
  if (report.is_null()) {
    return verdict;
  }
  report["layers"] = Json::array();
  if (!route.has_dropped_layers) {
    verdict = combine_verdicts(verdict, verify_layers(context, client, route, report["layers"]));
  }
  report["consistent"] = verdict.has_value();
  // After kNotFound, the report is that of the volume's replacement, if it has one.
  if (context.is_json && (verdict || verdict.error().code != ErrorCode::kNotFound)) {
    print_json(report);
  }
  return verdict;
}

Result<void> run_verify(CommandContext& context, const VerifyOptions& options) {
  auto client = ClusterClient::open(context);
  RAMVOL_RETURN_IF_ERROR(client);
  return client->call_with_route(options.volume_name, [&](const VolumeRoute& route) {
    return verify_route(context, *client, route);
  });
}

}  // namespace

void add_verify_command(CommandLine& command_line) {
  auto [command, options] = command_line.add_command(
      "volume verify", "Compare the replicas, and repair corrupt pages", run_verify);
  command.add_option("NAME", options.volume_name, "Volume name")->required();
}

}  // namespace ramvol
