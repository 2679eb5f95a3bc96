#include "csi/grpc_services.h"

#include <grpcpp/server_builder.h>
#include <spdlog/spdlog.h>

#include <set>

#include "base/error.h"
#include "base/terminal_text.h"
#include "csi/csi.grpc.pb.h"
#include "csi/plugin_registration.grpc.pb.h"

namespace ramvol {
namespace {

using csi::v1::Empty;
using grpc::ServerContext;
using grpc::Status;

constexpr const char* kDriverName = "ramvol";
// The kubelet adds attributes with this prefix if the CSIDriver has podInfoOnMount.
constexpr std::string_view kKubeletAttributePrefix = "csi.storage.k8s.io/";

grpc::StatusCode get_status_code(ErrorCode code) {
  switch (code) {
    case ErrorCode::kInvalidArgument:
      return grpc::INVALID_ARGUMENT;
    case ErrorCode::kNotFound:
      return grpc::NOT_FOUND;
    case ErrorCode::kAlreadyExists:
      return grpc::ALREADY_EXISTS;
    case ErrorCode::kBusy:
    case ErrorCode::kExpired:
    case ErrorCode::kReadOnly:
      return grpc::FAILED_PRECONDITION;
    case ErrorCode::kLost:
      return grpc::DATA_LOSS;
    case ErrorCode::kNoSpace:
      return grpc::RESOURCE_EXHAUSTED;
    case ErrorCode::kPermissionDenied:
      return grpc::PERMISSION_DENIED;
    // After this code the kubelet also unmounts the volume, and so repeats a cleanup that has
    // failed.
    case ErrorCode::kNoQuorum:
    case ErrorCode::kUnknownOutcome:
    case ErrorCode::kSystem:
      break;
  }
  return grpc::UNAVAILABLE;
}

Result<PodMountRequest> parse_publish_request(const csi::v1::NodePublishVolumeRequest& message) {
  using AccessMode = csi::v1::VolumeCapability::AccessMode;
  const csi::v1::VolumeCapability& capability = message.volume_capability();
  if (!capability.has_mount() || !capability.mount().mount_flags().empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "volume_capability must be a mount without mount_flags");
  }
  const AccessMode::Mode mode = capability.access_mode().mode();
  PodMountRequest request{.is_read_only = message.readonly() ||
                                          mode == AccessMode::SINGLE_NODE_READER_ONLY ||
                                          mode == AccessMode::MULTI_NODE_READER_ONLY};
  for (const auto& [name, value] : message.volume_context()) {
    if (!name.starts_with(kKubeletAttributePrefix)) {
      request.attributes[name] = value;
    }
  }
  if (message.secrets().contains("token")) {
    request.token = message.secrets().at("token");
  }
  return request;
}

class IdentityService final : public csi::v1::Identity::Service {
  Status GetPluginInfo(ServerContext* /*context*/, const Empty* /*request*/,
                       csi::v1::GetPluginInfoResponse* response) override {
    response->set_name(kDriverName);
    response->set_vendor_version(RAMVOL_VERSION);
    return Status::OK;
  }

  Status GetPluginCapabilities(ServerContext* /*context*/, const Empty* /*request*/,
                               Empty* /*response*/) override {
    return Status::OK;
  }

  Status Probe(ServerContext* /*context*/, const Empty* /*request*/, Empty* /*response*/) override {
    return Status::OK;
  }
};

class NodeService final : public csi::v1::Node::Service {
 public:
  NodeService(std::string node_name, VolumeManager& volumes)
      : node_name_(std::move(node_name)), volumes_(volumes) {}

 private:
  Status NodePublishVolume(ServerContext* context, const csi::v1::NodePublishVolumeRequest* message,
                           Empty* /*response*/) override {
    return run_operation("mount", message->volume_id(), message->target_path(), [&] {
      return parse_publish_request(*message).and_then([&](const PodMountRequest& request) {
        return volumes_.mount_volume(message->target_path(), request,
                                     [context] { return context->IsCancelled(); });
      });
    });
  }

