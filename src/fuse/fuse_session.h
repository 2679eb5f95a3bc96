// A kernel FUSE mount whose requests are handled by the thread of an event loop.
#pragma once

#include <fuse_lowlevel.h>

#include <deque>
#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "fuse/abort_watchdog.h"
#include "fuse/block_mount.h"
#include "fuse/caller_affinity.h"
#include "fuse/interrupted_requests.h"
#include "fuse/mount_point.h"
#include "fuse/reply_thread.h"
#include "fuse/request_observer.h"
#include "fuse/withdrawal_counter.h"
#include "ramvol/error.h"
#include "ramvol/volume_io.h"

namespace ramvol {

// The name that the operation `create` gets for O_TMPFILE.
inline constexpr std::string_view kUnnamedFileName = "/";

// Marks the FUSE_FSYNCDIR that stands for a FUSE_SYNCFS.
inline constexpr std::uint64_t kSyncfsFileHandle = UINT64_MAX;

class FuseSession {
 public:
  struct Options {
    std::string directory;
    std::string mount_target;
    std::string volume_name;
    std::string source_suffix;
    MountTableEvents* table_events = nullptr;
    std::shared_ptr<RequestObserver> request_observer;  // May be null.
    // Called repeatedly while a killed thread waits for the reply to a request that is no query.
    // The session fails a query itself, and the kernel then ignores the reply of its handler.
    std::function<void(pid_t thread_id)> kill_handler;
    bool is_read_only = false;
    // Where a BlockMount is possible, syncfs then arrives as `fsyncdir` of the root directory.
    bool needs_syncfs = false;
    // The kernel aborts the mount when a request is older (Linux 6.15). Zero is no limit.
    std::chrono::seconds request_timeout{};
  };

  class RequestFilter {
   public:
    virtual ~RequestFilter() = default;

    // Returns true if it has copied `request`, and will pass it to handle_held_request().
    virtual bool hold_request(Bytes request) = 0;
    virtual void record_reply(std::uint64_t request_id) = 0;
  };

  // `operations` receive `context` from get_context().
  static Result<std::unique_ptr<FuseSession>> mount(EventLoop& loop, const Options& options,
                                                    const fuse_lowlevel_ops& operations,
                                                    void* context, CallerAffinity& affinity);
  // Unmounts, unless another mount is on top. Processes that still use the mount get ENOTCONN.
  ~FuseSession();

  // `user_data` is that of a request, or the first argument of the operation `init`.
  template <typename Context>
  static Context& get_context(void* user_data) {
    return *static_cast<Context*>(static_cast<FuseSession*>(user_data)->context_);
  }

  // Passes one request to the operations. Returns false if none is queued.
  bool handle_request();
  void set_request_filter(RequestFilter& filter) { filter_ = &filter; }
  // `observer` is called before each reply.
  void set_reply_observer(std::function<void()> observer) { reply_observer_ = std::move(observer); }
  void handle_held_request(MutableBytes request);
  // Answers a held request with an errno value instead.
  void fail_request(std::uint64_t request_id, int error);
  // Handles each FUSE_FORGET that the kernel has queued, also inside an operation. The other
  // requests that it must read for that are left to handle_request() and poll().
  void handle_queued_forgets();
  // Returns when to call again.
  Time poll();

  // Makes the kernel ask for the attributes of `inode_id` again, and discard those in the
  // replies to its earlier requests. Does not wait. Returns whether the kernel has the inode.
  bool invalidate_attributes(fuse_ino_t inode_id);

  // Copies a file from the page at `offset` to its end into the kernel's page cache. Waits for the
  // pages' locks.
  void store_pages(fuse_ino_t inode_id, std::uint64_t offset, Bytes contents);

  // Asks for bytes of the page cache. They end at the kernel's size, or before an absent page. Does
  // not wait. After a failure or an unmount, `callback` gets none.
  using RetrievalCallback = std::function<void(Bytes data)>;
  void retrieve_bytes(const Extent& range, RetrievalCallback callback);
  // The operation `retrieve_reply`.
  static void handle_retrieved_byte(fuse_req_t handle, void* cookie, fuse_ino_t inode_id,
                                    off_t offset, fuse_bufvec* data);

  // Must precede each notification that can wait for the lock of a page. See AbortWatchdog.
  void start_abort_watchdog(EventLoop& loop);
  [[nodiscard]] bool has_abort_watchdog() const {
    return abort_watchdog_ && !abort_watchdog_->has_spawn_failed();
  }

  // See WithdrawalCounter.
  [[nodiscard]] std::uint64_t get_withdrawal_count() const { return withdrawals_.get_count(); }

  // Readable while a request is queued, or after an unmount.
  [[nodiscard]] int get_descriptor() const { return fuse_session_fd(session_); }
  // Asks the kernel whether the file system still exists, and so holds its device number.
  [[nodiscard]] bool is_connected() const;
  [[nodiscard]] bool is_unmounted() const { return fuse_session_exited(session_) != 0; }
  [[nodiscard]] const MountPoint& get_mount_point() const { return *mount_point_; }
  [[nodiscard]] BlockMount* get_block_mount() const { return block_mount_.get(); }

 private:
  FuseSession(EventLoop& loop, void* context, CallerAffinity& affinity)
      : loop_(loop), context_(context), affinity_(affinity) {}

  // Returns nothing if no request is queued.
  MutableBytes receive_request(fuse_buf& buffer);
  void end_killed_requests();
  static ssize_t read_request(int descriptor, void* buffer, std::size_t size, void* session);
  static ssize_t write_reply(int descriptor, iovec* parts, int part_count, void* session);

  EventLoop& loop_;
  void* context_;
  CallerAffinity& affinity_;
  fuse_session* session_ = nullptr;
  fuse_buf buffer_{};
  fuse_buf forget_buffer_{};
  std::deque<std::vector<std::byte>> postponed_requests_;
  std::list<RetrievalCallback> retrievals_;
  std::list<RetrievalCallback> failed_retrievals_;
  WithdrawalCounter withdrawals_;
  InterruptedRequests interrupted_requests_;
  std::function<void(pid_t)> kill_handler_;
  RequestFilter* filter_ = nullptr;
  std::shared_ptr<RequestObserver> request_observer_;
  std::function<void()> reply_observer_;
  std::unique_ptr<BlockMount> block_mount_;
  std::unique_ptr<AbortWatchdog> abort_watchdog_;
  std::unique_ptr<ReplyThread> reply_thread_;
  std::optional<MountPoint> mount_point_;
  std::chrono::seconds request_timeout_{};
  bool is_handling_request_ = false;
  bool is_init_pending_ = false;
  bool can_map_direct_files_ = false;  // With MAP_SHARED, since Linux 6.6.
};

}  // namespace ramvol
