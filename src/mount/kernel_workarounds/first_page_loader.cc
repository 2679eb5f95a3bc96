#include "mount/kernel_workarounds/first_page_loader.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/uio.h>

namespace ramvol {
namespace {

// Returns the start of the thread's write, if the kernel would split it there. A probe would break
// a write lease, which only the caller's own open file can have.
std::optional<std::uint64_t> find_split_write(pid_t thread_id, const SystemCall& call,
                                              std::uint64_t file_size) {
  const bool is_scalar = call.number == SYS_write || call.number == SYS_pwrite64;
  const bool has_offset =
      call.number == SYS_pwrite64 || call.number == SYS_pwritev || call.number == SYS_pwritev2;
  if (!is_scalar && !has_offset && call.number != SYS_writev) {
    return std::nullopt;
  }
  const auto [descriptor, address, length, given_offset, high_offset, flags] = call.arguments;
  const std::optional<OpenFileState> file = read_open_file(thread_id, static_cast<int>(descriptor));
  if (!file || file->has_lease) {
    return std::nullopt;
  }
  const bool appends =
      (file->flags & O_APPEND) != 0 || (call.number == SYS_pwritev2 && (flags & RWF_APPEND) != 0);
  const std::uint64_t offset = appends                                    ? file_size
                               : has_offset && given_offset != UINT64_MAX ? given_offset
                                                                          : file->position;
  const std::uint64_t page_bytes = getpagesize();
  const std::uint64_t position = offset % page_bytes;
  return position != 0 && (!is_scalar || position + length > page_bytes) &&
                 offset - position < file_size
             ? std::optional(offset)
             : std::nullopt;
}

}  // namespace

void load_first_page(WriterMount& mount, InodeId inode_id, pid_t thread_id, const SystemCall& call,
                     const std::function<void()>& handler) {
  const std::uint64_t size =
      mount.file_system->get_known_status(inode_id).value_or(FileStatus()).size;
  const KernelInode& inode = mount.kernel_inodes.get_inode(inode_id);
  const std::optional<std::uint64_t> offset = find_split_write(thread_id, call, size);
  if (!offset) {
    handler();
    return;
  }
  const Extent first_byte{inode_id, *offset - *offset % getpagesize(), 1};
  const auto load_page = [=, &mount](Bytes cached_byte) {
    if (!cached_byte.empty()) {
      handler();
      return;
    }
    mount.file_probes->submit_task(
        [=](InodeProbe& probe) {
          std::byte byte{};
          return probe.read_pages(inode_id, first_byte.offset, {&byte, 1});
        },
        [handler](int /*error*/) { handler(); });
  };
  if (inode.filled_pages.contains(*offset / kPageSize)) {
    mount.session->retrieve_bytes(first_byte, load_page);
  } else {
    load_page({});
  }
}

}  // namespace ramvol
