// Reads and closes the Unix sockets of clients without releasing a descriptor that they have sent.
//
// Reading or closing a socket drops the descriptors in its queue, and the last reference to a file
// runs its release in the calling thread. That blocks for as long as the client chooses, for
// example with SO_LINGER. Accepting a descriptor is no better: close() then waits for a FUSE
// server. See journal/design/untrusted-local-clients.md.
#pragma once

#include <vector>

#include "base/bytes.h"
#include "base/file_descriptor.h"

namespace ramvol::net {

// Like recv(), but fails with EPROTO, and consumes nothing, if the bytes come with a descriptor.
// `socket` must have SO_OOBINLINE, or else the kernel discards an urgent byte and its descriptors.
ssize_t receive_without_descriptors(int socket, MutableBytes space);

class SocketCloser {
 public:
  // The peer sees the end of the stream at once. A socket with unread input stays open until
  // close_deferred_sockets().
  void close_socket(FileDescriptor socket);

  // Leaves the last references to a child process, and kills it. An exiting process ignores
  // SO_LINGER, and any other release blocks only that child.
  void close_deferred_sockets();

 private:
  std::vector<FileDescriptor> deferred_sockets_;
};

}  // namespace ramvol::net
