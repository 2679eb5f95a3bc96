#include "ramvol/client.h"

#include <openssl/crypto.h>

#include <algorithm>
#include <thread>

#include "api/client_core.h"
#include "base/error.h"
#include "root_client/root_client.h"

namespace ramvol {
namespace {

static_assert(int{control::VOLUME_HEALTHY} == get_value(VolumeHealth::kHealthy) &&
              int{control::VOLUME_DEGRADED} == get_value(VolumeHealth::kDegraded) &&
              int{control::VOLUME_UNAVAILABLE} == get_value(VolumeHealth::kUnavailable) &&
              int{control::VOLUME_LOST} == get_value(VolumeHealth::kLost));

// A client can outlive main(), in a static object or an exit handler, and its thread runs until the
// process ends. So OpenSSL must not free its state at exit, which only its first use can request.
[[gnu::constructor]] void disable_openssl_cleanup() {
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
}

VolumeInfo to_volume_info(const control::VolumeSummary& summary) {
  VolumeInfo info{.name = summary.name(),
                  .kind = static_cast<VolumeKind>(summary.kind()),
                  .size_bytes = summary.size_bytes(),
                  .state = static_cast<VolumeHealth>(summary.state()),
                  .leader_node_name = summary.leader(),
                  .raft_term = summary.raft_term(),
                  .writer_term = summary.writer_term()};
  for (const control::ReplicaSummary& replica : summary.replicas()) {
    info.replicas.push_back({replica.node(), replica.role()});
  }
  return info;
}

// A callback may drop the last reference, and its thread cannot wait for itself.
void destroy_core(ClientCore* core) {
  if (!core->shared_loop->check_process()) {
    return;
  }
  if (SharedLoop::is_in_callback()) {
    std::thread([core] { delete core; }).detach();
  } else {
    delete core;
  }
}

class SharedClient final : public Client {
 public:
  explicit SharedClient(std::shared_ptr<ClientCore> core)
      : core_(std::move(core)), root_(core_->stack->get_root_client()) {}

  Result<void> create_volume(const std::string& name, const VolumeOptions& options) override {
    const CreateVolumeOptions request{
        .name = name,
        .parameters = {.size_bytes = options.size_bytes, .ttl = options.ttl, .kind = options.kind},
        .near_node = options.near_node};
    RAMVOL_RETURN_IF_ERROR(core_->wait_for_result<VolumeRoute>(
        [&](auto callback) { root_.create_volume(request, std::move(callback)); }));
    return {};
  }

  Result<void> delete_volume(const std::string& name) override {
    return core_->wait_for_result<void>(
        [&](auto callback) { root_.delete_volume(name, std::move(callback)); });
  }

  Result<std::vector<VolumeInfo>> list_volumes() override {
    const auto summaries = core_->wait_for_result<std::vector<control::VolumeSummary>>(
        [&](auto callback) { root_.list_volumes(std::move(callback)); });
    RAMVOL_RETURN_IF_ERROR(summaries);
    std::vector<VolumeInfo> infos;
    std::ranges::transform(*summaries, std::back_inserter(infos), to_volume_info);
    return infos;
  }

  Result<VolumeInfo> get_volume_info(const std::string& name) override {
    const auto summary = core_->wait_for_result<control::VolumeSummary>(
        [&](auto callback) { root_.get_volume_info(name, std::move(callback)); });
    return summary.map(to_volume_info);
  }

  Result<std::shared_ptr<Attachment>> attach(const std::string& name,
                                             const AttachOptions& options) override {
    auto volume = core_->wait_for_result<std::shared_ptr<VolumeIo>>(
        [&](auto callback) { core_->stack->attach(name, options, std::move(callback)); });
    RAMVOL_RETURN_IF_ERROR(volume);
    return make_attachment(core_, std::move(*volume));
  }

 private:
  std::shared_ptr<ClientCore> core_;
  RootClient& root_;
};

}  // namespace

Result<std::unique_ptr<Client>> Client::open(const ClientOptions& options) {
  return open_client(options.config_path, {.holder_name = options.holder_name});
}

Result<std::unique_ptr<Client>> open_client(const std::string& config_path,
                                            DataClientOptions options) {
  const Result<ClientConfig> config = load_client_config(config_path);
  RAMVOL_RETURN_IF_ERROR(config);
  auto stack = ClientStack::create(*config, std::move(options));
  RAMVOL_RETURN_IF_ERROR(stack);
  auto shared_loop = SharedLoop::create((*stack)->get_loop());
  RAMVOL_RETURN_IF_ERROR(shared_loop);
  return std::make_unique<SharedClient>(std::shared_ptr<ClientCore>(
      new ClientCore{std::move(*stack), std::move(*shared_loop)}, destroy_core));
}

}  // namespace ramvol
