// Blocking calls to the root group and the volumes, for commands that run on one thread.
#pragma once

#include <functional>
#include <memory>

#include "api/client_stack.h"
#include "cli/command_context.h"
#include "root_client/root_client.h"

namespace ramvol {

class ClusterClient {
 public:
  static Result<ClusterClient> open(const CommandContext& context);

  ClientStack& get_stack() { return *stack_; }

  // Calls a method of RootClient or DataClient with `arguments` and a callback, and waits for it:
  //   client.call_root<VolumeRoute>(&RootClient::find_volume, name)
  template <typename T, typename Method, typename... Arguments>
  Result<T> call_root(Method method, const Arguments&... arguments) {
    return call_method<T>(stack_->get_root_client(), method, arguments...);
  }
  template <typename T, typename Method, typename... Arguments>
  Result<T> call_data(Method method, const Arguments&... arguments) {
    return call_method<T>(stack_->get_data_client(), method, arguments...);
  }

  // Also works with a token.
  Result<VolumeRoute> find_route(const std::string& volume_name);
  Result<VolumeRoute> find_replacement(const VolumeRoute& route, const Error& error);
  // Calls `operation` for the volume that has the name, and again if that was replaced before it.
  Result<void> call_with_route(const std::string& volume_name,
                               const std::function<Result<void>(const VolumeRoute&)>& operation);
  Result<control::ClusterStatus> get_status();
  Result<std::vector<control::NodeSummary>> list_nodes();

  // Calls `is_complete` periodically until it returns true or fails. An outage of the root group
  // is tolerated for 30 s, because the operation that is being watched continues after it.
  Result<void> wait_until(const std::function<Result<bool>()>& is_complete);

  // Sleeps, and meanwhile serves the connections.
  void run_for(Duration duration);

 private:
  explicit ClusterClient(std::unique_ptr<ClientStack> stack) : stack_(std::move(stack)) {}

  template <typename T, typename Object, typename Method, typename... Arguments>
  Result<T> call_method(Object& object, Method method, const Arguments&... arguments) {
    return stack_->wait_for_result<T>(
        [&](Callback<T> callback) { (object.*method)(arguments..., std::move(callback)); });
  }

  std::unique_ptr<ClientStack> stack_;
};

struct DeletionTarget {
  std::string noun;
  std::string json_field;
  Result<void> (*validate_name)(std::string_view name);
  void (RootClient::*delete_by_name)(const std::string& name, Callback<void> callback);
};

// Deletes and reports each of `names`. A missing one sets the exit code, and does not keep the
// others. Any other error would only repeat.
Result<void> delete_each(CommandContext& context, const std::vector<std::string>& names,
                         const DeletionTarget& target);

}  // namespace ramvol
