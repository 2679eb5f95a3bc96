// Passes the replies for a thread that sends requests in quick succession to a ReplyWorker on that
// thread's CPU. Waking a thread from another CPU costs several times as much as the rest of a FUSE
// request (journal/mount-latency.md). Other replies go to any worker that is idle. Not thread-safe.
#pragma once

#include <array>
#include <memory>
#include <vector>

#include "mount/reply_worker.h"

namespace ramvol {

class ReplyRouter {
 public:
  // `descriptor` is that of /dev/fuse, and must stay open until stop_workers() returns true.
  ReplyRouter(int descriptor, std::size_t max_worker_count);

  // Call it for each request whose sender waits for the reply.
  void record_request(std::uint64_t request_id, pid_t thread_id, Time now);
  // Returns false if the caller must write the reply itself.
  bool route_reply(std::uint64_t request_id, std::span<const iovec> parts, Time now);

  // Writes the replies whose worker was preempted. Returns when to call again.
  Time poll(Time now);

  // Returns whether all workers have ended. Requests must be handled until then.
  bool stop_workers();

 private:
  struct Assignment {
    std::unique_ptr<ReplyWorker> worker;
    pid_t thread_id = 0;
    std::uint64_t request_id = 0;
    Time deadline{};
  };

  struct RecentCaller {
    pid_t thread_id = 0;
    int burst_score = 0;
    Time request_time{};
  };

  [[nodiscard]] int update_burst_score(pid_t thread_id, Time now);
  Assignment* find_assignment(pid_t thread_id, Time now);
  [[nodiscard]] const Assignment* select_assignment(std::uint64_t request_id, Time now) const;
  void repeat_replies();

  int descriptor_;
  std::size_t max_worker_count_;
  std::vector<Assignment> assignments_;
  std::array<RecentCaller, 64> recent_callers_{};  // Indexed by the low bits of the thread id.
  bool is_stopping_ = false;
  Time repeat_time_ = kNever;
};

}  // namespace ramvol
