#include "mount/kernel_workarounds/buffer_populator.h"

#include <sys/uio.h>

#include <climits>

#include "fuse/thread_state.h"

namespace ramvol {
namespace {

constexpr std::uint32_t kMaxShortWriteCount = 8;

// Reads one byte of each page, up to the first that fails.
int read_remote_pages(pid_t thread_id, std::uint64_t address, std::uint64_t end_address) {
  std::array<std::byte, UIO_MAXIOV> bytes{};
  while (address < end_address) {
    std::vector<iovec> sources;
    for (; address < end_address && sources.size() < bytes.size(); address += kPageSize) {
      sources.push_back({std::bit_cast<void*>(address), 1});
    }
    const iovec destination{bytes.data(), bytes.size()};
    if (process_vm_readv(thread_id, &destination, 1, sources.data(), sources.size(), 0) !=
        std::ssize(sources)) {
      return EFAULT;
    }
  }
  return 0;
}

int read_remote_buffers(pid_t thread_id, const SystemCall& call) {
  for (const auto& [base, length] : read_write_buffers(thread_id, call)) {
    const auto address = std::bit_cast<std::uint64_t>(base);
    const std::size_t written_length = std::min<std::size_t>(length, INT_MAX);
    if (const int error = read_remote_pages(thread_id, address, address + written_length);
        error != 0) {
      return error;
    }
  }
  return 0;
}

}  // namespace

void populate_write_buffer(const FuseRequest& request, const Extent& range) {
  WriterMount& mount = get_writer(request);
  if (range.length > kPageSize ||
      ++mount.kernel_inodes.get_inode(range.stream_id).short_write_count != kMaxShortWriteCount) {
    return;
  }
  const ReaderSessionIo* io = mount.file_system->get_channel().get_volume().get_reader_session_io();
  if (io == nullptr || io->get_flagged_writes().has_registered_stream == 0) {
    return;
  }
  mount.file_probes->submit_task(
      [thread_id = request.get_thread_id()](InodeProbe& /*probe*/) {
        bool is_running = false;
        const std::optional<SystemCall> call = read_system_call(thread_id, &is_running);
        return call ? read_remote_buffers(thread_id, *call) : is_running ? EAGAIN : 0;
      },
      [&mount, inode_id = range.stream_id](int error) {
        if (error == EAGAIN) {  // A runnable thread shows no call, so a later request tries again.
          mount.kernel_inodes.get_inode(inode_id).short_write_count = 0;
        }
      });
}

}  // namespace ramvol
