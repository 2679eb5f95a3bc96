// A source of requests that end or publish the mount of a `ramvol mount` or of a pod.
#pragma once

#include <sys/types.h>

#include "base/json.h"
#include "ramvol/error.h"

namespace ramvol {

class RequestListener {
 public:
  virtual ~RequestListener() = default;

  // Returns a descriptor that is readable while a request waits for accept_request().
  [[nodiscard]] virtual int get_descriptor() const = 0;
  // Returns whether a request was waiting, is authorized, and is for this mount.
  virtual bool accept_request(bool is_mount_connected) = 0;
  // Returns the process of the latest accepted request, or 0 if it is outside this PID namespace.
  [[nodiscard]] virtual pid_t get_requester_pid() const = 0;
  // Returns whether the process of any accepted request still waits for its result. If so, the
  // mount ends, and the next result is its last.
  virtual bool confirm_request() = 0;
  // Answers and closes all accepted requests. After a success their processes print `warning`.
  virtual void send_result(const Result<void>& result, const std::string& warning,
                           const Json& report) = 0;
};

}  // namespace ramvol
