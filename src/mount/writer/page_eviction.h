// Empties the page cache of a writer whose attachment ends, because the kernel serves a mapping and
// sendfile from it without a request. These functions need `mount.probes`.
#pragma once

#include "mount/writer/writer_mount.h"

namespace ramvol {

// Starts to drop the pages of the open files, after which each access needs a request. Those must
// fail by now, and so must each write(). The requests of the mount must be handled until the probes
// are idle.
void evict_open_files(WriterMount& mount);

// Runs `loop`, which must serve the mount, until the kernel has queued a FUSE_WRITE for each page
// that was dirty.
Result<void> write_back_pages(EventLoop& loop, WriterMount& mount);

// For a FUSE_SYNCFS, before which the kernel may only have started the write-backs. Its sender
// holds the superblock's lock, so this skips what would need that lock: a file with a write lease,
// and a detached mount. `completion` gets 0 or an errno value.
void write_back_mapped_files(WriterMount& mount, const HelperThread::Completion& completion);

}  // namespace ramvol
