// An NBD server on the client's event loop, so that a request needs no other thread. All its
// connections share one attachment, which is never replaced. Not thread-safe.
#pragma once

#include <list>

#include "nbd/connection.h"

namespace ramvol::nbd {

class Server final : private Poller {
 public:
  // `listener` must be non-blocking. The loop must not run again after the server is destroyed.
  Server(EventLoop& loop, VolumeIo& volume, FileDescriptor listener);
  ~Server() override;

  // Completes the writes that were received, and releases the attachment. Later requests get
  // ESHUTDOWN.
  void stop(Callback<void> callback);

 private:
  Time poll() override;
  void accept_connection();
  void pause_accepting(const Error& error);

  Export export_;
  FileDescriptor listener_;
  Time accept_time_{};  // When to watch the listener. kNever while it is watched.
  std::list<Connection> connections_;
};

}  // namespace ramvol::nbd
