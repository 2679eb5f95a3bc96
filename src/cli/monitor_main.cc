// The program behind `ramvol monitor`. It polls the root group, and serves the answers over HTTP.
#include <cstdio>

#include "base/error.h"
#include "base/loopback.h"
#include "cli/cluster_client.h"
#include "cli/command_line.h"
#include "cli/status_report.h"
#include "cli/summary_json.h"
#include "monitor/http_server.h"
#include "monitor/metrics.h"

namespace ramvol {
namespace {

struct MonitorOptions {
  std::string listen_address = "127.0.0.1:7401";
  Duration poll_interval = 2s;
};

// The totals remain. A reason is text, which can name a volume.
void remove_tenant_names(control::ClusterStatus& status) {
  constexpr const char* kReplacement = "see 'ramvol status'";
  if (!status.rebuild().blocked_reason().empty()) {
    status.mutable_rebuild()->set_blocked_reason(kReplacement);
  }
  if (!status.upgrade().reason().empty()) {
    status.mutable_upgrade()->set_reason(kReplacement);
  }
  status.clear_unhealthy_volumes();
  status.clear_nearly_full_volumes();
  if (status.has_tenants()) {
    status.mutable_tenants()->clear_largest_tenants();
    status.mutable_tenants()->clear_largest_keys();
  }
}

// Any machine that reaches `listen_address` can read the sample.
Result<ClusterSample> poll_cluster(ClusterClient& client, const Address& listen_address) {
  auto status = client.get_status();
  RAMVOL_RETURN_IF_ERROR(status);
  if (!is_loopback(listen_address)) {
    remove_tenant_names(*status);
  }
  auto nodes = client.call_root<std::vector<control::NodeSummary>>(&RootClient::list_node_counters);
  RAMVOL_RETURN_IF_ERROR(nodes);
  return ClusterSample{std::move(*status), std::move(*nodes)};
}

MonitorSnapshot create_snapshot(const Result<ClusterSample>& sample) {
  MonitorSnapshot snapshot{.metrics = format_metrics(sample)};
  Json document;
  if (sample) {
    document = {{"problems", describe_problems(sample->status, sample->nodes)},
                {"summary", summarize_cluster(sample->status)},
                {"status", convert_to_json(sample->status)},
                {"nodes", convert_to_json_array(sample->nodes)}};
    for (const control::NodeSummary& node : sample->nodes) {
      if (node.state() == control::NODE_UP) {
        snapshot.up_node_names.insert(node.name());
      }
    }
  } else {
    document["error"] = snapshot.error = format_error(sample.error());
  }
  snapshot.status_json = document.dump(-1, ' ', false, Json::error_handler_t::replace);
  return snapshot;
}

Result<void> run_monitor(CommandContext& context, const MonitorOptions& options) {
  if (options.poll_interval < 100ms || options.poll_interval > 1h) {
    return make_error(ErrorCode::kInvalidArgument, "--interval must be between 100ms and 1h");
  }
  const Result<Address> address = resolve_address(options.listen_address);
  RAMVOL_RETURN_IF_ERROR(address);
  auto client = ClusterClient::open(context);
  RAMVOL_RETURN_IF_ERROR(client);
  // The root group may be down at the start, but a wrong credential will not correct itself.
  const Result<ClusterSample> first_sample = poll_cluster(*client, *address);
  if (!first_sample && first_sample.error().code == ErrorCode::kPermissionDenied) {
    return tl::unexpected(first_sample.error());
  }
  const auto server = HttpServer::start(*address, create_snapshot(first_sample));
  RAMVOL_RETURN_IF_ERROR(server);
  const std::string url = fmt::format("http://{}/", (*server)->get_address());
  print_result(context, {{"url", url}}, "Serving " + url);
  std::fflush(stdout);
  while (true) {
    client->run_for(options.poll_interval);
    const Result<ClusterSample> sample = poll_cluster(*client, *address);
    (*server)->publish_snapshot(create_snapshot(sample));
    // A client never leaves its cluster, but the seeds may have formed a new one.
    if (!sample) {
      auto new_client = ClusterClient::open(context);
      const Result<ClusterSample> new_sample =
          new_client ? poll_cluster(*new_client, *address) : sample;
      if (new_sample) {
        client = std::move(new_client);
        (*server)->publish_snapshot(create_snapshot(new_sample));
      }
    }
  }
}

void add_monitor_command(CommandLine& command_line) {
  auto [command, options] = command_line.add_command(
      "monitor", "Serve Prometheus metrics and a status page, in the foreground", run_monitor);
  command.add_option("--listen", options.listen_address, "The HTTP address; port 0 selects a port")
      ->type_name("HOST:PORT")
      ->capture_default_str();
  add_duration_option(command, "--interval", options.poll_interval, "The time between two polls");
  command.footer("Serves /, /metrics, /healthz and /readyz[?node=NAME], without authentication.");
}

}  // namespace
}  // namespace ramvol

int main(int argument_count, char** arguments) {
  ramvol::CommandLine command_line;
  ramvol::add_monitor_command(command_line);
  return command_line.run_command(argument_count, arguments);
}
