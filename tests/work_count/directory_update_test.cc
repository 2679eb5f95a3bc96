// The work of a reader's update, in basic blocks. Unlike CPU time, it does not depend on the load.
#include "mount/reader/kernel_view.h"
#include "unit/fs/test_mount.h"

namespace {

std::uint64_t basic_block_count = 0;

}  // namespace

// NOLINTNEXTLINE(bugprone-reserved-identifier, readability-identifier-naming)
extern "C" void __sanitizer_cov_trace_pc() { ++basic_block_count; }

namespace ramvol {
namespace {

// The kernel knows `directory_count` directories, which then all move into one other.
std::uint64_t count_update_blocks(int directory_count) {
  MemoryVolume volume(kGiB);
  TestMount mount(volume, /*is_writer=*/true, {.mode = WriterMode::kAsync});
  const FileTree& tree = mount.file_system.get_tree();
  KernelView view([](InodeId /*inode_id*/) {});
  const InodeId target_id = mount.create("target", S_IFDIR | 0755).value().inode_id;
  view.record_lookup(tree, {kRootInodeId, "."}, tree.get_inode(kRootInodeId).get_status());
  for (int index = 0; index < directory_count; ++index) {
    const std::string name = std::to_string(index);
    view.record_lookup(tree, {kRootInodeId, name}, mount.create(name, S_IFDIR | 0755).value());
  }
  for (int index = 0; index < directory_count; ++index) {
    const std::string name = std::to_string(index);
    EXPECT_TRUE(mount.call(&FileSystem::rename_entry, EntryName{kRootInodeId, name},
                           EntryName{target_id, name}, RenameMode::kReplace));
  }

  basic_block_count = 0;
  const InodeUpdate update = view.begin_update(tree, tree.get_inode(kRootInodeId).get_status());
  EXPECT_TRUE(view.record_statuses(update));
  EXPECT_TRUE(view.end_update(update, /*has_succeeded=*/true));
  EXPECT_EQ(update.plan.directories.size(), directory_count + 2);
  return basic_block_count;
}

// With a scan of the parent for each name, ten times the directories take 100 times the work.
TEST(DirectoryUpdate, TakesWorkThatIsLinearInTheMovedDirectories) {
  const std::uint64_t small_count = count_update_blocks(4'000);
  const std::uint64_t large_count = count_update_blocks(40'000);

  EXPECT_GT(small_count, 4'000);
  EXPECT_LT(large_count, 12 * small_count);
  EXPECT_LT(large_count, 40'000 * 8'000);
}

}  // namespace
}  // namespace ramvol
