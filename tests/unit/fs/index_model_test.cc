// Runs the same random calls on two chains of clones. One reads its metadata from indexes, and the
// other only from journals, so every result must be the same.
#include "unit/fs/test_mount.h"
#include "unit/fs/tree_description.h"

namespace ramvol {
namespace {

struct CloneChain {
  std::shared_ptr<MemoryVolume> volume;
  std::unique_ptr<TestMount> writer;
};

class IndexModelRun {
 public:
  IndexModelRun(std::uint64_t seed, std::uint64_t size_bytes) : random_(seed) {
    for (CloneChain& chain : chains_) {
      chain.volume = std::make_shared<MemoryVolume>(size_bytes, seed);
    }
    start_writers();
  }

  // The first version is the largest, so later ones access only a part of the index.
  void run_versions(int version_count) {
    for (int version = 0; version < version_count && !testing::Test::HasFailure(); ++version) {
      const std::uint64_t max_count = random_() % 8 == 0 ? 1500 : 20;
      for (std::uint64_t count = version == 0 ? 800 : random_() % max_count; count > 0; --count) {
        run_call();
      }
      partial_tree_count += chains_[0].writer->file_system.get_tree().is_whole() ? 0 : 1;
      finish_version();
    }
  }

  int partial_tree_count = 0;
  int complete_copy_count = 0;

 private:
  TestMount& get_reference() { return *chains_[1].writer; }

  void start_writers() {
    may_publish_ = random_() % 4 != 0;
    const std::size_t node_bytes = std::size_t{64} << random_() % 5;
    for (CloneChain& chain : chains_) {
      const bool uses_index = &chain == chains_.data();
      chain.writer = std::make_unique<TestMount>(
          *chain.volume, true,
          FileSystemOptions{.reads_index = uses_index,
                            .mode = WriterMode::kAsync,
                            .checkpoint_interval_bytes = 20'000,
                            .may_publish = may_publish_,
                            .flattening_bounds = {.layer_count = 5, .start_delay = 0s},
                            .min_indexed_metadata_bytes = uses_index ? 0 : UINT64_MAX,
                            .index_node_bytes = node_bytes},
          now_);
      ASSERT_TRUE(chain.writer->load_result) << chain.writer->load_result.error().message;
    }
  }

  // A writer can also be followed by another on the same volume, which discards the index.
  void finish_version() {
    const bool writes_index = random_() % 2 == 0;
    const bool is_sealed =
        random_() % 5 != 0 && std::ranges::all_of(chains_, [](const CloneChain& chain) {
          return chain.volume->layers.size() < kMaxLayerCount;
        });
    const std::string expected = describe_files(get_reference(), /*has_cookies=*/false);
    for (CloneChain& chain : chains_) {
      FileSystem& file_system = chain.writer->file_system;
      bool is_complete_copy = false;
      if (may_publish_) {
        const Result<CloneSummary> summary = chain.writer->finish_clone();
        ASSERT_TRUE(summary && !summary->copy_error);
        is_complete_copy = summary->is_complete_copy;
      } else {
        ASSERT_TRUE(chain.writer->wait_for<Result<void>>([&](auto done) {
          writes_index ? file_system.write_index(done) : file_system.await_changes(done);
        }));
      }
      chain.writer.reset();
      chain.volume->run_until_idle();
      if (is_sealed) {
        seal_volume(chain, is_complete_copy, expected);
      }
    }
    start_writers();
  }

  void seal_volume(CloneChain& chain, bool is_complete_copy, const std::string& expected) {
    if (is_complete_copy) {
      complete_copy_count += &chain == chains_.data() ? 1 : 0;
      chain.volume->layers.clear();
    }
    chain.volume->is_sealed = true;
    TestMount journal_reader(*chain.volume, false);
    TestMount index_reader(*chain.volume, false, {.reads_index = true});
    ASSERT_TRUE(journal_reader.load_result && index_reader.load_result);
    for (int count = 0; count < 5; ++count) {  // As for file handles, without any lookup.
      const InodeId inode_id = select_inode_id(journal_reader);
      const char* name = journal_reader.look_up(".", inode_id)->link_count > 1 ? "." : "..";
      ASSERT_EQ(describe_status(index_reader.look_up(name, inode_id)),
                describe_status(journal_reader.look_up(name, inode_id)));
    }
    ASSERT_EQ(describe_files(journal_reader, /*has_cookies=*/false), expected);
    ASSERT_EQ(describe_files(index_reader), describe_files(journal_reader));
    chain.volume = MemoryVolume::create_clone(chain.volume);
  }

