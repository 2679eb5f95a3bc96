// What the handlers of FUSE requests share: the state of the mount, what the kernel may cache, and
// the encoding of replies. journal/kernel-caches.md has the argument for the cache rules.
#pragma once

#include <fuse_lowlevel.h>

#include <memory>

#include "fs/file_system.h"
#include "mount/fuse_session.h"
#include "mount/kernel_inodes.h"

namespace ramvol {

struct MountOptions {
  std::string directory;
  // On a writable mount, lets the kernel resolve known names until the attachment's deadline, which
  // saves one round trip per path component. Off by default because O_PATH, realpath and ENOTDIR
  // then rely on the local clock, and the rule for search permission changes. For jobs with deep
  // trees on hosts whose clock counts pauses; see journal/kernel-caches.md.
  bool caches_entries = false;
};

struct MountState {
  MountOptions options;
  std::shared_ptr<VolumeIo> volume;
  KernelInodes kernel_inodes;
  std::unique_ptr<FuseSession> session;
  std::unique_ptr<FileSystem> file_system;  // Destroyed first: its callbacks reply to the session.
};

// A request that has not been answered yet. Exactly one reply method must be called.
class FuseRequest {
 public:
  explicit FuseRequest(fuse_req_t request) : request_(request) {}

  [[nodiscard]] fuse_req_t get_handle() const { return request_; }
  [[nodiscard]] MountState& get_mount() const {
    return FuseSession::get_context<MountState>(request_);
  }
  [[nodiscard]] FileSystem& get_file_system() const { return *get_mount().file_system; }
  // The result must not be used after the reply.
  [[nodiscard]] Caller get_caller() const;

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

  void reply_error(int error) const { fuse_reply_err(request_, error); }
  void reply_success(const FileStatus& /*status*/) const { reply_error(0); }
  void reply_status(const FileStatus& status) const;
  void reply_entry(const FileStatus& status) const;
  void reply_created_file(const FileStatus& status, int open_flags) const;
  void reply_open_file(int open_flags) const;

 private:
  [[nodiscard]] fuse_entry_param add_entry_reference(const FileStatus& status) const;
  [[nodiscard]] fuse_file_info make_file_info(int open_flags) const;

  fuse_req_t request_;
};

// Each sets the handlers that one source file defines.
void add_entry_handlers(fuse_lowlevel_ops& operations);
void add_file_handlers(fuse_lowlevel_ops& operations);

}  // namespace ramvol
