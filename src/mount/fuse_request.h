// What the handlers of FUSE requests share: the state of the mount, what the kernel may cache, and
// the encoding of replies. journal/design/kernel-caches.md has the argument for the cache rules.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <fuse_lowlevel.h>
#include <unistd.h>

#include <memory>

#include "fs/file_system.h"
#include "fs/prefetch/prefetcher.h"
#include "fuse/fuse_session.h"
#include "mount/kernel_workarounds/append_guard.h"
#include "mount/kernel_workarounds/dirty_page_guard.h"
#include "mount/kernel_workarounds/file_extender.h"
#include "mount/kernel_workarounds/inode_lock_barrier.h"
#include "mount/kernel_workarounds/killed_writes.h"
#include "mount/kernel_workarounds/refused_writes.h"
#include "mount/kernel_workarounds/size_limiter.h"
#include "mount/kernel_workarounds/write_back_barrier.h"
#include "mount/reader/inode_updater.h"
#include "mount/writer/active_reads.h"
#include "mount/writer/file_clock.h"
#include "mount/writer/hole_puncher.h"
#include "mount/writer/kernel_inodes.h"
#include "mount/writer/memory_reserve.h"

namespace ramvol {

struct MountOptions {
  std::string directory;
  std::string mount_target;   // Names `directory` for the system calls that mount and unmount.
  std::string source_suffix;  // Follows the volume's name in the mount table.
  uid_t root_uid =
      geteuid();  // The owner of the root directory of a volume that was never written.
  gid_t root_gid = getegid();
  WriterMode mode = WriterMode::kStrict;  // A reader ignores it.
  bool may_publish = false;               // See FileSystemOptions.
  bool may_be_unmounted = false;          // An unmount by another process is a regular end.
  std::shared_ptr<RequestObserver> request_observer;  // May be null.
  // A live reader calls it with the boot clock's time after which its kernel can answer with an old
  // size or page, unless the mount has called it again. kNever: the kernel has no such state.
  std::function<void(Time)> lease_observer;
};

// What the kernel may answer without a request. It is fixed when the directory is mounted.
enum class KernelCache : std::uint8_t {
  kNothing,
  // Names and pages, since every change passes through the writer's kernel. It never caches
  // attributes, and asks for them to check a permission, so before it uses any name or page. That
  // request checks the attachment. A timeout could not, because it starts when the reply arrives.
  kEntries,
  kAllForever,  // A sealed volume.
};

struct MountState {
  MountOptions options;
  KernelCache cache = KernelCache::kNothing;
  std::shared_ptr<VolumeIo> volume;
  std::optional<FileClock> clock;
  KernelInodes kernel_inodes;
  AppliedStatuses applied_statuses;
  ActiveReads active_reads;
  // Their write under O_SYNC or O_DSYNC is acknowledged, and its FUSE_FSYNC has not arrived yet.
  absl::flat_hash_set<pid_t> synchronous_writer_ids;
  // They got an unconfirmed answer about a file's capabilities, and have changed nothing since.
  absl::flat_hash_set<pid_t> capability_query_thread_ids;
  std::optional<MemoryReserve> memory_reserve;
  std::unique_ptr<Prefetcher> prefetcher;
  std::unique_ptr<FuseSession> session;
  std::unique_ptr<ProbePool> probes;            // Null on a sealed volume.
  fuse_lowlevel_ops caller_operations{};        // For the requests of all other threads.
  bool refuses_reads = false;                   // The mount ends, so no page may be cached again.
  std::unique_ptr<InodeUpdater> inode_updater;  // Only on a reader that caches nothing.
  // Only on a writer.
  std::unique_ptr<FileProbes> file_probes;
  std::unique_ptr<HolePuncher> hole_puncher;
  std::unique_ptr<FileExtender> file_extender;
  std::unique_ptr<SizeLimiter> size_limiter;
  std::unique_ptr<RefusedWrites> refused_writes;
  std::unique_ptr<KilledWrites> killed_writes;
  std::unique_ptr<DirtyPageGuard> dirty_page_guard;
  std::unique_ptr<AppendGuard> append_guard;  // Only if the kernel needs it.
  std::unique_ptr<WriteBackBarrier> write_back_barrier;
  std::unique_ptr<InodeLockBarrier> inode_lock_barrier;  // Only if the kernel needs it.

