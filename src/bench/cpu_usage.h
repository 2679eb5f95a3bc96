// CPU time, user plus system, of this process and of the nodes on this machine.
#pragma once

#include <sys/types.h>

#include <set>

#include "base/time.h"

namespace ramvol::bench {

struct CpuUsage {
  Duration client{};
  Duration nodes{};  // The anchors and their descendants, including those that have exited.
};

// Returns the totals since each process started.
CpuUsage read_cpu_usage(const std::set<pid_t>& anchor_pids);

inline CpuUsage operator-(const CpuUsage& later, const CpuUsage& earlier) {
  return {later.client - earlier.client, later.nodes - earlier.nodes};
}

}  // namespace ramvol::bench
