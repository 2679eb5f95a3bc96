#include "fuse/interrupted_requests.h"

#include <linux/fuse.h>

#include <algorithm>

#include "os/thread_status.h"

namespace ramvol {
namespace {

// Without an outage a reply takes less, so a killed process still ends after its last change is
// acknowledged.
constexpr Duration kFirstCheckDelay = 1s;
constexpr Duration kCheckInterval = 250ms;

bool is_query(std::uint32_t opcode, Bytes body) {
  switch (opcode) {
    case FUSE_GETATTR:
    case FUSE_LISTXATTR:
    case FUSE_LSEEK:
    case FUSE_POLL:
    case FUSE_READDIR:
    case FUSE_READLINK:
    case FUSE_STATFS:
      return true;
    case FUSE_READ:  // Only a direct read has a lock owner.
      return (load_record<fuse_read_in>(body).read_flags & FUSE_READ_LOCKOWNER) != 0;
    default:
      return false;
  }
}

}  // namespace

void InterruptedRequests::record_request(Bytes request) {
  const auto header = load_record<fuse_in_header>(request);
  const Bytes body = request.subspan(sizeof(header));
  if (header.opcode == FUSE_INTERRUPT) {
    if (const std::uint64_t request_id = load_record<fuse_interrupt_in>(body).unique;
        requests_.contains(request_id)) {
      check_times_.try_emplace(request_id, kNever);
    }
  } else if (header.pid != 0 && header.opcode != FUSE_FORGET &&
             header.opcode != FUSE_BATCH_FORGET && header.opcode != FUSE_NOTIFY_REPLY) {
    requests_[header.unique] = {header.unique, static_cast<pid_t>(header.pid),
                                is_query(header.opcode, body)};
    // An exiting process closes its files after it has taken its signal, so no interrupt follows.
    if (header.opcode == FUSE_FLUSH) {
      check_times_.try_emplace(header.unique, kNever);
    }
  }
}

void InterruptedRequests::record_reply(std::uint64_t request_id) {
  requests_.erase(request_id);
  check_times_.erase(request_id);
}

std::vector<WaitingRequest> InterruptedRequests::find_killed_requests(Time now) {
  std::vector<WaitingRequest> killed_requests;
  for (auto& [request_id, check_time] : check_times_) {
    if (check_time == kNever) {
      check_time = now + kFirstCheckDelay;
    } else if (check_time <= now) {
      check_time = now + kCheckInterval;
      if (const WaitingRequest& request = requests_.at(request_id);
          is_thread_killed(request.thread_id)) {
        killed_requests.push_back(request);
      }
    }
  }
  return killed_requests;
}

Time InterruptedRequests::get_next_check_time() const {
  Time next_time = kNever;
  for (const auto& [request_id, check_time] : check_times_) {
    next_time = std::min(next_time, check_time == kNever ? Time() : check_time);
  }
  return next_time;
}

}  // namespace ramvol
