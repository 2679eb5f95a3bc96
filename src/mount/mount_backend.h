// The base class of WriterMount, PrivateMount, ReaderMount and SealedMount. Each of them serves the
// FUSE requests of one kind of attachment, and decides what the kernel may cache. See
// journal/design/kernel-caches.md for the argument.
#pragma once

#include <fuse_lowlevel.h>

#include <functional>
#include <memory>

#include "fs/file_system.h"
#include "fs/prefetch/prefetcher.h"
#include "fuse/fuse_session.h"
#include "mount/killable_requests.h"
#include "mount/mount_options.h"
#include "os/background_close.h"

namespace ramvol {

inline constexpr Duration kUnlimitedCacheTimeout = 24h * 365;

// What a Mount lends to its backend.
struct MountContext {
  EventLoop& loop;
  CallerAffinity& affinity;
  MountOptions options;
  std::shared_ptr<VolumeIo> volume;
  // Called when operations start to fail because of the volume.
  std::function<void(const Error&)> error_handler;
  Poller* poller = nullptr;  // The Mount, which calls MountBackend::poll().
};

// For how long the kernel may use a name or the attributes of a reply without another request.
struct CacheTimeouts {
  Duration entry_timeout{};
  Duration attribute_timeout{};
};

// Runs `loop` until the operation that `start_operation` starts has called its callback.
Result<void> run_until_complete(EventLoop& loop,
                                const std::function<void(Callback<void>)>& start_operation);

class MountBackend {
 public:
  // Unmounts. The destructor of a derived class must first reset `file_system`, whose callbacks use
  // the members of that class.
  virtual ~MountBackend();

  // Mounts the directory. This and stop() run the loop. After a failure, only the destructor may be
  // called.
  virtual Result<void> start() = 0;
  // Saves what is unsaved, and ends the background work. Requests are no longer handled afterwards.
  virtual Result<void> stop() = 0;
  // Performs the work that is due, and returns when to call again.
  virtual Time poll() = 0;

  [[nodiscard]] virtual bool has_writable_files() const { return false; }

  // Called before each reply that carries the attributes of an inode. A reply with `is_entry` also
  // gives the kernel a reference to the inode.
  virtual void prepare_reply(const FileStatus& /*status*/, bool /*is_entry*/) {}
  // Called after that, with the thread that gets the reply.
  virtual Duration select_attribute_timeout(const FileStatus& /*status*/, pid_t /*thread_id*/) {
    return cache_timeouts.attribute_timeout;
  }
  // Replaces that for a reply with `is_entry`, whose receiver does not hold the inode yet.
  virtual Duration select_entry_attribute_timeout(const FileStatus& status, pid_t thread_id) {
    return select_attribute_timeout(status, thread_id);
  }
  // Returns the pages that st_blocks counts. Tools skip the holes that it implies.
  [[nodiscard]] virtual std::uint64_t count_reported_pages(const FileStatus& status) {
    return status.is_incomplete() ? count_pages(status.size) : status.page_count;
  }

  EventLoop& loop;
  CallerAffinity& affinity;
  const MountOptions& options;
  const CacheTimeouts cache_timeouts;
  BackgroundClose root_reference;  // Outlives `session`. See defer_teardown().
  std::unique_ptr<FuseSession> session;
  KillableRequests killable_requests;
  std::unique_ptr<Prefetcher> prefetcher;
  std::unique_ptr<FileSystem> file_system;

 protected:
  MountBackend(const MountContext& context, CacheTimeouts timeouts)
      : loop(context.loop),
        affinity(context.affinity),
        options(context.options),
        cache_timeouts(timeouts),
        poller_(context.poller) {}

  // Creates `prefetcher` and `session`. Fills in the fields of `session_options` that `options` and
  // the attachment determine.
  Result<void> mount_directory(const fuse_lowlevel_ops& operations,
                               FuseSession::Options session_options = {});
  // Handles requests from the loop, until the directory is unmounted or unwatch_requests() is
  // called.
  Result<void> watch_requests();
  void unwatch_requests();
  virtual void handle_request();
  // Handles the queued requests, and waits until their changes are acknowledged.
  Result<void> drain_requests();
  // For stop(). The unmount then does not wait while the kernel frees its inodes and pages, which
  // takes 0.6 s for each GiB.
  void defer_teardown() {
    root_reference.descriptor = session->get_mount_point().open_topmost_root();
  }

 private:
  Poller* poller_;
  bool is_watching_requests_ = false;
};

}  // namespace ramvol
