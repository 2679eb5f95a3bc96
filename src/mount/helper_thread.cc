#include "mount/helper_thread.h"

#include <unistd.h>

#include <cerrno>
#include <climits>
#include <system_error>
#include <utility>

#include "base/check.h"
#include "base/error.h"

namespace ramvol {

Result<std::unique_ptr<HelperThread>> HelperThread::start(EventLoop& loop, const Task& initialize) {
  std::unique_ptr<HelperThread> self(new HelperThread(loop));
  try {
    self->thread_ = std::jthread([self = self.get(), initialize](const std::stop_token& token) {
      self->thread_id_ = gettid();
      const int error = self->close_shared_descriptors();
      self->result_ = error != 0 ? error : initialize();
      self->result_.notify_one();
      self->run_tasks(token);
    });
    self->result_.wait(kNoResult);
    errno = self->result_.exchange(kNoResult);
  } catch (const std::system_error& error) {
    errno = error.code().value();
  }
  if (errno != 0) {
    return make_system_error("start the helper thread of a read-only mount");
  }
  return self;
}

int HelperThread::close_shared_descriptors() const {
  const int first = STDERR_FILENO + 1;
  const int kept = std::max(loop_.get_wake_descriptor(), STDERR_FILENO);
  const bool is_closed = close_range(kept + 1, UINT_MAX, CLOSE_RANGE_UNSHARE) == 0 &&
                         (kept <= first || close_range(first, kept - 1, 0) == 0);
  return is_closed ? 0 : errno;
}

void HelperThread::submit_task(Task task, Completion completion) {
  RAMVOL_CHECK(is_idle(), "thread_id={} already has a task", thread_id_);
  completion_ = std::move(completion);
  const std::scoped_lock lock(mutex_);
  task_ = std::move(task);
  condition_.notify_one();
}

void HelperThread::poll() {
  if (result_ != kNoResult) {
    std::exchange(completion_, {})(result_.exchange(kNoResult));
  }
}

void HelperThread::run_tasks(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (condition_.wait(lock, stop_token, [this] { return task_ != nullptr; })) {
    result_ = std::exchange(task_, {})();
    loop_.wake();
  }
}

}  // namespace ramvol
