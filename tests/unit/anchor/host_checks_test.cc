#include "anchor/host_checks.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/bytes.h"
#include "unit/anchor/host_files.h"

namespace ramvol {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

TEST_F(HostFiles, TakesTheLowestLimitOfACgroupAndItsAncestors) {
  write_file("proc/self/cgroup", "0::/system.slice/ramvol.service");
  write_file("sys/fs/cgroup/system.slice/memory.max", "1048576");
  write_file("sys/fs/cgroup/system.slice/ramvol.service/memory.max", "max");
  write_file("sys/fs/cgroup/system.slice/ramvol.service/memory.swap.max", "0");

  EXPECT_EQ(read_host_settings(root_).memory_limit_bytes, kMiB);
  EXPECT_EQ(read_host_settings(root_).swap_limit_bytes, 0);
}

TEST_F(HostFiles, ReadsAVersion1Cgroup) {
  write_file("proc/self/cgroup", "5:cpu:/\n4:memory:/job\n0::/");
  write_file("sys/fs/cgroup/memory/job/memory.limit_in_bytes", "4096");

  EXPECT_EQ(read_host_settings(root_).memory_limit_bytes, 4096);
}

TEST_F(HostFiles, ReadsTheLimitOfVersion1AncestorsOutsideTheContainer) {
  write_file("proc/self/cgroup", "4:cpu,memory:/pod/container");
  write_file("sys/fs/cgroup/memory/memory.limit_in_bytes", "9223372036854771712");
  write_file("sys/fs/cgroup/memory/memory.stat", "cache 0\nhierarchical_memory_limit 8192");

  EXPECT_EQ(read_host_settings(root_).memory_limit_bytes, 8192);
}

TEST_F(HostFiles, HasNoHugePagesIfTheyAreAbsentOrDenied) {
  const std::string name = "sys/kernel/mm/transparent_hugepage/shmem_enabled";
  EXPECT_FALSE(read_host_settings(root_).has_huge_pages);
  write_file(name, "always never [deny]");
  EXPECT_FALSE(read_host_settings(root_).has_huge_pages);
  write_file(name, "always [never] deny");
  EXPECT_TRUE(read_host_settings(root_).has_huge_pages);
}

TEST(HostChecks, WarnsAboutEachProblemAlone) {
  EXPECT_THAT(check_host({.memory_limit_bytes = kGiB, .has_huge_pages = true}, kGiB), IsEmpty());
  EXPECT_THAT(check_host({.memory_limit_bytes = kMiB, .has_huge_pages = true}, kGiB),
              ElementsAre(HasSubstr("memory_limit=1 MiB is below segment_size=1 GiB")));
  EXPECT_THAT(check_host({.memory_limit_bytes = kGiB}, kGiB), ElementsAre(HasSubstr("huge pages")));
}

TEST(HostChecks, WarnsAboutSwapUnlessTheSegmentCanBeLocked) {
  HostSettings settings{.memory_limit_bytes = kGiB, .swap_limit_bytes = 1, .has_huge_pages = true};
  EXPECT_THAT(check_host(settings, kGiB), ElementsAre(HasSubstr("swap is enabled")));
  settings.lock_limit_bytes = kGiB;
  EXPECT_THAT(check_host(settings, kGiB), IsEmpty());
}

}  // namespace
}  // namespace ramvol
