// How `ramvol unmount` reaches the process of a `ramvol mount`, and gets its result.
//
// A request to the file system would not do, because a failed mount cannot be opened. The socket
// is abstract, so it leaves no file behind. Its name has the mount's device number, and a random
// part so that no other user can take it first. The kernel reuses the number while the process of
// an earlier mount is still ending, so that one closes the request.
#pragma once

#include <filesystem>
#include <vector>

#include "base/file_descriptor.h"
#include "ramvol/error.h"

namespace ramvol {

class UnmountListener {
 public:
  // `device` is that of this process's mount, which may already have left its directory.
  static Result<UnmountListener> create(dev_t device);

  [[nodiscard]] int get_descriptor() const { return listener_.get(); }
  // Returns whether a request of root or of this user was waiting, and is for this mount.
  bool accept_request(bool is_mount_connected);
  // Answers all accepted requests.
  void send_result(const Result<void>& result);

 private:
  FileDescriptor listener_;
  std::vector<FileDescriptor> connections_;
};

// Ends the mount on `directory`, and returns the result of its process. Removes a mount whose
// process has died, which is kUnknownOutcome if it was writable.
Result<void> request_unmount(const std::filesystem::path& directory);

}  // namespace ramvol
