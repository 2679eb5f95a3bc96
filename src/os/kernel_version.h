// For the faults that only some kernels have, and that no FUSE flag reveals.
#pragma once

#include <sys/utsname.h>

#include <array>
#include <sstream>

namespace ramvol {

using KernelVersion = std::array<int, 3>;

inline KernelVersion get_kernel_version() {
  utsname system{};
  uname(&system);
  KernelVersion version{};
  char separator = 0;
  std::istringstream(system.release) >> version[0] >> separator >> version[1] >> separator >>
      version[2];
  return version;
}

}  // namespace ramvol
