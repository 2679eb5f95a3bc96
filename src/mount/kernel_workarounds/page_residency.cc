#include "mount/kernel_workarounds/page_residency.h"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cerrno>

#include "fuse/helper_thread.h"

namespace ramvol {
namespace {

// Unmapping writes the file's dirty pages back under the lock of the address space, which the
// serving thread can need. So a child maps the file, and exits with inspect(address). Its exit
// sends no SIGCHLD.
template <typename Inspect>
int inspect_mapping(int descriptor, std::uint64_t offset, std::uint64_t length, Inspect inspect,
                    bool is_writable = false) {
  const auto child_id = static_cast<pid_t>(syscall(SYS_clone, 0, nullptr, nullptr, nullptr, 0));
  if (child_id == 0) {
    syscall(SYS_prctl, PR_SET_DUMPABLE, 0);  // A truncation can cause SIGBUS.
    const long address =
        syscall(SYS_mmap, nullptr, length, PROT_READ | (is_writable ? PROT_WRITE : 0), MAP_SHARED,
                descriptor, offset);
    syscall(SYS_exit, address == -1 ? errno : inspect(address));
  }
  int status = 0;
  if (child_id < 0 || TEMP_FAILURE_RETRY(waitpid(child_id, &status, __WCLONE)) < 0) {
    return errno;
  }
  return WIFEXITED(status) ? WEXITSTATUS(status) : EINTR;
}

// Returns 1 GiB if no page in that length from `offset` is cached. Otherwise 0, also before
// Linux 6.5.
std::uint64_t count_uncached_bytes(int descriptor, std::uint64_t offset) {
  constexpr long kCachestatNumber = 451;
  const std::array<std::uint64_t, 2> range = {offset, kGiB};
  std::array<std::uint64_t, 5> page_counts{};
  return syscall(kCachestatNumber, descriptor, &range, &page_counts, 0) == 0 && page_counts[0] == 0
             ? kGiB
             : 0;
}

}  // namespace

int list_resident_pages(int descriptor, std::uint64_t offset, std::uint64_t length,
                        PageSet& pages) {
  const FileResult<ThreadDescriptor> output =
      ThreadDescriptor::adopt(syscall(SYS_memfd_create, "pages", 0));
  if (!output || length == 0) {
    return output ? 0 : output.error();
  }
  const std::uint64_t page_bytes = getpagesize();
  const int error = inspect_mapping(descriptor, offset, length, [&](long address) {
    std::array<unsigned char, 4096> flags{};
    for (std::uint64_t position = 0, step = 0; position < length; position += step) {
      step = position % kGiB == 0 ? count_uncached_bytes(descriptor, offset + position) : 0;
      if (step > 0) {
        continue;
      }
      step = flags.size() * page_bytes;
      const std::size_t page_count =
          std::min(flags.size(), divide_rounding_up(length - position, page_bytes));
      if (syscall(SYS_mincore, address + position, page_count * page_bytes, flags.data()) != 0) {
        return errno;
      }
      for (std::size_t first = 0, end = 0; first < page_count; first = ++end) {
        while (end < page_count && (flags[end] & 1) != 0) {
          ++end;
        }
        const PageRange range =
            get_touched_pages(offset + position + first * page_bytes, (end - first) * page_bytes);
        if (first < end && syscall(SYS_write, output->get(), &range, sizeof(range)) < 0) {
          return errno;
        }
      }
    }
    return 0;
  });
  PageRange range;
  for (std::size_t position = 0;
       syscall(SYS_pread64, output->get(), &range, sizeof(range), position) > 0;
       position += sizeof(range)) {
    pages.add_range(range);
  }
  return error;
}

int check_page_tail(int descriptor, std::uint64_t file_size, bool& has_data) {
  const std::uint64_t page_bytes = getpagesize();
  const std::uint64_t used_bytes = file_size % page_bytes;
  const auto find_data = [=](long address) {
    unsigned char flag = 0;
    if (syscall(SYS_mincore, address, 1, &flag) != 0) {
      return errno;
    }
    const Bytes page(std::bit_cast<const std::byte*>(address), page_bytes);
    return (flag & 1) != 0 &&
                   std::ranges::any_of(page.subspan(used_bytes),
                                       [](std::byte value) { return value != std::byte{0}; })
               ? EEXIST
               : 0;
  };
  const int error =
      used_bytes == 0 ? 0
                      : inspect_mapping(descriptor, file_size - used_bytes, page_bytes, find_data);
  has_data = error == EEXIST;
  return has_data ? 0 : error;
}

int zero_mapped_bytes(int descriptor, std::uint64_t offset, std::uint64_t length) {
  const std::uint64_t position = offset % getpagesize();
  const auto zero_bytes = [=](long address) {
    std::fill_n(std::bit_cast<char*>(address) + position, length, 0);
    return 0;
  };
  return inspect_mapping(descriptor, offset - position, position + length, zero_bytes,
                         /*is_writable=*/true);
}

}  // namespace ramvol
