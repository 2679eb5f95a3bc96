// Keeps what a reader's kernel serves without a request current. Whenever a replica reports a
// write, and at least each second, it confirms the tree, has the open files updated, and reports
// that to the leader. It runs only while that is needed, so an idle reader sends nothing.
#pragma once

#include <functional>
#include <memory>

#include "fs/reader/file_registration.h"
#include "net/event_loop.h"

namespace ramvol {

class ChangeWatcher {
 public:
  using Completion = std::function<void(bool has_succeeded)>;
  // Completes once the kernel has no state of an open file that is older than the tree.
  using UpdateHandler = std::function<void(const FileTree&, const Completion&)>;

  ChangeWatcher(EventLoop& loop, FileSystem& file_system, FileRegistration& registration,
                UpdateHandler update_files)
      : loop_(loop),
        file_system_(file_system),
        registration_(registration),
        update_files_(std::move(update_files)) {}

  // Call it only while a file is open.
  void poll();

 private:
  enum class State : std::uint8_t { kIdle, kWatching, kNotified, kConfirming, kSealed };

  void watch_volume();
  void confirm_tree();
  void handle_update(bool is_sealed, bool has_succeeded);

  EventLoop& loop_;
  FileSystem& file_system_;
  FileRegistration& registration_;
  UpdateHandler update_files_;
  std::shared_ptr<State> state_ = std::make_shared<State>(State::kIdle);  // A watch outlives this.
  std::uint64_t log_index_ = 0;  // Of the last tree that was handled.
};

}  // namespace ramvol
