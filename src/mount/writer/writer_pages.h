// Keeps the pages of a writer's files in its kernel, which has the only copy of mapped stores.
//
// When a reply to FUSE_GETATTR or FUSE_LOOKUP changes the modification time, the kernel drops the
// file's pages without holding the inode's lock. That includes a page that a write() has filled and
// not sent yet, which another thread could then fetch again without that write. So the kernel must
// discard such a reply; stat() gets its values anyway. See journal/design/one-copy.md.
#pragma once

#include "mount/writer/writer_mount.h"

namespace ramvol {

// Must precede each of those replies. Has the kernel discard it unless it is known to have the
// modification time already.
void protect_pages(WriterMount& mount, const FileStatus& status);

// For a reply to FUSE_SETATTR, which `thread_id` always applies, and which drops no page.
void record_applied_status(WriterMount& mount, const FileStatus& status, pid_t thread_id);
// For a later synchronous request of that thread, which proves that it has applied the reply.
void record_thread_progress(WriterMount& mount, pid_t thread_id);

// Gives the kernel the pages of a small file that is about to be opened for reading. That saves
// FUSE_READ, and the FUSE_GETATTR after it, since a read invalidates the access time.
void store_pages(WriterMount& mount, const FileStatus& status);

}  // namespace ramvol
