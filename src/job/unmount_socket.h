// How `ramvol unmount` reaches the process of a `ramvol mount`, and gets its result.
//
// A request to the file system would not do, because a failed mount cannot be opened. The socket
// is abstract, so it leaves no file behind. Its name has the mount's device number, and a random
// part so that no other user can take it first. The kernel reuses the number while the process of
// an earlier mount is still ending, so that one closes the request.
//
// A request is a connection without data, which is all that a mount of release 0.4.0 reads. So each
// UnmountAction has its own socket.
#pragma once

#include <filesystem>
#include <vector>

#include "base/file_descriptor.h"
#include "ramvol/error.h"

namespace ramvol {

enum class UnmountAction : std::uint8_t {
  kEnd,      // Discards a private directory.
  kPublish,  // Only the mount of a private directory listens for it.
};

class UnmountListener {
 public:
  // `device` is that of this process's mount, which may already have left its directory.
  static Result<UnmountListener> create(dev_t device, UnmountAction action);

  [[nodiscard]] int get_descriptor() const { return listener_.get(); }
  // Returns whether a request of root or of this user was waiting, and is for this mount.
  bool accept_request(bool is_mount_connected);
  // Returns the process of the latest accepted request, or 0 if it is outside this PID namespace.
  [[nodiscard]] pid_t get_requester_pid() const { return requester_pid_; }
  // Returns whether the process of any accepted request still waits for its result.
  [[nodiscard]] bool has_waiting_requester() const;
  // Answers and closes all accepted requests. After a success their processes print `warning`.
  void send_result(const Result<void>& result, const std::string& warning = "");

 private:
  FileDescriptor listener_;
  std::vector<FileDescriptor> connections_;
  pid_t requester_pid_ = 0;
};

// Ends the mount on `directory`, and returns the result of its process. Removes a mount whose
// process has died, which is kUnknownOutcome if it was writable.
Result<void> request_unmount(const std::filesystem::path& directory, UnmountAction action);

}  // namespace ramvol
