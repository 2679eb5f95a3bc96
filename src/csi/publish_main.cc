// The program `publish` in a pod's control directory. It is linked statically, and uses only the C
// library, because each pod has a copy in memory.
#include <fcntl.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <climits>
#include <csignal>
#include <cstdio>
#include <cstring>

#include "csi/publish_protocol.h"

namespace ramvol {
namespace {

constexpr int kSystemExitCode = 1;
constexpr int kUsageExitCode = 2;
constexpr int kNotFoundExitCode = 3;
constexpr int kSignalExitCodeBase = 128;
constexpr std::size_t kMaxPodVolumeNameLength = 63;

using ResultBuffer = std::array<unsigned char, kMaxPublishResultBytes>;

bool enter_program_directory() {
  std::array<char, PATH_MAX> path{};
  if (readlink("/proc/self/exe", path.data(), path.size() - 1) <= 0) {
    return false;
  }
  std::strrchr(path.data(), '/')[1] = '\0';
  return chdir(path.data()) == 0;
}

// Returns the length of the result, 0 if the mount process has ended, or -1 after a local error.
ssize_t request_publication(const char* name, ResultBuffer& result) {
  sockaddr_un address{.sun_family = AF_UNIX};
  (void)std::snprintf(address.sun_path, sizeof(address.sun_path), "%s%s", name,
                      kPublishSocketSuffix);
  const int connection = socket(AF_UNIX, SOCK_SEQPACKET, 0);
  ssize_t length = -1;
  if (connection >= 0 &&
      connect(connection, reinterpret_cast<sockaddr*>(&address), sizeof(address)) == 0) {
    while ((length = recv(connection, result.data(), result.size(), 0)) > 0 &&
           result[0] == kConfirmationMessage) {
      send(connection, result.data(), 1, MSG_NOSIGNAL);
    }
  }
  const int error = errno;
  close(connection);
  errno = error;
  return length < 0 && (error == ECONNREFUSED || error == ECONNRESET) ? 0 : length;
}

ssize_t read_stored_result(const char* name, ResultBuffer& result) {
  std::array<char, NAME_MAX> path{};
  (void)std::snprintf(path.data(), path.size(), "%s%s", name, kPublishResultSuffix);
  const int file = open(path.data(), O_RDONLY);
  if (file < 0) {
    return -1;
  }
  const ssize_t length = read(file, result.data(), result.size());
  close(file);
  return length;
}

int publish_volume(const char* name) {
  ResultBuffer result{};
  ssize_t length = request_publication(name, result);
  if (length == 0) {
    length = read_stored_result(name, result);
  }
  if (length > 0) {
    (void)std::fwrite(&result[1], 1, length - 1, stderr);
    return result[0];
  }
  if (errno == ENOENT) {
    (void)std::fprintf(stderr, "not_found: this pod has no cache or output with name=%s\n", name);
    return kNotFoundExitCode;
  }
  std::perror("system_error: request the publication");
  return kSystemExitCode;
}

bool is_pod_volume_name(const char* name) {
  return name[0] != '-' && std::strchr(name, '/') == nullptr &&
         std::strlen(name) <= kMaxPodVolumeNameLength;
}

}  // namespace
}  // namespace ramvol

int main(int argument_count, char** arguments) {
  using namespace ramvol;
  bool is_valid = argument_count > 1;
  for (int index = 1; index < argument_count; ++index) {
    is_valid = is_valid && is_pod_volume_name(arguments[index]);
  }
  if (!is_valid) {
    (void)std::fputs(
        "invalid_argument: usage: publish NAME...\n"
        "Publishes the caches and outputs that have these names in the pod's spec.volumes, in\n"
        "order, and stops at the first failure. A repeated call gives the same result.\n",
        stderr);
    return kUsageExitCode;
  }
  if (!enter_program_directory()) {
    std::perror("system_error: enter the directory of /proc/self/exe");
    return kSystemExitCode;
  }
  // Process 1 of a container ignores a signal that has no handler. An eviction must cancel the
  // request, because it also ends the writers for which the request waits.
  std::signal(SIGTERM, [](int signal_number) { _exit(kSignalExitCodeBase + signal_number); });
  int exit_code = 0;
  for (int index = 1; index < argument_count && exit_code == 0; ++index) {
    exit_code = publish_volume(arguments[index]);
  }
  return exit_code;
}
