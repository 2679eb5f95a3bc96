#include <gmock/gmock.h>

#include "unit/fs/test_import.h"
#include "unit/fs/test_mount.h"

namespace ramvol {
namespace {

class FunctionSource : public TreeSource {
 public:
  explicit FunctionSource(std::function<void(VolumeBuilder&)> build) : build_(std::move(build)) {}

  Result<void> read_tree(VolumeBuilder& builder) override {
    build_(builder);
    return {};
  }

 private:
  std::function<void(VolumeBuilder&)> build_;
};

InodeId import_file(VolumeBuilder& builder, const std::string& name, const ImportedInode& inode) {
  const InodeId inode_id = builder.add_inode(inode).value();
  EXPECT_TRUE(builder.add_entry(kRootInodeId, name, inode_id));
  return inode_id;
}

TEST(Import, FillsItsBatchesAndLeavesAVolumeThatAWriterContinues) {
  constexpr std::size_t kFileCount = 1000;
  const std::string data(10'000, 'x');
  FunctionSource source([&](VolumeBuilder& builder) {
    for (std::size_t index = 0; index < kFileCount; ++index) {
      const InodeId inode_id =
          import_file(builder, std::to_string(index), {{.size = data.size(), .mode = S_IFREG}});
      EXPECT_TRUE(builder.write_data(inode_id, 0, to_bytes(data)));
    }
  });
  MemoryVolume volume(16 * kMiB);
  TestImport import(volume);

  ASSERT_TRUE(import.import_tree(source));

  EXPECT_LE(import.batch_count, kFileCount * data.size() / ImportBatch::kBufferBytes + 2);
  TestMount writer(volume, /*is_writer=*/true);
  ASSERT_TRUE(writer.write(writer.create("new")->inode_id, 0, data));
  const TreeContents contents = TestMount(volume, /*is_writer=*/false).read_tree();
  EXPECT_EQ(contents.size(), kFileCount + 1);
  EXPECT_THAT(contents, testing::Each(testing::Pair(testing::_, data)));
}

// A staged directory relies on these bounds. A tmpfs charges 40 bytes beside an attribute's text.
TEST(Import, StoresAtMostItsCost) {
  constexpr std::uint64_t kCount = 2000;
  const auto get_name = [](std::uint64_t index) { return fmt::format("{:0255}", index); };
  const std::string byte = "x";
  using Step = std::function<void(VolumeBuilder&, std::uint64_t)>;
  const std::vector<std::pair<std::uint64_t, Step>> cases = {
      {ImportCost::kInodeBytes,
       [&](VolumeBuilder& builder, std::uint64_t index) {
         import_file(builder, get_name(index), {{.mode = S_IFLNK}, std::string(128, 't')});
       }},
      {ImportCost::kInodeBytes + ImportCost::kPageBytes,
       [&](VolumeBuilder& builder, std::uint64_t index) {
         import_file(builder, get_name(index), {{.mode = S_IFLNK}, std::string(4095, 't')});
       }},
      {16 * ImportCost::kInodeBytes,
       [&](VolumeBuilder& builder, std::uint64_t index) {
         const std::string value(15 * kKiB - 40 - 6, 'v');
         import_file(builder, get_name(index), {{.mode = S_IFREG}, "", {{"user.a", value}}});
       }},
      {ImportCost::kPageBytes,
       [&](VolumeBuilder& builder, std::uint64_t index) {
         if (index == 0) {
           import_file(builder, "file", {{.size = kGiB, .mode = S_IFREG}});
         }
         EXPECT_TRUE(builder.write_data(kFirstInodeId, 2 * index * kPageSize, to_bytes(byte)));
       }},
  };
  for (const auto& [step_bytes, step] : cases) {
    FunctionSource source([&, &step = step](VolumeBuilder& builder) {
      for (std::uint64_t index = 0; index < kCount; ++index) {
        step(builder, index);
      }
    });
    MemoryVolume volume(ImportCost::kFixedBytes + kCount * step_bytes);
    EXPECT_TRUE(TestImport(volume).import_tree(source, ImportQuota::kGuaranteedByCaller))
        << step_bytes;
  }
}

}  // namespace
}  // namespace ramvol
