// An EventLoop with the root and data clients on it: all that a single-threaded program needs to
// use a cluster. Attachments are renewed only while the loop runs. Not thread-safe.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "api/client_config.h"
#include "api/token.h"
#include "base/timer_queue.h"
#include "client/data_client.h"
#include "net/event_loop.h"
#include "ramvol/client.h"

namespace ramvol {

class RootClient;

class ClientStack {
 public:
  // Performs no network I/O. An empty options.holder_name becomes "<program>[<pid>]@<host>".
  static Result<std::unique_ptr<ClientStack>> create(const ClientConfig& config,
                                                     DataClientOptions options = {});
  // Destroy every VolumeIo first.
  ~ClientStack();

  [[nodiscard]] const ClientConfig& get_config() const { return config_; }
  // As it was loaded at the start.
  [[nodiscard]] const Credential& get_credential() const { return credential_; }
  [[nodiscard]] bool has_volume_token() const { return token_route_.has_value(); }
  // It is used instead of the secret file once a node refuses the secret.
  void set_next_secret(const Key& secret) { next_secret_ = secret; }
  EventLoop& get_loop() { return *loop_; }
  RootClient& get_root_client() { return *root_client_; }
  DataClient& get_data_client() { return *data_client_; }

  // Asks the root group, or with a volume's token takes the route from it. No callback of this
  // class runs inside the call that registered it.
  void find_route(const std::string& volume_name, Callback<VolumeRoute> callback);

  // For the `error` of a request to the volume that find_route() has returned. If that volume is
  // gone and another one has its name, as after `replace`, returns the route of that one. Otherwise
  // returns `error`, or that of the lookup. Each repetition of a request takes another replacement.
  void find_replacement(const VolumeRoute& route, Error error, Callback<VolumeRoute> callback);

  // Like find_route(). A writer waits for the deletion of another process's temporary volume, and
  // the request has the rest of options.busy_timeout.
  void prepare_attach(const std::string& volume_name, const AttachOptions& options,
                      Callback<AttachRequest> callback);

  // This and wait_for_attachment() follow a replacement of the volume.
  void attach(const std::string& volume_name, const AttachOptions& options,
              Callback<std::shared_ptr<VolumeIo>> callback);

  // Calls start(callback), and runs the loop until that callback has run. For example:
  //   stack.wait_for_result<void>([&](auto callback) { volume->release_async(callback); });
  // Must not be called from a callback. ReadResult::data does not outlive its callback, so copy it
  // there.
  template <typename T, typename Start>
  Result<T> wait_for_result(Start&& start) {
    std::optional<Result<T>> result;
    std::forward<Start>(start)(Callback<T>([&](Result<T> value) { result = std::move(value); }));
    loop_->request_poll();
    while (!result) {
      loop_->run_once();
    }
    if (!*result) {
      add_connection_warning(result->error());
    }
    return std::move(*result);
  }

  // Runs the loop until the attach has a result. is_cancelled() ends the wait for another writer.
  // Another process's temporary volume is kBusy at once.
  Result<std::shared_ptr<VolumeIo>> wait_for_attachment(AttachRequest request,
                                                        const std::function<bool()>& is_cancelled);

  // Returns kBusy if `request` is a writer's, for another process's temporary volume.
  [[nodiscard]] Result<void> check_owner(const AttachRequest& request) const;

  // Makes the root ask the replicas of a volume that was just sealed. A later creation then waits
  // for the reservation that the volume gives back.
  void report_seal(const std::string& volume_name, Callback<void> callback);

  // Appends the cause of a recent failed handshake to an error that it may explain.
  void add_connection_warning(Error& error);

 private:
  explicit ClientStack(ClientConfig config);

  Result<void> load_credential();
  [[nodiscard]] std::optional<Key> reload_secret() const;
  Result<void> create_clients(DataClientOptions options);
  void attach_latest_volume(const AttachRequest& request,
                            const Callback<std::shared_ptr<VolumeIo>>& callback);

  ClientConfig config_;
  Credential credential_;
  std::optional<Key> next_secret_;
  std::optional<VolumeRoute> token_route_;
  std::vector<Address> token_seeds_;
  std::vector<Address> local_node_addresses_;
  std::string last_warning_;
  Time last_warning_time_{};
  std::unique_ptr<EventLoop> loop_;
  std::unique_ptr<TimerQueue> timers_;
  std::unique_ptr<RootClient> root_client_;
  std::unique_ptr<DataClient> data_client_;
};

}  // namespace ramvol
