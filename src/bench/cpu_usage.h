// CPU time, user plus system, of this process and of the nodes on this machine.
#pragma once

#include <sys/types.h>

#include <set>

#include "base/time.h"

namespace ramvol::bench {

struct CpuUsage {
  Duration client{};
  Duration nodes{};  // The anchors and their daemons, including daemons that have exited.
};

CpuUsage read_cpu_usage(const std::set<pid_t>& anchor_pids);

}  // namespace ramvol::bench
