// The opens and lookups that wait for the volume, so that a killed caller need not wait with them.
// FuseSession ends only queries itself, because the replies to these give the kernel a reference.
#pragma once

#include <cerrno>
#include <map>

#include "mount/fuse_request.h"

namespace ramvol {

class KillableRequests {
 public:
  using RequestId = std::pair<pid_t, std::uint64_t>;

  RequestId add_request(const FuseRequest& request) {
    return requests_.emplace(RequestId{request.get_thread_id(), ++request_count_}, request)
        .first->first;
  }
  // Returns false if the request has been answered, so that its handle is invalid.
  bool remove_request(const RequestId& id) { return requests_.erase(id) > 0; }

  // See FuseSession::Options::kill_handler. A thread has one such request at a time.
  void fail_request(pid_t thread_id) {
    if (const auto entry = requests_.lower_bound({thread_id, 0});
        entry != requests_.end() && entry->first.first == thread_id) {
      requests_.extract(entry).mapped().reply_error(EINTR);
    }
  }

 private:
  std::map<RequestId, FuseRequest> requests_;
  std::uint64_t request_count_ = 0;
};

}  // namespace ramvol
