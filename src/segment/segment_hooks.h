// The points at which a segment's owner takes part in crashes.
#pragma once

#include <cstdlib>
#include <functional>

namespace ramvol {

struct SegmentHooks {
  // Called before each store to the segment, if set. A test throws from it to simulate SIGKILL.
  std::function<void()> before_store;
  // Ends the daemon after it has marked a replica as corrupt. Must not return, but may throw.
  std::function<void()> restart_daemon = [] { std::_Exit(EXIT_FAILURE); };
};

}  // namespace ramvol
