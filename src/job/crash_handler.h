// Keeps the crash of a process that serves mounts from hanging.
#pragma once

namespace ramvol {

// Before a core dump, even an empty one, the kernel waits for all threads. One that waits for a
// request which this process has read cannot be interrupted, until /dev/fuse is closed. So from now
// on a signal that would dump core first closes all descriptors. Keeps a sanitizer's handlers.
void close_descriptors_on_crash();

}  // namespace ramvol
