// The user of `ramvol run --user`.
#pragma once

#include <sys/types.h>

namespace ramvol {

struct JobUser {
  uid_t uid = 0;
  gid_t gid = 0;
};

// Like mkdirat(), with the permissions of this process, but `owner` owns the directory from the
// start. After a separate chown, the owner of the parent could have exchanged it for another.
int make_directory_for_user(int parent_descriptor, const char* name, const JobUser& owner);

}  // namespace ramvol
