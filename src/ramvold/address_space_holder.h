// A process that shares the daemon's address space, and frees memory for it.
//
// It takes the teardown of the daemon's page tables off the path of a restart
// (journal/design/huge-pages.md). The last process that uses an address space frees it, before its
// sockets close and before it can be reaped. That takes 0.5 ms per mapped GiB of huge pages, and
// 100 ms per GiB of small ones. It also frees the rings of closed connections, and at last all
// others.
#pragma once

#include "base/file_descriptor.h"
#include "net/ring_reclaimer.h"
#include "ramvol/error.h"

namespace ramvol {

class AddressSpaceHolder final : public net::RingReclaimer {
 public:
  // The process stores nothing to the segment, holds no other descriptor than its socket, and exits
  // once the caller has. Call it only once.
  static Result<AddressSpaceHolder> spawn();

  [[nodiscard]] bool add_mapping(MutableBytes mapping) override;
  void release_mapping(MutableBytes mapping) override;

 private:
  explicit AddressSpaceHolder(FileDescriptor socket) : socket_(std::move(socket)) {}

  FileDescriptor socket_;  // Invalid once the process is known to have exited.
};

}  // namespace ramvol
