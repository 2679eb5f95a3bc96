// Keeps an unaligned write() in one request.
//
// The kernel ends a FUSE_WRITE after a partly written page that it has not cached. It asks for the
// file's capabilities just before, with the inode's lock held. So that reply waits while a probe
// reads the first page of the call, which /proc shows. See journal/bugs/torn-write-on-writer.md.
#pragma once

#include <functional>

#include "fuse/thread_state.h"
#include "mount/writer/writer_mount.h"

namespace ramvol {

// For that query of `thread_id`. Also calls `handler` if the page cannot be loaded.
void load_first_page(WriterMount& mount, InodeId inode_id, pid_t thread_id, const SystemCall& call,
                     const std::function<void()>& handler);

}  // namespace ramvol
