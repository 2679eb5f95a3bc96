// Requests whose answer waits for a condition that the nodes' reports bring about. Not thread-safe.
#pragma once

#include <algorithm>
#include <functional>
#include <list>

#include "controller/controller_context.h"

namespace ramvol {

class PendingAnswers {
 public:
  // Returns the answer, or nothing to keep waiting. It must answer if `is_overdue`.
  using Check = std::function<std::optional<Result<void>>(bool is_overdue)>;

  explicit PendingAnswers(ControllerContext& context) : context_(context) {}

  // The client waits for `timeout`. Returns whether the request has to wait.
  bool add_request(const RequestOrigin& origin, Duration timeout, Check check) {
    constexpr Duration kMaxWaitTime = 5s;
    Request request{origin, context_.runtime.get_time() + std::min(timeout * 2 / 3, kMaxWaitTime),
                    std::move(check)};
    if (try_answer(request)) {
      return false;
    }
    requests_.push_back(std::move(request));
    return true;
  }

  // Call it in every poll.
  void answer_ready_requests() {
    requests_.remove_if([this](const Request& request) { return try_answer(request); });
  }

 private:
  struct Request {
    RequestOrigin origin;
    Time deadline;
    Check check;
  };

  bool try_answer(const Request& request) {
    const auto answer = request.check(context_.runtime.get_time() >= request.deadline);
    if (answer) {
      context_.respond_done(request.origin, *answer);
    }
    return answer.has_value();
  }

  ControllerContext& context_;
  std::list<Request> requests_;
};

}  // namespace ramvol
