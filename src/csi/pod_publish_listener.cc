#include "csi/pod_publish_listener.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include "base/error.h"
#include "base/small_file.h"
#include "csi/publish_protocol.h"
#include "net/boot_clock.h"

namespace ramvol {
namespace {

constexpr Duration kConfirmationTimeout = 5s;
constexpr std::size_t kMaxPublishConnectionCount = 64;

std::string encode_publish_result(const Result<void>& result, const std::string& warning = "") {
  std::string message(1, static_cast<char>(result ? 0 : get_exit_code(result.error().code)));
  if (!result || !warning.empty()) {
    message += result ? "warning: " + warning : format_error(result.error());
    message = message.substr(0, kMaxPublishResultBytes - 1) + "\n";
  }
  return message;
}

Result<void> write_control_file(const PodVolumePaths& paths, const char* suffix,
                                std::string_view content) {
  return write_small_file(paths.get_control_directory() / (paths.volume_name + suffix), content,
                          0644, ExistingFile::kReplace);
}

// The path of the directory may not fit into a socket address, so a descriptor stands for it.
Result<FileDescriptor> bind_publish_socket(const PodVolumePaths& paths) {
  const FileDescriptor directory(open(paths.get_control_directory().c_str(), O_PATH | O_CLOEXEC));
  const std::string path = fmt::format("/proc/self/fd/{}/{}{}", directory.get(), paths.volume_name,
                                       kPublishSocketSuffix);
  sockaddr_un address{.sun_family = AF_UNIX};
  path.copy(address.sun_path, sizeof(address.sun_path) - 1);
  unlink(path.c_str());  // An earlier attempt to mount the volume has left it.
  FileDescriptor listener(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (bind(listener.get(), reinterpret_cast<sockaddr*>(&address), sizeof(address)) != 0 ||
      chmod(path.c_str(), DEFFILEMODE) != 0 || listen(listener.get(), SOMAXCONN) != 0) {
    return make_system_error("listen for the publication");
  }
  return listener;
}

}  // namespace

Result<void> write_mount_report(const PodVolumePaths& paths, const Json& report) {
  return write_control_file(paths, kMountReportSuffix, format_json(report));
}

Result<std::unique_ptr<PodPublishListener>> PodPublishListener::create(
    const PodVolumePaths& paths) {
  auto self = std::make_unique<PodPublishListener>();
  self->paths_ = paths;
  RAMVOL_RETURN_IF_ERROR(self->store_result(encode_publish_result(make_error(
      ErrorCode::kSystem, "the mount of name={} has ended on the node, and has published nothing",
      paths.volume_name))));
  Result<FileDescriptor> listener = bind_publish_socket(paths);
  RAMVOL_RETURN_IF_ERROR(listener);
  self->listener_ = std::move(*listener);
  return self;
}

// A request during the publication gets the result of that publication.
bool PodPublishListener::accept_request(bool /*is_mount_connected*/) {
  FileDescriptor connection(accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC));
  ucred peer{};
  socklen_t length = sizeof(peer);
  if (getsockopt(connection.get(), SOL_SOCKET, SO_PEERCRED, &peer, &length) != 0) {
    return false;
  }
  if (connections_.size() >= kMaxPublishConnectionCount) {
    const std::string message = encode_publish_result(
        make_error(ErrorCode::kBusy, "name={} has {} pending requests; repeat this one",
                   paths_.volume_name, connections_.size()));
    send(connection.get(), message.data(), message.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
    return false;
  }
  requester_pid_ = peer.pid;
  connections_.push_back(std::move(connection));
  return true;
}

bool PodPublishListener::confirm_request() {
  is_confirmed_ =
      receive_confirmation() &&
      store_result(encode_publish_result(make_error(
          ErrorCode::kUnknownOutcome,
          "the mount process of name={} has died during the publication", paths_.volume_name)));
  return is_confirmed_;
}

// No file system request is handled meanwhile, so the directory stays as the caller has checked it.
bool PodPublishListener::receive_confirmation() const {
  std::vector<pollfd> descriptors;
  for (const FileDescriptor& connection : connections_) {
    if (send(connection.get(), &kConfirmationMessage, 1, MSG_NOSIGNAL | MSG_DONTWAIT) == 1) {
      descriptors.push_back({.fd = connection.get(), .events = POLLIN});
    }
  }
  for (const Time deadline = read_boot_clock() + kConfirmationTimeout;
       !descriptors.empty() && read_boot_clock() < deadline;) {
    constexpr int kPollMilliseconds = 100;
    poll(descriptors.data(), descriptors.size(), kPollMilliseconds);
    if (const auto ready = std::ranges::find_if(descriptors, &pollfd::revents);
        ready != descriptors.end()) {
      if (unsigned char answer = 0; recv(ready->fd, &answer, 1, MSG_DONTWAIT) == 1) {
        return true;
      }
      descriptors.erase(ready);
    }
  }
  return false;
}

void PodPublishListener::send_result(const Result<void>& result, const std::string& warning,
                                     const Json& report) {
  const std::string message = encode_publish_result(result, warning);
  Result<void> storage_result = write_mount_report(paths_, report);
  if (is_confirmed_) {
    storage_result = combine_results(store_result(message), storage_result);
  }
  if (!storage_result) {
    report_error(storage_result.error());
  }
  for (const FileDescriptor& connection : std::exchange(connections_, {})) {
    // An unread confirmation would give the client ECONNRESET in place of the result.
    unsigned char answer = 0;
    shutdown(connection.get(), SHUT_RD);
    recv(connection.get(), &answer, 1, MSG_DONTWAIT);
    send(connection.get(), message.data(), message.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
  }
}

Result<void> PodPublishListener::store_result(const std::string& message) const {
  return write_control_file(paths_, kPublishResultSuffix, message);
}

}  // namespace ramvol
