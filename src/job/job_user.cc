#include "job/job_user.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <linux/capability.h>
#include <sys/fsuid.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cerrno>

#include "base/error.h"
#include "base/thread.h"

namespace ramvol {

// The kernel takes the highest id for "unchanged".
Result<JobUser> parse_job_user(const std::string& text) {
  const std::vector<std::string> ids = absl::StrSplit(text, ':');
  JobUser user;
  if (ids.size() != 2 || !absl::SimpleAtoi(ids[0], &user.uid) ||
      !absl::SimpleAtoi(ids[1], &user.gid) ||
      std::max(user.uid, user.gid) == std::numeric_limits<uid_t>::max()) {
    return make_error(ErrorCode::kInvalidArgument, "{:?} is not UID:GID, with two numbers", text);
  }
  return user;
}

// The ids and capabilities belong to the thread, and end with it. setfsuid() clears the effective
// capabilities for files, and the dumpable flag of the whole process.
int make_directory_for_user(int parent_descriptor, const char* name, const JobUser& owner) {
  const int dumpable_flag = prctl(PR_GET_DUMPABLE);
  int error = EAGAIN;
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
