// Lets the owner of a mount follow its requests. Both methods run on the serving thread.
#pragma once

#include <sys/types.h>

#include <cstdint>

namespace ramvol {

struct ObservedRequest {
  std::uint64_t request_id = 0;
  std::uint32_t opcode = 0;
  pid_t thread_id = 0;  // 0 for the kernel itself, and for a thread outside this PID namespace.
};

class RequestObserver {
 public:
  virtual ~RequestObserver() = default;

  // Called before the request is handled, while its thread waits for the reply.
  virtual void record_request(const ObservedRequest& request) = 0;
  // `error` is 0 or an errno value. Also called for a notification, with a `request_id` of 0.
  virtual void record_reply(std::uint64_t request_id, int error) = 0;
};

}  // namespace ramvol
