// Finds the requests whose senders have been killed while they wait for a reply.
//
// Once the mount has read a request, the kernel waits for its reply even after SIGKILL. It sends
// one FUSE_INTERRUPT for the first signal of any kind. Programs do not expect EINTR from a file
// system, so only a fatal signal may end the call, and /proc shows whether one has arrived since.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <cstdint>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"

namespace ramvol {

struct WaitingRequest {
  std::uint64_t request_id = 0;
  pid_t thread_id = 0;
  // It changes nothing, locks no page, and its reply gives the kernel nothing to release.
  bool is_query = false;
};

class InterruptedRequests {
 public:
  // Call it for each request, in the order of reading.
  void record_request(Bytes request);
  void record_reply(std::uint64_t request_id);

  // Returns the requests of killed threads. One that stays unanswered is returned again later.
  std::vector<WaitingRequest> find_killed_requests(Time now);
  // Returns when to call that again.
  [[nodiscard]] Time get_next_check_time() const;

 private:
  absl::flat_hash_map<std::uint64_t, WaitingRequest> requests_;
  // By the id of an interrupted request. kNever until the first call of find_killed_requests().
  absl::btree_map<std::uint64_t, Time> check_times_;
};

}  // namespace ramvol