  // Orphans are left out, because the chains can delete them at different times.
  InodeId select_inode_id(TestMount& mount, std::uint32_t type = 0) {
    const FileTree& tree = mount.file_system.get_tree();
    auto entry = tree.get_inodes().lower_bound(random_() % tree.get_next_inode_id());
    while (entry != tree.get_inodes().end() &&
           (entry->second->is_orphan() ||
            (type != 0 && (entry->second->attributes.mode & S_IFMT) != type))) {
      ++entry;
    }
    return entry == tree.get_inodes().end() ? kRootInodeId : entry->first;
  }

  EntryName select_entry() {
    const InodeId directory_id =
        random_() % 4 == 0 ? kRootInodeId : select_inode_id(get_reference(), S_IFDIR);
    const std::size_t name_count = directory_id == kRootInodeId ? 100 : 4;
    const std::size_t number = random_() % name_count;
    return {directory_id, std::to_string(number) + std::string(number == 3 ? 200 : 0, 'n')};
  }

  template <typename Method, typename... Arguments>
  void compare_call(Method method, const Arguments&... arguments) {
    const FileResult<FileStatus> result = chains_[0].writer->call(method, arguments...);
    const FileResult<FileStatus> expected = get_reference().call(method, arguments...);
    ASSERT_EQ(get_error(result), get_error(expected));
    ASSERT_EQ(describe_status(result), describe_status(expected));
  }

  void run_call() {
    const EntryName entry = select_entry();
    const InodeId file_id = select_inode_id(get_reference(), S_IFREG);
    const std::uint64_t offset = random_() % 30'000;
    const std::string text(1 + random_() % 6000, static_cast<char>('a' + random_() % 26));
    const std::uint64_t choice = random_() % 100;
    if (choice < 30) {
      const std::array<NewInode, 6> inodes = {
          {{S_IFREG}, {S_IFREG}, {S_IFDIR}, {S_IFDIR}, {S_IFLNK, 0, "target"}, {S_IFCHR, 7}}};
      compare_call(&FileSystem::create_inode, entry, inodes[choice % inodes.size()]);
    } else if (choice < 45) {
      compare_call(&FileSystem::remove_entry, entry, choice % 2 == 0);
    } else if (choice < 60) {
      compare_call(choice == 45 ? &FileSystem::rename_with_whiteout : &FileSystem::rename_entry,
                   entry, select_entry(), RenameMode(choice % 3));
    } else if (choice < 65) {
      compare_call(&FileSystem::link_inode, file_id, entry);
    } else if (choice < 75) {
      compare_call(&FileSystem::write_file, file_id, offset, to_bytes(text));
    } else if (choice < 78) {
      compare_call(&FileSystem::change_attributes, file_id, AttributeChange{.size = offset});
    } else if (choice < 81) {
      compare_call(&FileSystem::allocate_range, file_id, offset, text.size(),
                   AllocateMode(choice % 3));
    } else if (choice < 85) {  // Several of these take more than one chunk.
      const ExtendedAttributeChange change{"user." + std::to_string(random_() % 3),
                                           choice == 81 ? std::nullopt : std::optional(text)};
      compare_call(&FileSystem::change_extended_attribute, choice == 82 ? entry.parent_id : file_id,
                   change);
    } else if (choice < 90) {
      compare_call(&FileSystem::look_up_entry, entry);
    } else if (choice < 93) {
      ASSERT_EQ(chains_[0].writer->read(file_id), get_reference().read(file_id));
    } else if (choice < 95) {
      ASSERT_EQ(describe_listing(*chains_[0].writer, entry.parent_id, /*has_cookies=*/false),
                describe_listing(get_reference(), entry.parent_id, /*has_cookies=*/false));
    } else {
      now_ += 1s;
      for (CloneChain& chain : chains_) {
        chain.writer->advance_time(1s);
        for (std::uint64_t count = offset % 30; count > 0; --count) {
          chain.volume->run_step();
        }
      }
    }
  }

  std::mt19937_64 random_;
  std::array<CloneChain, 2> chains_;  // The first uses indexes.
  bool may_publish_ = false;
  Time now_{};
};

TEST(IndexModel, MatchesTheJournalsThroughChainsOfClones) {
  int partial_tree_count = 0;
  int complete_copy_count = 0;
  for (std::uint64_t seed = 1; seed <= 20 && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    IndexModelRun run(seed, /*size_bytes=*/seed % 3 == 0 ? 600 * kKiB : 64 * kMiB);
    run.run_versions(25);
    partial_tree_count += run.partial_tree_count;
    complete_copy_count += run.complete_copy_count;
  }
  EXPECT_GT(partial_tree_count, 150);
  EXPECT_GT(complete_copy_count, 10);
}

}  // namespace
}  // namespace ramvol
