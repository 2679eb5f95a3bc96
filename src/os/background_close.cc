#include "os/background_close.h"

#include <sys/socket.h>

#include <array>

#include "os/message_channel.h"

namespace ramvol {

// The file is left in the queue of a socket that only this queue refers to. The close of the
// sending socket, which comes last, starts the garbage collector of such cycles.
BackgroundClose::~BackgroundClose() {
  std::array<int, 2> ends{};
  if (!descriptor.is_valid() ||
      socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    return;
  }
  const FileDescriptor sender(ends[0]);
  const FileDescriptor receiver(ends[1]);
  std::ignore = send_message(sender.get(), {"close"}, std::array{descriptor.get(), receiver.get()});
  descriptor.reset();
}

}  // namespace ramvol
