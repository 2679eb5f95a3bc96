// The source of a FUSE_NOTIFY_STORE that another thread can cancel.
//
// The kernel reads the source only once it has the lock of the target page. So while a request
// holds that lock, making the source unreadable fails the notification before it has copied a byte.
#pragma once

#include <sys/mman.h>
#include <unistd.h>

#include <cerrno>

#include "base/bytes.h"
#include "base/check.h"

namespace ramvol {

class RevocablePage {
 public:
  // A shared mapping is never merged with its neighbours, so mprotect() need not split it.
  RevocablePage()
      : address_(mmap(nullptr, getpagesize(), PROT_READ | PROT_WRITE,
                      MAP_SHARED | MAP_ANONYMOUS | MAP_POPULATE, -1, 0)) {
    RAMVOL_CHECK(address_ != MAP_FAILED, "errno={}", errno);
  }
  ~RevocablePage() { munmap(address_, getpagesize()); }
  RevocablePage(const RevocablePage&) = delete;
  RevocablePage& operator=(const RevocablePage&) = delete;

  // Returns a copy of `data`, which has at most one page. Only a system call may read the copy.
  Bytes assign_bytes(Bytes data) {
    if (is_revoked_) {
      set_revoked(false);
    }
    copy_bytes(data, static_cast<std::byte*>(address_));
    return {static_cast<const std::byte*>(address_), data.size()};
  }

  void revoke_access() { set_revoked(true); }

 private:
  void set_revoked(bool is_revoked) {
    is_revoked_ = is_revoked;
    const int protection = is_revoked ? PROT_NONE : PROT_READ | PROT_WRITE;
    RAMVOL_CHECK(mprotect(address_, getpagesize(), protection) == 0, "errno={}", errno);
  }

  void* address_;
  bool is_revoked_ = false;
};

}  // namespace ramvol
