#include "cli/cluster_client.h"

#include "base/error.h"
#include "cli/output.h"

namespace ramvol {

Result<ClusterClient> ClusterClient::open(const CommandContext& context) {
  const auto config = load_client_config(context.config_path);
  RAMVOL_RETURN_IF_ERROR(config);
  auto stack = ClientStack::create(*config);
  RAMVOL_RETURN_IF_ERROR(stack);
  return ClusterClient(std::move(*stack));
}

Result<VolumeRoute> ClusterClient::find_route(const std::string& volume_name) {
  return call_method<VolumeRoute>(*stack_, &ClientStack::find_route, volume_name);
}

Result<VolumeRoute> ClusterClient::find_replacement(const VolumeRoute& route, const Error& error) {
  return call_method<VolumeRoute>(*stack_, &ClientStack::find_replacement, route, error);
}

Result<void> ClusterClient::call_with_route(
    const std::string& volume_name,
    const std::function<Result<void>(const VolumeRoute&)>& operation) {
  for (Result<VolumeRoute> route = find_route(volume_name);;) {
    RAMVOL_RETURN_IF_ERROR(route);
    const Result<void> result = operation(*route);
    if (result) {
      return {};
    }
    route = find_replacement(*route, result.error());
  }
}

Result<control::ClusterStatus> ClusterClient::get_status() {
  return call_root<control::ClusterStatus>(&RootClient::get_status);
}

Result<std::vector<control::NodeSummary>> ClusterClient::list_nodes() {
  return call_root<std::vector<control::NodeSummary>>(&RootClient::list_nodes);
}

Result<void> ClusterClient::wait_until(const std::function<Result<bool>()>& is_complete) {
  constexpr Duration kPollInterval = 200ms;
  constexpr Duration kOutageTimeout = 30s;
  EventLoop& loop = stack_->get_loop();
  Time answer_time = loop.get_time();
  while (true) {
    const Result<bool> result = is_complete();
    if (result.value_or(false)) {
      return {};
    }
    const Time now = loop.get_time();
    if (result) {
      answer_time = now;
    } else if (result.error().code != ErrorCode::kNoQuorum || now - answer_time > kOutageTimeout) {
      return tl::unexpected(result.error());
    }
    run_for(kPollInterval);
  }
}

void ClusterClient::run_for(Duration duration) {
  EventLoop& loop = stack_->get_loop();
  const Time end_time = loop.get_time() + duration;
  for (Duration left = duration; left > 0s; left = end_time - loop.get_time()) {
    loop.run_once(left);
  }
}

Result<void> delete_each(CommandContext& context, const std::vector<std::string>& names,
                         const DeletionTarget& target) {
  for (const std::string& name : names) {
    RAMVOL_RETURN_IF_ERROR(target.validate_name(name));
  }
  auto client = ClusterClient::open(context);
  RAMVOL_RETURN_IF_ERROR(client);
  bool has_unknown_outcome = false;
  for (const std::string& name : names) {
    const Result<void> result = client->call_root<void>(target.delete_by_name, name);
    if (result) {
      print_result(context, {{target.json_field, name}, {"deleted", true}},
                   fmt::format("Deleted {} {}", target.noun, name));
    } else if (result.error().code == ErrorCode::kNotFound) {
      context.exit_code = std::max(context.exit_code, report_error(result.error()));
    } else if (result.error().code == ErrorCode::kUnknownOutcome) {
      has_unknown_outcome = true;
      context.exit_code = report_error(
          {ErrorCode::kUnknownOutcome,
           fmt::format("deletion of {} {}: {}", target.noun, name, result.error().message)});
    } else if (has_unknown_outcome) {  // That outranks every refusal.
      report_error(result.error());
      break;
    } else {
      return result;
    }
  }
  return {};
}

}  // namespace ramvol
