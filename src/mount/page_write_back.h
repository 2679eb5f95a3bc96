// Makes the kernel send the dirty mapped pages of a mount, which only a system call on it can do.
#pragma once

#include <sys/types.h>

#include <string>

#include "net/event_loop.h"

namespace ramvol {

// Returns the device number of the file system at `directory`. Sends no FUSE request.
Result<dev_t> read_device_number(const std::string& directory);

// Runs `loop`, which must serve the mount, until the kernel has queued a FUSE_WRITE for each page
// that was dirty. Fails if `directory` no longer leads to the file system `device_number`.
Result<void> write_back_pages(EventLoop& loop, const std::string& directory, dev_t device_number);

}  // namespace ramvol
