// The opens, lookups and page reads that wait for the volume, so that a killed caller need not wait
// with them. FuseSession ends only queries itself, because the handlers of these keep state.
#pragma once

#include <fuse_lowlevel.h>

#include <cerrno>
#include <cstdint>
#include <map>

namespace ramvol {

class KillableRequests {
 public:
  using RequestId = std::pair<pid_t, std::uint64_t>;

  RequestId add_request(fuse_req_t handle) {
    return requests_.emplace(RequestId{fuse_req_ctx(handle)->pid, ++request_count_}, handle)
        .first->first;
  }
  // Returns false if the request has been answered, so that its handle is invalid.
  bool remove_request(const RequestId& id) { return requests_.erase(id) > 0; }

  // See FuseSession::Options::kill_handler. A thread has one such request at a time.
  void fail_request(pid_t thread_id) {
    if (const auto entry = requests_.lower_bound({thread_id, 0});
        entry != requests_.end() && entry->first.first == thread_id) {
      fuse_reply_err(requests_.extract(entry).mapped(), EINTR);
    }
  }

 private:
  std::map<RequestId, fuse_req_t> requests_;
  std::uint64_t request_count_ = 0;
};

}  // namespace ramvol
