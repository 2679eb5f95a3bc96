#include "fs/prefetch/prefetcher.h"

#include <algorithm>
#include <random>

#include "unit/fs/test_mount.h"

namespace ramvol {
namespace {

constexpr std::size_t kSmallFileBytes = 6000;
constexpr std::size_t kStreamReadBytes = 64 * kKiB;

class PrefetchingMount {
 public:
  PrefetchingMount(MemoryVolume& volume, bool is_writer,
                   std::size_t capacity_bytes = Prefetcher::kDefaultCapacityBytes,
                   FileSystemOptions options = {})
      : mount_(std::make_unique<TestMount>(volume, is_writer, std::move(options))),
        prefetcher_(mount_->file_system, capacity_bytes),
        volume_(volume) {}
  ~PrefetchingMount() { mount_.reset(); }

  // A read that does not complete at once stands for a round trip, in which all others complete.
  FileResult<std::string> read_file(InodeId inode_id, std::uint64_t offset, std::size_t length) {
    std::optional<FileResult<std::string>> result;
    prefetcher_.read_file(inode_id, offset, length, [&](FileResult<Bytes> data) {
      result = data.map([](Bytes bytes) { return std::string(to_string_view(bytes)); });
    });
    if (!result) {
      ++round_trip_count;
      volume_.run_until_idle();
    }
    return result.value();
  }

  TestMount& get_mount() { return *mount_; }
  Prefetcher& get_prefetcher() { return prefetcher_; }

  std::size_t round_trip_count = 0;

 private:
  std::unique_ptr<TestMount> mount_;
  Prefetcher prefetcher_;
  MemoryVolume& volume_;
};

class PrefetcherTest : public testing::Test {
 protected:
  static std::string make_contents(InodeId inode_id) {
    return fmt::format("{:x>{}}", inode_id, kSmallFileBytes);
  }

  // Returns 1,000 files in 10 x 10 directories, in the order of a walk. They are created in
  // another.
  std::vector<InodeId> create_tree() {
    std::vector<InodeId> directory_ids;
    for (int outer = 0; outer < 10; ++outer) {
      const InodeId outer_id = writer.create(std::to_string(outer), S_IFDIR)->inode_id;
      for (int inner = 0; inner < 10; ++inner) {
        directory_ids.push_back(writer.create(std::to_string(inner), S_IFDIR, outer_id)->inode_id);
      }
    }
    std::vector<InodeId> file_ids(1000);
    for (std::size_t step = 0; step < file_ids.size(); ++step) {
      const std::size_t index = step * 373 % file_ids.size();
      file_ids[index] =
          writer.create(std::to_string(index), S_IFREG, directory_ids[index / 10])->inode_id;
      EXPECT_TRUE(writer.write(file_ids[index], 0, make_contents(file_ids[index])));
    }
    return file_ids;
  }

  static void read_files(PrefetchingMount& mount, const std::vector<InodeId>& file_ids) {
    for (const InodeId inode_id : file_ids) {
      ASSERT_EQ(mount.read_file(inode_id, 0, 2 * kPageSize).value(), make_contents(inode_id));
    }
  }

  InodeId create_large_file(std::string& contents, std::size_t size) {
    const InodeId inode_id = writer.create("large")->inode_id;
    contents.resize(size);
    std::ranges::generate(contents, [this] { return static_cast<char>(random()); });
    for (std::size_t offset = 0; offset < size; offset += kMaxTransferBytes) {
      EXPECT_TRUE(writer.write(inode_id, offset, contents.substr(offset, kMaxTransferBytes)));
    }
    return inode_id;
  }

