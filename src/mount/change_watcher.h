// Keeps what a reader's kernel serves without a request current. Whenever a replica reports a
// write, and at least each second, it confirms the tree, has the open files updated, and reports
// that to the leader. It runs only while that is needed, so an idle reader sends nothing.
#pragma once

#include <functional>
#include <memory>

#include "fs/file_registration.h"
#include "fs/file_system.h"
#include "net/event_loop.h"

namespace ramvol {

class ChangeWatcher {
 public:
  using Completion = std::function<void(bool has_succeeded)>;

  struct Handlers {
    // Completes once the kernel has no state of an open file that is older than the tree.
    std::function<void(const FileTree&, const Completion&)> update_files;
    // Called at get_deadline() if the last attempt has failed, and then periodically.
    std::function<void()> handle_timeout;
  };

  ChangeWatcher(EventLoop& loop, FileSystem& file_system, FileRegistration& registration,
                Handlers handlers)
      : loop_(loop),
        file_system_(file_system),
        registration_(registration),
        handlers_(std::move(handlers)) {}

  // Returns when to call again.
  Time poll(bool is_needed);
  // For an open that has just been registered and updated while no other file was open.
  void restart_deadline() { deadline_ = std::max(deadline_, registration_.get_expiry_time()); }
  // Returns until when the writer waits for this reader, less the time to drop the pages.
  [[nodiscard]] Time get_deadline() const { return *state_ == State::kSealed ? kNever : deadline_; }

 private:
  enum class State : std::uint8_t { kIdle, kWatching, kNotified, kConfirming, kSealed };

  void watch_volume();
  void confirm_tree();
  void handle_update(Time start_time, bool is_sealed, bool has_succeeded);

  EventLoop& loop_;
  FileSystem& file_system_;
  FileRegistration& registration_;
  Handlers handlers_;
  std::shared_ptr<State> state_ = std::make_shared<State>(State::kIdle);  // A watch outlives this.
  std::uint64_t log_index_ = 0;  // Of the last tree that was handled.
  Time deadline_{};
  Time next_timeout_time_{};
  bool has_failed_ = false;  // The last confirmation, update or report.
};

}  // namespace ramvol
