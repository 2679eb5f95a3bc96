// An experiment: readiness and batched sends through io_uring. Only for a loop with one thread.
#pragma once

#include <liburing.h>
#include <sys/epoll.h>

#include <map>
#include <vector>

#include "base/check.h"
#include "net/boot_clock.h"

namespace ramvol::net {

struct Uring {
  Uring() { RAMVOL_CHECK(io_uring_queue_init(1024, &ring, IORING_SETUP_COOP_TASKRUN) == 0); }
  ~Uring() { io_uring_queue_exit(&ring); }

  io_uring_sqe* get_entry() {
    if (io_uring_sq_space_left(&ring) == 0) {
      io_uring_submit(&ring);
    }
    return io_uring_get_sqe(&ring);
  }

  io_uring ring{};
};

// Level-triggered: a poll that has fired is armed again by the next wait.
class UringPoller {
 public:
  void set_descriptor(int descriptor, epoll_event event) {
    remove_descriptor(descriptor);
    ids_[descriptor] = ++last_id_;
    watches_[last_id_] = {descriptor, event};
    unarmed_ids_.push_back(last_id_);
  }

  void remove_descriptor(int descriptor) {
    if (const auto id = ids_.extract(descriptor)) {
      watches_.erase(id.mapped());
      io_uring_sqe* entry = uring_.get_entry();
      io_uring_prep_poll_remove(entry, id.mapped());
      entry->user_data = 0;
    }
  }

  // Makes no system call if `timeout` is zero and no poll needs arming.
  int wait_for_events(std::span<epoll_event> events, Duration timeout) {
    for (const std::uint64_t id : unarmed_ids_) {
      if (const auto watch = watches_.find(id); watch != watches_.end()) {
        io_uring_sqe* entry = uring_.get_entry();
        io_uring_prep_poll_add(entry, watch->second.first, watch->second.second.events);
        entry->user_data = id;
      }
    }
    unarmed_ids_.clear();
    io_uring_cqe* completion = nullptr;
    if (timeout == Duration::zero()) {
      io_uring_submit(&uring_.ring);
    } else {
      const timespec spec = to_timespec(std::min<Duration>(timeout, 1s));
      __kernel_timespec kernel_spec{spec.tv_sec, spec.tv_nsec};
      io_uring_submit_and_wait_timeout(&uring_.ring, &completion, 1, &kernel_spec, nullptr);
    }
    int count = 0;
    while (count < std::ssize(events) && io_uring_peek_cqe(&uring_.ring, &completion) == 0) {
      if (const auto watch = watches_.find(completion->user_data); watch != watches_.end()) {
        events[count] = watch->second.second;
        events[count++].events = completion->res;
        unarmed_ids_.push_back(watch->first);
      }
      io_uring_cqe_seen(&uring_.ring, completion);
    }
    return count;
  }

 private:
  Uring uring_;
  std::map<int, std::uint64_t> ids_;
  std::map<std::uint64_t, std::pair<int, epoll_event>> watches_;
  std::vector<std::uint64_t> unarmed_ids_;
  std::uint64_t last_id_ = 0;
};

// The daemon uses io_uring if RAMVOL_IO_URING is 1.
inline bool is_uring_enabled() {
  static const bool is_enabled = std::getenv("RAMVOL_IO_URING") != nullptr &&
                                 std::string_view(program_invocation_short_name) == "ramvold";
  return is_enabled;
}

}  // namespace ramvol::net