  Status NodeUnpublishVolume(ServerContext* /*context*/,
                             const csi::v1::NodeUnpublishVolumeRequest* message,
                             Empty* /*response*/) override {
    return run_operation("unmount", message->volume_id(), message->target_path(),
                         [&] { return volumes_.unmount_volume(message->target_path()); });
  }

  Status NodeGetCapabilities(ServerContext* /*context*/, const Empty* /*request*/,
                             Empty* /*response*/) override {
    return Status::OK;
  }

  Status NodeGetInfo(ServerContext* /*context*/, const Empty* /*request*/,
                     csi::v1::NodeGetInfoResponse* response) override {
    response->set_node_id(node_name_);
    return Status::OK;
  }

  // Runs at most one operation for a target at a time, and logs its result.
  Status run_operation(std::string_view name, const std::string& volume_id,
                       const std::string& target_path,
                       const std::function<Result<void>()>& operation) {
    if (volume_id.empty() || target_path.empty()) {
      return {grpc::INVALID_ARGUMENT, "invalid_argument: volume_id and target_path are required"};
    }
    if (const std::lock_guard lock(mutex_); !pending_targets_.insert(target_path).second) {
      return {grpc::ABORTED, "busy: an earlier call for this target_path is still running"};
    }
    const Result<void> result = operation();
    const std::string text =
        result ? "ok" : escape_control_characters(format_error(result.error()));
    spdlog::log(result ? spdlog::level::info : spdlog::level::warn, "{} target_path={}: {}", name,
                escape_control_characters(target_path), text);
    const std::lock_guard lock(mutex_);
    pending_targets_.erase(target_path);
    return result ? Status::OK : Status(get_status_code(result.error().code), text);
  }

  const std::string node_name_;
  VolumeManager& volumes_;
  std::mutex mutex_;  // Guards pending_targets_.
  std::set<std::string> pending_targets_;
};

class RegistrationService final : public pluginregistration::Registration::Service {
  Status GetInfo(ServerContext* /*context*/, const pluginregistration::InfoRequest* /*request*/,
                 pluginregistration::PluginInfo* response) override {
    response->set_type("CSIPlugin");
    response->set_name(kDriverName);
    response->add_supported_versions("1.0.0");
    return Status::OK;
  }

  Status NotifyRegistrationStatus(
      ServerContext* /*context*/, const pluginregistration::RegistrationStatus* status,
      pluginregistration::RegistrationStatusResponse* /*response*/) override {
    if (status->plugin_registered()) {
      spdlog::info("the kubelet has registered the driver");
    } else {
      spdlog::error("the kubelet has not registered the driver: {}", status->error());
    }
    return Status::OK;
  }
};

}  // namespace

// gRPC replaces the socket of a killed driver, and removes its own at the shutdown. The kubelet
// registers and deregisters the driver on these events.
Result<void> serve_grpc(const std::string& socket_path, const std::string& node_name,
                        VolumeManager& volumes, const std::function<void()>& wait_for_stop) {
  IdentityService identity;
  NodeService node(node_name, volumes);
  RegistrationService registration;
  const std::unique_ptr<grpc::Server> server =
      grpc::ServerBuilder()
          .AddListeningPort("unix:" + socket_path, grpc::InsecureServerCredentials())
          .RegisterService(&identity)
          .RegisterService(&node)
          .RegisterService(&registration)
          .BuildAndStart();
  if (!server) {
    return make_error(ErrorCode::kSystem, "cannot listen on --socket={}", socket_path);
  }
  spdlog::info("ramvol-csi {} listens on socket={}", RAMVOL_VERSION, socket_path);
  wait_for_stop();
  server->Shutdown(std::chrono::system_clock::now());
  return {};
}

}  // namespace ramvol
