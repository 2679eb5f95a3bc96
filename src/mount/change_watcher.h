// Confirms a reader's tree whenever a replica reports a write, for what the kernel serves without a
// request. It runs only while that is needed, so an idle reader sends nothing.
#pragma once

#include <functional>
#include <memory>

#include "fs/file_system.h"
#include "net/event_loop.h"

namespace ramvol {

class ChangeWatcher {
 public:
  struct Handlers {
    std::function<void(const FileTree&)> handle_tree;
    // Called within 10 s of the start of the last successful confirmation, and then periodically.
    std::function<void()> handle_timeout;
  };

  ChangeWatcher(EventLoop& loop, FileSystem& file_system, Handlers handlers)
      : loop_(loop), file_system_(file_system), handlers_(std::move(handlers)) {}

  // Returns when to call again. `is_needed` must become true only after a confirmation.
  Time poll(bool is_needed);

 private:
  enum class State : std::uint8_t { kIdle, kWatching, kNotified, kConfirming, kSealed };

  void watch_volume();
  void confirm_tree();

  EventLoop& loop_;
  FileSystem& file_system_;
  Handlers handlers_;
  std::shared_ptr<State> state_ = std::make_shared<State>(State::kIdle);  // A watch outlives this.
  std::uint64_t log_index_ = 0;  // Of the last tree that was handled.
  Time deadline_ = kNever;
  bool has_failed_ = false;  // The last confirmation.
};

}  // namespace ramvol
