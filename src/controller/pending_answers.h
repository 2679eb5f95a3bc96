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

  // Returns false to keep waiting. It must answer its request, or pass it on, if `is_overdue`.
  using Step = std::function<bool(bool is_overdue)>;

  explicit PendingAnswers(ControllerContext& context) : context_(context) {}

  // The client waits for `timeout`.
  void add_step(Duration timeout, Step step) {
    constexpr Duration kMaxWaitTime = 5s;
    add_long_step(std::min(timeout * 2 / 3, kMaxWaitTime), std::move(step));
  }

  void add_long_step(Duration max_wait_time, Step step) {
    Request request{context_.runtime.get_time() + max_wait_time, std::move(step)};
    if (!try_answer(request)) {
      requests_.push_back(std::move(request));
    }
  }

  void add_request(const RequestOrigin& origin, Duration timeout, Check check) {
    add_step(timeout, [this, origin, check = std::move(check)](bool is_overdue) {
      const auto answer = check(is_overdue);
      if (answer) {
        context_.respond_done(origin, *answer);
      }
      return answer.has_value();
    });
  }

  // Call it in every poll.
  void answer_ready_requests() {
    requests_.remove_if([this](const Request& request) { return try_answer(request); });
  }

 private:
  struct Request {
    Time deadline;
    Step step;
  };

  bool try_answer(const Request& request) {
    return request.step(context_.runtime.get_time() >= request.deadline);
  }

  ControllerContext& context_;
  std::list<Request> requests_;
};

}  // namespace ramvol
