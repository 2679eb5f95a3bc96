#include "os/mount_table.h"

#include <gmock/gmock.h>

#include "unit/anchor/host_files.h"

namespace ramvol {
namespace {

using testing::ElementsAre;

class MountTableFile : public HostFiles {
 protected:
  MountTableFile() {
    write_file("mountinfo",
               "1 0 8:1 / / rw shared:1 - ext4 /dev/sda1 rw\n"
               "2 1 0:50 / /mnt/job rw - fuse.ramvol outer@7.1.2 rw\n"
               "3 2 0:51 / /mnt/job/a\\040b ro shared:4 - tmpfs ramvol:inner rw\n"
               "4 1 0:52 / /mnt/job2 rw - fuseblk.ramvol sibling rw\n"
               "5 4 0:53 / /mnt/job2/tmp rw - tmpfs none rw\n"
               "6 5 0:54 / /mnt/job2/tmp rw - tmpfs none rw");
  }

  [[nodiscard]] std::vector<std::string> list_volume_names(const char* directory) const {
    std::vector<std::string> names;
    for (const MountEntry& entry : MountTable(root_).list_volumes(directory)) {
      names.push_back(entry.volume_name.value_or(""));
    }
    return names;
  }
};

TEST_F(MountTableFile, ListsTheVolumesAtAboveAndBelowADirectory) {
  EXPECT_THAT(list_volume_names("/"), ElementsAre("outer@7.1.2", "inner", "sibling"));
  EXPECT_THAT(list_volume_names("/mnt/job"), ElementsAre("outer@7.1.2", "inner"));
  EXPECT_THAT(list_volume_names("/mnt/job/a"), ElementsAre("outer@7.1.2"));
  EXPECT_THAT(list_volume_names("/mnt/job2"), ElementsAre("sibling"));
  EXPECT_THAT(list_volume_names("/mnt/jo"), ElementsAre());
}

TEST_F(MountTableFile, ParsesEachFieldOfAnEntry) {
  const MountEntry expected{.mount_id = 3,
                            .parent_id = 2,
                            .device = "0:51",
                            .root = "/",
                            .directory = "/mnt/job/a b",
                            .volume_name = "inner",
                            .is_shared = true,
                            .is_staged = true};
  EXPECT_EQ(MountTable(root_).list_volumes("/mnt/job/a b").back(), expected);
}

TEST_F(MountTableFile, FindsOnlyAWritableInnerMountThatIsNotCovered) {
  const MountTable table(root_);
  EXPECT_TRUE(table.is_covered(5));
  EXPECT_FALSE(table.is_covered(4));
  EXPECT_FALSE(table.find_inner_mount(2, {}));
  EXPECT_EQ(table.find_inner_mount(4, {}).value_or(MountEntry()).mount_id, 6U);
}

TEST_F(MountTableFile, FindsACoverWhoseParentIsOutsideTheChroot) {
  write_file("mountinfo",
             "2 1 0:50 / /mnt/job rw - fuse.ramvol covered rw\n"
             "3 1 0:51 / /other/job rw - fuse.ramvol visible rw\n"
             "4 1 0:52 / /mnt rw - tmpfs none rw\n");
  const MountTable table(root_);
  EXPECT_TRUE(table.is_covered(2));
  EXPECT_FALSE(table.is_covered(3));
  EXPECT_FALSE(table.is_covered(4));
}

}  // namespace
}  // namespace ramvol
