// A FUSE request that has not been answered yet, and the encoding of its reply.
#pragma once

#include <fuse_lowlevel.h>

#include <functional>
#include <span>

#include "mount/mount_backend.h"

namespace ramvol {

// Exactly one reply method must be called.
class FuseRequest {
 public:
  explicit FuseRequest(fuse_req_t request) : request_(request) {}

  [[nodiscard]] fuse_req_t get_handle() const { return request_; }
  [[nodiscard]] MountBackend& get_backend() const {
    return FuseSession::get_context<MountBackend>(fuse_req_userdata(request_));
  }
  [[nodiscard]] FileSystem& get_file_system() const { return *get_backend().file_system; }
  [[nodiscard]] Caller get_caller(bool defers_acknowledgement = false) const;
  // Returns 0 for a thread outside the pid namespace of this process.
  [[nodiscard]] pid_t get_thread_id() const { return fuse_req_ctx(request_)->pid; }
  [[nodiscard]] bool is_from_thread(pid_t thread_id) const {
    return thread_id != 0 && thread_id == get_thread_id();
  }
  // A private root directory keeps out the other users of a machine. So a reader shows it as owned
  // by the user for whom it is mounted, whose id can differ from the writer's.
  [[nodiscard]] uid_t get_shown_uid(const FileStatus& status) const;
  [[nodiscard]] struct stat make_stat(const FileStatus& status) const;
  [[nodiscard]] fuse_entry_param make_entry(const FileStatus& status) const;
  [[nodiscard]] fuse_entry_param make_entry(const FileStatus& status,
                                            Duration attribute_timeout) const;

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
  // Like reply_status(), without MountBackend::prepare_reply().
  void send_status(const FileStatus& status) const;
  void send_status(const FileStatus& status, Duration timeout) const;
  void reply_entry(const FileStatus& status) const;
  // Like reply_entry(), for a caller that counts the reference itself. With `keeps_name` the
  // kernel does not look up the name again.
  void send_entry(const FileStatus& status, bool keeps_name = false) const;
  void reply_data(Bytes data) const;
  void reply_missing_entry() const;
  // Sends as many of `entries` as fit into `capacity` bytes.
  void reply_listing(std::span<const DirectoryEntry> entries, std::size_t capacity,
                     bool has_attributes) const;

 private:
  fuse_req_t request_;
};

}  // namespace ramvol