  std::unique_ptr<FileSystem> file_system;  // Destroyed first: its callbacks reply to the session.
};

// A request that has not been answered yet. Exactly one reply method must be called.
class FuseRequest {
 public:
  explicit FuseRequest(fuse_req_t request) : request_(request) {}

  [[nodiscard]] fuse_req_t get_handle() const { return request_; }
  [[nodiscard]] MountState& get_mount() const {
    return FuseSession::get_context<MountState>(fuse_req_userdata(request_));
  }
  [[nodiscard]] FileSystem& get_file_system() const { return *get_mount().file_system; }
  [[nodiscard]] Caller get_caller(bool defers_acknowledgement = false) const;
  // Returns 0 for a thread outside the pid namespace of this process.
  [[nodiscard]] pid_t get_thread_id() const { return fuse_req_ctx(request_)->pid; }
  [[nodiscard]] bool is_from_thread(pid_t thread_id) const {
    return thread_id != 0 && thread_id == get_thread_id();
  }
  [[nodiscard]] struct stat make_stat(const FileStatus& status) const;
  // Returns the pages that st_blocks counts. Tools skip the holes that it implies.
  [[nodiscard]] std::uint64_t count_reported_pages(const FileStatus& status) const;

  // Returns a callback that replies with the error of its argument, or else calls
  // reply(request, value).
  template <typename Reply>
  [[nodiscard]] auto make_callback(Reply reply) const {
    return [request = *this, reply](const auto& result) {
      if (result) {
        std::invoke(reply, request, *result);
      } else {
        request.reply_error(result.error());
      }
    };
  }

  void reply_error(int error) const;
  void reply_success(const FileStatus& /*status*/) const { reply_error(0); }
  void reply_written_length(std::size_t length) const { fuse_reply_write(request_, length); }
  void reply_status(const FileStatus& status) const;
  void reply_changed_status(const FileStatus& status) const;  // For FUSE_SETATTR.
  void reply_entry(const FileStatus& status) const;
  // Like reply_entry(), for a caller that counts the reference itself. With `keeps_name` the
  // kernel does not look up the name again.
  void send_entry(const FileStatus& status, bool keeps_name = false) const;
  void reply_data(Bytes data) const;
  void reply_missing_entry() const;
  void reply_created_file(const FileStatus& status, int open_flags) const;
  void reply_open_file(InodeId inode_id, int open_flags) const;
  // Sends as many of `entries` as fit into `capacity` bytes.
  void reply_listing(std::span<const DirectoryEntry> entries, std::size_t capacity,
                     bool has_attributes) const;

 private:
  // These return seconds.
  [[nodiscard]] double get_entry_timeout() const;
  [[nodiscard]] double get_attribute_timeout() const;
  void send_status(const FileStatus& status) const;
  [[nodiscard]] fuse_entry_param make_entry(const FileStatus& status) const;
  [[nodiscard]] fuse_file_info open_file(int open_flags) const;

  fuse_req_t request_;
};

// Each sets the handlers that one source file defines.
void add_entry_handlers(fuse_lowlevel_ops& operations);
void add_extended_attribute_handlers(fuse_lowlevel_ops& operations);
void add_file_handlers(fuse_lowlevel_ops& operations, const MountState& mount);
void add_write_handlers(fuse_lowlevel_ops& operations, const MountState& mount);
// Replaces some of those, for a mount with an InodeUpdater.
void add_reader_handlers(fuse_lowlevel_ops& operations);
// Wraps some of all those, for a mount with a ProbePool.
void add_probe_handlers(fuse_lowlevel_ops& operations, MountState& mount);

}  // namespace ramvol
