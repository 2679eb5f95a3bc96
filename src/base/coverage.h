// Marks rare branches, so that the simulator can report which of them its seeds reached.
#pragma once

namespace ramvol {

// Null in production. The simulator sets it before it starts any thread.
inline void (*rare_branch_observer)(const char* name) = nullptr;

// `name` is a string literal such as "raft.truncate_conflict".
inline void mark_rare_branch(const char* name) {
  if (rare_branch_observer != nullptr) [[unlikely]] {
    rare_branch_observer(name);
  }
}

}  // namespace ramvol
