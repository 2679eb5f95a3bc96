// One client process on its own host, with the production client. Every attachment is recorded in
// the history of its volume.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <tuple>
#include <vector>

#include "client/data_client.h"
#include "root_client/root_client.h"
#include "sim/check/recording_volume_io.h"
#include "sim/cluster/pending_result.h"
#include "sim/cluster/volume_directory.h"
#include "sim/runtime/process.h"

namespace ramvol::sim {

class SimulatedClient;

struct ClientOptions {
  DataClientOptions data_client;  // An empty holder_name becomes the name of the host.
  RootClientOptions root_client;  // Without seed_addresses, routes come from the VolumeDirectory.
  Principal principal = Principal::make_node();
  std::optional<Key> secret;  // Empty: that of SimulatedCluster::set_secret().
  CredentialSources credential_sources;
  bool uses_initial_routes = false;  // Attaches with the route from the creation, as with a token.
  bool leases_reads = false;         // For its read attachments.
  const Host* colocated_node = nullptr;   // Counts as local, but has its own clock and faults.
  Duration max_operation_duration = 10s;  // Raise it only for a load that itself takes longer.
};

// Blocking calls for scenario tests. Each runs the simulation until its operation completes. Those
// with an offset address stream 0.
class Attachment {
 public:
  Attachment(SimulatedClient& client, std::shared_ptr<RecordingVolumeIo> volume_io)
      : client_(&client), volume_io_(std::move(volume_io)) {}

  [[nodiscard]] SimulatedClient& get_client() const { return *client_; }
  // Call its methods only inside the client's process.
  [[nodiscard]] const std::shared_ptr<RecordingVolumeIo>& get_volume_io() const {
    return volume_io_;
  }

  Result<WriteResult> write_bytes(std::uint64_t offset, std::string_view data) const;
  Result<std::string> read_bytes(std::uint64_t offset, std::uint64_t length) const;
  Result<void> release_attachment() const;

  // These do not block.
  PendingResult<void> start_release(ReleaseAction action) const;
  PendingResult<WriteResult> start_write(WriteBatch batch) const;
  PendingResult<WriteResult> start_write(std::uint64_t offset, std::string_view data) const;
  PendingResult<std::string> start_read(std::uint64_t offset, std::uint64_t length,
                                        std::optional<LogIndex> min_log_index = {}) const;

  // Stops the renewal without a release, so that the attachment lapses.
  void drop_attachment() const { volume_io_->drop_attachment(); }

 private:
  SimulatedClient* client_;
  std::shared_ptr<RecordingVolumeIo> volume_io_;
};

// Host::pause_host() pauses the client, and with it its renewals.
class SimulatedClient : public Host {
 public:
  SimulatedClient(Network& network, std::string name, VolumeDirectory& volumes,
                  ClientOptions options);
  ~SimulatedClient() override;

  [[nodiscard]] const ClientOptions& get_options() const { return options_; }

  // SIGKILL, followed by a new process without attachments. Pending operations never complete.
  void restart_client();

  // Use these three only inside the client's process: in a task or a callback.
  [[nodiscard]] DataClient& get_data_client() const { return *data_client_; }
  [[nodiscard]] RootClient& get_root_client() const { return *root_client_; }
  [[nodiscard]] Runtime& get_runtime() const { return *process_; }

  // Runs `task` inside the present process, in its first step after `delay`.
  void post_task(std::function<void()> task, Duration delay = {});

  // Calls `start` inside the process, with the callback that completes the result.
  template <typename T>
  PendingResult<T> start_operation(std::function<void(Callback<T>)> start) {
    PendingResult<T> result(get_scheduler());
    post_task([start = std::move(start), callback = result.create_callback()] { start(callback); });
    return result;
  }

  // For example: client.call_root(&RootClient::delete_volume, "name").wait_for_result().
  template <typename... Parameters, typename... Arguments>
  auto call_root(void (RootClient::*method)(Parameters...), const Arguments&... arguments) {
    using LastParameter = std::tuple_element_t<sizeof...(Arguments), std::tuple<Parameters...>>;
    return start_operation(std::function<void(LastParameter)>([=, this](LastParameter callback) {
      (root_client_.get()->*method)(arguments..., std::move(callback));
    }));
  }

  PendingResult<Attachment> start_attach(VolumeId volume_id, bool is_writer,
                                         Duration busy_timeout = {});
  PendingResult<void> start_seal(VolumeId volume_id, Duration busy_timeout = {});
  PendingResult<VerifyResult> start_verify(VolumeId volume_id);

  // Call it only inside the process.
  void attach_async(VolumeId volume_id, bool is_writer, Duration busy_timeout,
                    Callback<Attachment> callback);

  // Makes later attachments present the key of `route`, as the token of a tenant must.
  void store_volume_key(const VolumeRoute& route) {
    volume_keys_[route.volume_id] = route.volume_key;
  }

  // Records that every present attachment of this client has lapsed.
  void record_lapse();

 private:
  class StaticLocator;

  void start_process();
  void stop_process();

  VolumeDirectory& volumes_;
  ClientOptions options_;
  std::map<VolumeId, VolumeKey> volume_keys_;
  std::uint64_t restart_count_ = 0;
  std::unique_ptr<Process> process_;
  std::unique_ptr<RootClient> root_client_;
  std::unique_ptr<VolumeLocator> static_locator_;
  std::unique_ptr<DataClient> data_client_;
  std::vector<std::weak_ptr<RecordingVolumeIo>> attachments_;
};

}  // namespace ramvol::sim