  std::mt19937_64 random{1};
  MemoryVolume volume{64 * kMiB};
  TestMount writer{volume, true};
};

TEST_F(PrefetcherTest, ReadsATreeInFewRoundTripsInAnyOrder) {
  std::vector<InodeId> file_ids = create_tree();
  const auto count_round_trips = [&](bool is_writer) {
    PrefetchingMount mount(volume, is_writer);
    volume.read_bytes = 0;
    read_files(mount, file_ids);
    EXPECT_EQ(volume.read_bytes, file_ids.size() * kSmallFileBytes);
    return mount.round_trip_count;
  };
  EXPECT_LT(count_round_trips(/*is_writer=*/true), 25);
  volume.is_sealed = true;
  EXPECT_LT(count_round_trips(/*is_writer=*/false), 25);
  std::ranges::reverse(file_ids);
  EXPECT_LT(count_round_trips(/*is_writer=*/false), 25);
  std::ranges::shuffle(file_ids, random);
  EXPECT_LT(count_round_trips(/*is_writer=*/false), 200);
}

TEST_F(PrefetcherTest, ReportsAPrefetchedFileOnlyIfItsReadCompletesInsideTheCall) {
  const std::vector<InodeId> file_ids = create_tree();
  PrefetchingMount mount(volume, /*is_writer=*/true);
  const Prefetcher& prefetcher = mount.get_prefetcher();
  std::size_t prefetched_count = 0;
  for (const InodeId inode_id : std::span(file_ids).first(500)) {
    const bool is_prefetched = prefetcher.is_file_prefetched(inode_id);
    const std::size_t round_trip_count = mount.round_trip_count;
    ASSERT_EQ(mount.read_file(inode_id, 0, kSmallFileBytes).value(), make_contents(inode_id));
    ASSERT_EQ(is_prefetched, mount.round_trip_count == round_trip_count);
    prefetched_count += is_prefetched ? 1 : 0;
  }
  EXPECT_GT(prefetched_count, 450);

  volume.run_until_idle();
  ASSERT_TRUE(prefetcher.is_file_prefetched(file_ids[500]));
  ASSERT_TRUE(mount.get_mount().write(file_ids[500], 0, "changed"));
  EXPECT_FALSE(prefetcher.is_file_prefetched(file_ids[500]));
}

TEST_F(PrefetcherTest, FetchesLargerFilesAmongSmallOnesCompletely) {
  const std::vector<InodeId> file_ids = create_tree();
  std::vector<std::size_t> sizes(file_ids.size(), kSmallFileBytes);
  for (std::size_t index = 300; index < file_ids.size(); index += 50) {
    sizes[index] = 3 * kStreamReadBytes;
    ASSERT_TRUE(writer.write(file_ids[index], 0, std::string(sizes[index], 'x')));
  }
  volume.is_sealed = true;
  PrefetchingMount reader(volume, false);
  volume.read_count = 0;
  for (std::size_t index = 0; index < file_ids.size(); ++index) {
    for (std::size_t offset = 0; offset < sizes[index]; offset += 2 * kStreamReadBytes) {
      ASSERT_TRUE(reader.read_file(file_ids[index], offset, 2 * kStreamReadBytes));
    }
  }
  EXPECT_EQ(volume.read_count, file_ids.size());
}

TEST_F(PrefetcherTest, ReadsTheFilesThatAWriterHasEvictedInFewRoundTrips) {
  PrefetchingMount mount(volume, /*is_writer=*/true, Prefetcher::kDefaultCapacityBytes,
                         {.cache_bytes = 1 * kMiB});
  std::vector<InodeId> file_ids(3000);
  for (std::size_t index = 0; index < file_ids.size(); ++index) {
    file_ids[index] = mount.get_mount().create(std::to_string(index))->inode_id;
    ASSERT_TRUE(mount.get_mount().write(file_ids[index], 0, make_contents(file_ids[index])));
  }
  read_files(mount, file_ids);
  EXPECT_GT(mount.round_trip_count, 0);
  EXPECT_LT(mount.round_trip_count, 100);
}

TEST_F(PrefetcherTest, FetchesNothingElseForASparseReader) {
  std::vector<InodeId> file_ids = create_tree();
  volume.is_sealed = true;
  std::ranges::shuffle(file_ids, random);
  file_ids.resize(10);
  PrefetchingMount reader(volume, false);
  volume.read_bytes = 0;
  read_files(reader, file_ids);
  EXPECT_EQ(volume.read_bytes, file_ids.size() * kSmallFileBytes);
}

TEST_F(PrefetcherTest, StaysWithinItsCapacityAndKeepsPrefetching) {
  constexpr std::size_t kCapacityBytes = 50 * kSmallFileBytes;
  const std::vector<InodeId> file_ids = create_tree();
  volume.is_sealed = true;
  PrefetchingMount reader(volume, false, kCapacityBytes);
  volume.read_bytes = 0;
  for (const InodeId inode_id : file_ids) {
    const std::size_t earlier_bytes = volume.read_bytes;
    read_files(reader, {inode_id});
    ASSERT_LE(volume.read_bytes - earlier_bytes, kCapacityBytes + kSmallFileBytes);
  }
  EXPECT_LT(volume.read_bytes, 2 * file_ids.size() * kSmallFileBytes);
  EXPECT_LT(reader.round_trip_count, 60);
}

TEST_F(PrefetcherTest, PipelinesALargeFileOnTheWriter) {
  std::string contents;
  const InodeId inode_id = create_large_file(contents, 16 * kMiB + 1);
  PrefetchingMount successor(volume, true);
  volume.read_bytes = 0;
  for (std::size_t offset = 0; offset < contents.size(); offset += kStreamReadBytes) {
    ASSERT_EQ(successor.read_file(inode_id, offset, kStreamReadBytes).value(),
              contents.substr(offset, kStreamReadBytes));
  }
  EXPECT_EQ(volume.read_bytes, contents.size());
  EXPECT_LT(successor.round_trip_count, 12);
}

TEST_F(PrefetcherTest, ConfirmsEachReadOfAStreamAndNoPrefetch) {
  constexpr std::size_t kReadCount = 32;
  std::string contents;
  const InodeId inode_id = create_large_file(contents, kReadCount * kStreamReadBytes);
  PrefetchingMount reader(volume, false);
  volume.read_count = volume.confirmed_read_count = 0;
  for (std::size_t offset = 0; offset < contents.size(); offset += kStreamReadBytes) {
    ASSERT_EQ(reader.read_file(inode_id, offset, kStreamReadBytes).value(),
              contents.substr(offset, kStreamReadBytes));
  }
  EXPECT_EQ(volume.confirmed_read_count, kReadCount);
  EXPECT_GT(volume.prefetch_count, 0);
  EXPECT_EQ(volume.prefetch_count, volume.read_count - kReadCount);
}

// The clock stands still, so only the version of the inode shows an overwrite.
TEST_F(PrefetcherTest, ReturnsEveryAcknowledgedChangeAheadOfAStream) {
  std::string contents;
  const InodeId inode_id = create_large_file(contents, 4 * kMiB);
  PrefetchingMount reader(volume, false, 1 * kMiB);
  for (int round = 0; round < 30; ++round) {
    PrefetchingMount successor(volume, true, 1 * kMiB);
    for (std::size_t offset = 0, length = 0; offset < contents.size(); offset += length) {
      length = kStreamReadBytes + random() % 3 * 1000;
      if (random() % 40 == 0) {
        const std::size_t changed_offset =
            std::min(offset + random() % (3 * length), contents.size());
        contents.replace(changed_offset, 1, 1, static_cast<char>(random()));
        ASSERT_TRUE(successor.get_mount().write(inode_id, changed_offset,
                                                contents.substr(changed_offset, 1)));
      }
      ASSERT_EQ(reader.read_file(inode_id, offset, length).value(),
                contents.substr(offset, length));
      ASSERT_EQ(successor.read_file(inode_id, offset, length).value(),
                contents.substr(offset, length));
    }
  }
}

TEST_F(PrefetcherTest, SeesAnOverwriteOfAChunkThatItHasAlreadyFetched) {
  std::string contents;
  const InodeId inode_id = create_large_file(contents, 4 * kStreamReadBytes);
  PrefetchingMount reader(volume, false);
  volume.read_bytes = 0;
  ASSERT_TRUE(reader.read_file(inode_id, 0, kStreamReadBytes));
  ASSERT_TRUE(reader.read_file(inode_id, kStreamReadBytes, kStreamReadBytes));
  ASSERT_GE(volume.read_bytes, contents.size());

  ASSERT_TRUE(writer.write(inode_id, 2 * kStreamReadBytes, "changed"));
  EXPECT_TRUE(reader.read_file(inode_id, 2 * kStreamReadBytes, kStreamReadBytes)
                  .value()
                  .starts_with("changed"));
}

TEST_F(PrefetcherTest, FailsWithoutAConfirmationAndResumes) {
  std::string contents;
  const InodeId inode_id = create_large_file(contents, 1 * kMiB);
  PrefetchingMount reader(volume, false);
  const auto read_part = [&](std::size_t index) {
    return reader.read_file(inode_id, index * kStreamReadBytes, kStreamReadBytes);
  };
  ASSERT_TRUE(read_part(0) && read_part(1) && read_part(2));
  volume.read_error = ErrorCode::kNoQuorum;
  EXPECT_EQ(get_error(read_part(3)), EIO);
  volume.read_error.reset();
  reader.get_mount().advance_time(1s);
  for (std::size_t index = 3; index < 16; ++index) {
    EXPECT_EQ(read_part(index).value(),
              contents.substr(index * kStreamReadBytes, kStreamReadBytes));
  }
}

}  // namespace
}  // namespace ramvol
