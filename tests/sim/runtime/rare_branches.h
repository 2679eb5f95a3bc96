// Distributes the calls of mark_rare_branch() to any number of listeners.
#pragma once

#include <functional>

namespace ramvol::sim {

// Receives every rare branch while it exists.
class RareBranchListener {
 public:
  explicit RareBranchListener(std::function<void(const char* name)> handler);
  ~RareBranchListener();
  RareBranchListener(const RareBranchListener&) = delete;
  RareBranchListener& operator=(const RareBranchListener&) = delete;

 private:
  std::function<void(const char* name)> handler_;
};

}  // namespace ramvol::sim
