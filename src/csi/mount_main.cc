// ramvol-csi-mount: serves one volume of a pod with the code of `ramvol mount`. Only the driver
// starts it, and it outlives the driver.
#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <sys/socket.h>

#include <csignal>

#include "api/client_config.h"
#include "api/token.h"
#include "base/error.h"
#include "csi/pod_publish_listener.h"
#include "csi/volume_attributes.h"
#include "job/mount_service.h"

namespace ramvol {
namespace {

Result<PodMountRequest> receive_mount_request() {
  std::string message(PodMountRequest::kMaxMessageBytes, '\0');
  message.resize(std::max<ssize_t>(recv(STDIN_FILENO, message.data(), message.size(), 0), 0));
  try {
    return nlohmann::json::parse(message).get<PodMountRequest>();
  } catch (const nlohmann::json::exception&) {  // Its text could quote the token.
    return make_error(ErrorCode::kInvalidArgument, "stdin has no request of ramvol-csi");
  }
}

bool send_mount_answer(const Result<void>& result) {
  const std::string message =
      result ? std::string(1, 0) : static_cast<char>(result.error().code) + result.error().message;
  return send(STDIN_FILENO, message.data(), std::min(message.size(), kMaxMountAnswerBytes),
              MSG_NOSIGNAL) > 0;
}

Result<void> lock_volume(const PodVolumePaths& paths) {
  const int file = open(paths.get_lock_path().c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600);
  struct flock lock{.l_type = F_WRLCK};
  return file >= 0 && fcntl(file, F_SETLK, &lock) == 0 ? Result<void>()
                                                       : make_system_error("lock the volume");
}

// A token names addresses of nodes, and its holder can edit them. This process is root in the
// node's network, so it contacts only the operator's seeds. The token of a volume has a whole
// route.
Result<std::string> remove_token_addresses(std::string_view text) {
  if (text.empty()) {
    return make_error(ErrorCode::kPermissionDenied,
                      "the volume needs a nodePublishSecretRef, whose Secret has the output of "
                      "`ramvol token create --tenant NAME` under the key token");
  }
  Result<Token> token = decode_token(text);
  RAMVOL_RETURN_IF_ERROR(token);
  if (token->credential.principal.claims.role != Role::kTenant) {
    return make_error(ErrorCode::kPermissionDenied,
                      "the token of the nodePublishSecretRef is not that of a tenant; create one "
                      "with `ramvol token create --tenant NAME`");
  }
  return encode_token({.credential = token->credential});
}

Result<ClientConfig> make_client_config(const PodMountRequest& request) {
  ClientConfig config;
  const auto token = remove_token_addresses(std::string(absl::StripAsciiWhitespace(request.token)));
  RAMVOL_RETURN_IF_ERROR(token);
  config.token = *token;
  for (const std::string& text : request.seeds) {
    const Result<Seed> seed = resolve_seed(text);
    RAMVOL_RETURN_IF_ERROR(seed);
    config.named_seeds.push_back(*seed);
  }
  const Result<std::vector<Address>> addresses = list_seed_addresses(config.named_seeds);
  RAMVOL_RETURN_IF_ERROR(addresses);
  config.seeds = *addresses;
  return parse_tls_policy(request.tls_policy).map([&](TlsPolicy policy) {
    config.tls_policy = policy;
    return config;
  });
}

Result<MountRequest> make_pod_mount_request(const PodMountRequest& pod_request) {
  return parse_volume_attributes(pod_request.attributes, pod_request.is_read_only,
                                 pod_request.paths.get_mount_directory())
      .and_then(make_mount_requests)
      .map([](const std::vector<MountRequest>& requests) {
        MountRequest request = requests.front();
        request.is_job = false;  // No process of the pod descends from this one.
        request.options.source_suffix.clear();
        request.options.shows_public_root = true;
        return request;
      });
}

Result<void> serve_pod_mount(const PodMountRequest& pod_request) {
  const PodVolumePaths& paths = pod_request.paths;
  RAMVOL_RETURN_IF_ERROR(lock_volume(paths));
  const Result<MountRequest> request = make_pod_mount_request(pod_request);
  RAMVOL_RETURN_IF_ERROR(request);
  const Result<ClientConfig> config = make_client_config(pod_request);
  RAMVOL_RETURN_IF_ERROR(config);
  const std::filesystem::path config_path = paths.get_volume_directory() / "client.toml";
  RAMVOL_RETURN_IF_ERROR(write_client_config(config_path, *config));
  Result<std::unique_ptr<PodPublishListener>> listener =
      request->is_private() ? PodPublishListener::create(paths) : nullptr;
  RAMVOL_RETURN_IF_ERROR(listener);
  const auto report_ready = [&](const MountReport& report) {
    unlink(config_path.c_str());
    const Result<void> result = write_mount_report(paths, convert_to_json(report));
    if (!send_mount_answer(result) || !result) {
      kill(getpid(), SIGTERM);  // No driver will give this mount to the pod.
    }
  };
  return serve_mount(config_path, *request, report_ready, std::move(*listener));
}

}  // namespace
}  // namespace ramvol

int main() {
  using namespace ramvol;
  const Result<void> result = receive_mount_request().and_then(serve_pod_mount);
  // The driver closes the socket after the first answer. Later errors go to the volume's log.
  return result ? 0 : send_mount_answer(result) ? 1 : report_error(result.error());
}
