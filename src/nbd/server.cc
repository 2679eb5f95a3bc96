#include "nbd/server.h"

#include <sys/socket.h>

#include <algorithm>
#include <cerrno>

#include "base/error.h"

namespace ramvol::nbd {
namespace {

constexpr Duration kAcceptRetryDelay = 1s;

}  // namespace

Server::Server(EventLoop& loop, VolumeIo& volume, FileDescriptor listener)
    : export_{loop,
              volume,
              {volume.get_info().volume_name, volume.get_info().size_bytes,
               volume.get_info().writer_term == 0},
              WriteCombiner(volume),
              ErrorReporter(report_error)},
      listener_(std::move(listener)) {
  loop.add_poller(*this);
}

Server::~Server() {
  export_.loop.remove_poller(*this);
  export_.loop.unwatch_descriptor(listener_.get());
}

void Server::stop(Callback<void> callback) {
  export_.errors.start_shutdown();
  export_.combiner.submit_batch();
  export_.volume.release_async(std::move(callback));
}

Time Server::poll() {
  if (accept_time_ != kNever && export_.loop.get_time() >= accept_time_) {
    accept_time_ = kNever;
    export_.loop.watch_descriptor(listener_.get(), [this] { accept_connection(); })
        .or_else([this](const Error& error) { pause_accepting(error); });
  }
  Time poll_time = accept_time_;
  connections_.remove_if([&poll_time](Connection& connection) {
    poll_time = std::min(poll_time, connection.poll());
    return connection.is_finished();
  });
  return poll_time;
}

void Server::accept_connection() {
  FileDescriptor socket(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (socket.is_valid()) {
    connections_.emplace_back(export_, std::move(socket));
  } else if (errno != EAGAIN && errno != ECONNABORTED) {
    pause_accepting(make_system_error("cannot accept an NBD connection").value());
  }
}

// The listener stays readable, for example while the process has no free descriptor.
void Server::pause_accepting(const Error& error) {
  report_error(error);
  export_.loop.unwatch_descriptor(listener_.get());
  accept_time_ = export_.loop.get_time() + kAcceptRetryDelay;
}

}  // namespace ramvol::nbd
