#include "job/job_user.h"

#include <linux/capability.h>
#include <sys/fsuid.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cerrno>

#include "base/thread.h"
#include "base/thread_priority.h"

namespace ramvol {

// The ids and capabilities belong to the thread, and end with it. setfsuid() clears the effective
// capabilities for files, and the dumpable flag of the whole process.
int make_directory_for_user(int parent_descriptor, const char* name, const JobUser& owner) {
  const int dumpable_flag = prctl(PR_GET_DUMPABLE);
  int error = EAGAIN;
  const InheritedPriority priority;
  std::ignore = start_thread("ramvol-mkdir", [&] {
    __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
    std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> capabilities{};
    syscall(SYS_capget, &header, capabilities.data());
    setfsgid(owner.gid);
    setfsuid(owner.uid);
    const bool is_created = syscall(SYS_capset, &header, capabilities.data()) == 0 &&
                            mkdirat(parent_descriptor, name, ACCESSPERMS) == 0;
    error = is_created ? 0 : errno;
  });  // The destructor of the result joins the thread.
  prctl(PR_SET_DUMPABLE, dumpable_flag);
  errno = error;
  return error == 0 ? 0 : -1;
}

}  // namespace ramvol
