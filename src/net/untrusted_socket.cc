#include "net/untrusted_socket.h"

#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <csignal>

#include "os/clone_process.h"

namespace ramvol::net {
namespace {

struct SocketHandover {
  pid_t parent_pid;
  const int* descriptors;  // In ascending order.
  std::size_t descriptor_count;
};

// The parent waits meanwhile, so none of the other descriptors is a last reference.
__attribute__((no_sanitize("address", "thread"))) int hold_sockets(void* argument) {
  const auto& handover = *static_cast<const SocketHandover*>(argument);
  syscall(SYS_prctl, PR_SET_NAME, "ramvol-close");
  syscall(SYS_prctl, PR_SET_PDEATHSIG, SIGKILL);
  int first_descriptor = 0;
  for (std::size_t index = 0; index < handover.descriptor_count; ++index) {
    if (first_descriptor < handover.descriptors[index]) {
      syscall(SYS_close_range, first_descriptor, handover.descriptors[index] - 1, 0);
    }
    first_descriptor = handover.descriptors[index] + 1;
  }
  syscall(SYS_close_range, first_descriptor, ~0U, 0);
  if (syscall(SYS_getppid) == handover.parent_pid) {
    syscall(SYS_kill, syscall(SYS_getpid), SIGSTOP);
  }
  return 0;
}

}  // namespace

// A peek takes additional references, so dropping them releases nothing.
ssize_t receive_without_descriptors(int socket, MutableBytes space) {
  iovec part{space.data(), space.size()};
  msghdr message{.msg_iov = &part, .msg_iovlen = 1};
  const ssize_t byte_count = recvmsg(socket, &message, MSG_PEEK);
  if (byte_count <= 0) {
    return byte_count;
  }
  if ((message.msg_flags & MSG_CTRUNC) != 0) {
    errno = EPROTO;
    return -1;
  }
  return recv(socket, space.data(), byte_count, 0);
}

// Nothing arrives after the shutdown, and a descriptor cannot be sent without a byte.
void SocketCloser::close_socket(FileDescriptor socket) {
  shutdown(socket.get(), SHUT_RDWR);
  int unread_bytes = 0;
  ioctl(socket.get(), FIONREAD, &unread_bytes);
  if (unread_bytes > 0) {
    deferred_sockets_.push_back(std::move(socket));
  }
}

// The child has no exit signal, so __WCLONE selects only it and its predecessors. It never runs
// again once it has stopped, so its stack may be local.
void SocketCloser::close_deferred_sockets() {
  if (deferred_sockets_.empty()) {
    return;
  }
  while (waitpid(-1, nullptr, WNOHANG | __WCLONE) > 0) {
  }
  std::vector<int> descriptors(deferred_sockets_.size());
  std::ranges::transform(deferred_sockets_, descriptors.begin(), &FileDescriptor::get);
  std::ranges::sort(descriptors);
  SocketHandover handover{getpid(), descriptors.data(), descriptors.size()};
  alignas(std::max_align_t) std::array<std::byte, 64 * kKiB> stack;
  const pid_t pid = clone_process(hold_sockets, std::to_address(stack.end()), CLONE_VM, &handover);
  int status = 0;
  // After a failure, the next call tries again.
  if (pid > 0 && TEMP_FAILURE_RETRY(waitpid(pid, &status, WUNTRACED | __WCLONE)) == pid &&
      WIFSTOPPED(status)) {
    deferred_sockets_.clear();
    kill(pid, SIGKILL);
  }
}

}  // namespace ramvol::net
