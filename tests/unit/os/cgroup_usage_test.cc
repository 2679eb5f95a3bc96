#include "os/cgroup_usage.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/bytes.h"
#include "unit/anchor/host_files.h"

namespace ramvol {
namespace {

// The parameter is the cgroup version.
class CgroupFiles : public HostFiles, public testing::WithParamInterface<int> {
 protected:
  // The cgroup has a limit of 160 MiB, 6 MiB of anonymous memory and 2 MiB of dirty pages.
  [[nodiscard]] std::uint64_t read_spare_bytes(std::uint64_t kernel_bytes,
                                               std::uint64_t unreclaimable_bytes = 0) const {
    const std::string limit_text = std::to_string(160 * kMiB);
    if (GetParam() == 1) {
      const std::string prefix = "sys/fs/cgroup/memory/job/memory.";
      write_file("proc/self/cgroup", "4:memory:/job");
      write_file(prefix + "limit_in_bytes", limit_text);
      write_file(prefix + "kmem.usage_in_bytes", std::to_string(kernel_bytes));
      write_file(prefix + "stat",
                 fmt::format("total_rss {}\ntotal_shmem 0\ntotal_dirty {}\ntotal_writeback 0",
                             6 * kMiB, 2 * kMiB));
    } else {
      const std::string prefix = "sys/fs/cgroup/job/memory.";
      write_file("proc/self/cgroup", "0::/job");
      write_file(prefix + "max", limit_text);
      write_file(prefix + "stat",
                 fmt::format("anon {}\nkernel {}\nshmem 0\nfile_dirty {}\nfile_writeback 0\n"
                             "slab_reclaimable {}",
                             6 * kMiB, kernel_bytes, 2 * kMiB, kernel_bytes - unreclaimable_bytes));
    }
    return CgroupUsage(root_).read_sample().spare_bytes;
  }
};

TEST_P(CgroupFiles, KernelMemoryCountsUpToAnEighthOfTheLimit) {
  EXPECT_EQ(read_spare_bytes(0), 132 * kMiB);
  EXPECT_EQ(read_spare_bytes(10 * kMiB), 122 * kMiB);
  EXPECT_EQ(read_spare_bytes(140 * kMiB), 112 * kMiB);
}

TEST_P(CgroupFiles, UnreclaimableKernelMemoryCountsInFullWithVersion2) {
  EXPECT_EQ(read_spare_bytes(140 * kMiB, 80 * kMiB), (GetParam() == 2 ? 52 : 112) * kMiB);
}

INSTANTIATE_TEST_SUITE_P(Versions, CgroupFiles, testing::Values(1, 2));

}  // namespace
}  // namespace ramvol
