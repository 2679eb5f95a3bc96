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

// For a FUSE_SYNCFS, before which the kernel may only have started the write-backs. A probe writes
// back each file that it can open without breaking a lease. The pages of any other are dropped,
// which opens nothing, but loses what a direct read is putting into them. The request's sender
// holds the superblock's lock, which a probe of a detached mount needs until one keeps the private
// directory. Until then that mount is skipped. `completion` gets 0 or an errno value.
void write_back_mapped_files(WriterMount& mount, const HelperThread::Completion& completion);
// For the FUSE_SETATTR of a probe, which holds the inode's lock until `handler`. Drops the pages if
// write_back_mapped_files() waits for that.
void invalidate_locked_file(WriterMount& mount, InodeId inode_id,
                            const std::function<void()>& handler);

}  // namespace ramvol
