// Random operations, many in flight at once, against a reference model. The model has a fixed set
// of directories; tests/system compares the rest of POSIX with tmpfs. A run can continue in a clone
// of its volume at any time, also after a crash.
#include <set>

#include "unit/fs/test_mount.h"

namespace ramvol {
namespace {

constexpr std::size_t kMaxModelFileBytes = 40'000;

struct ModelState {
  [[nodiscard]] TreeContents get_contents() const {
    TreeContents contents;
    for (const auto& [name, inode_id] : names) {
      contents["/" + name] = *files.at(inode_id);
    }
    return contents;
  }

  std::map<std::string, InodeId> names;
  std::map<InodeId, std::shared_ptr<const std::string>> files;  // Named files only.
  InodeId next_inode_id = kFirstInodeId;
};

class ModelRun {
 public:
  // Only the file system knows when a small volume is full, so there each change completes before
  // the next one starts.
  ModelRun(std::uint64_t seed, bool is_small, bool has_clones = false)
      : random_(seed),
        is_small_(is_small),
        has_clones_(has_clones),
        volume_(std::make_shared<MemoryVolume>(is_small ? 128 * kKiB : 64 * kMiB, seed)) {
    start_writer();
  }

  void run_steps(int step_count) {
    for (int step = 0; step < step_count && !testing::Test::HasFailure(); ++step) {
      const std::uint64_t choice = random_() % 200;
      if (choice < 50) {
        start_change();
      } else if (choice < 70) {
        start_observation(choice % 2 == 0 ? *writer_ : *reader_);
      } else if (choice < 74) {
        writer_->advance_time(0s);
      } else if (choice < 76 && has_clones_) {
        continue_in_clone();
      } else if (choice < 197) {
        volume_->run_step();
      } else if (choice < 199) {
        writer_->advance_time(10s);
      } else {
        start_writer();
      }
    }
    volume_->run_until_idle();
    EXPECT_EQ(reader_->read_tree(), history_.back().get_contents());
  }

  int no_space_count = 0;
  int complete_copy_count = 0;
  std::size_t max_layer_count = 0;

 private:
  void continue_in_clone() {
    bool is_complete_copy = false;
    if (may_publish_ && random_() % 4 != 0) {
      const Result<CloneSummary> summary = writer_->finish_clone();
      ASSERT_TRUE(summary && !summary->copy_error);
      ASSERT_EQ(visible_index_, history_.size() - 1);
      is_complete_copy = summary->is_complete_copy;
    }
    writer_.reset();
    volume_->run_until_idle();
    if (volume_->layers.size() == kMaxLayerCount) {
      start_writer();
      return;
    }
    if (is_complete_copy) {
      ++complete_copy_count;
      volume_->layers.clear();
    }
    volume_->is_sealed = true;
    const TreeContents parent_contents =
        TestMount(*volume_, false, {.reads_index = true}).read_tree();
    reader_.reset();
    volume_ = MemoryVolume::create_clone(volume_);
    max_layer_count = std::max(max_layer_count, volume_->layers.size());
    reader_ = std::make_unique<TestMount>(*volume_, false);
    ASSERT_EQ(reader_->read_tree(), parent_contents);
    start_writer();
  }

  // Replaces the writer as after a crash. The volume must hold a prefix of the changes that
  // includes all that were acknowledged or observed.
  void start_writer() {
    writer_.reset();
    may_publish_ = has_clones_ && random_() % 4 != 0;
    writer_ = std::make_unique<TestMount>(
        *volume_, true,
        FileSystemOptions{.reads_index = true,
                          .cache_bytes = 30'000,
                          .max_old_orphan_count = 2,
                          .checkpoint_interval_bytes = 4000,
                          .checkpoint_slice_bytes = 200,
                          .may_publish = may_publish_,
                          .flattening_bounds = {.layer_count = 3, .start_delay = 0s},
                          .min_indexed_metadata_bytes = 0,
                          .index_node_bytes = 64});
    volume_->run_until_idle();
    const TreeContents contents = writer_->read_tree();
    while (history_.size() > visible_index_ + 1 && !is_state_on_volume(history_.back(), contents)) {
      history_.pop_back();
    }
    ASSERT_TRUE(is_state_on_volume(history_.back(), contents));
    visible_index_ = history_.size() - 1;

    // An orphan, which the comparison does not see, may have taken an id.
    const FileResult<FileStatus> probe = writer_->create("probe");
    if (probe) {
      ASSERT_GE(probe->inode_id, history_[0].next_inode_id);
      history_[0].next_inode_id = history_.back().next_inode_id = probe->inode_id + 1;
      ASSERT_TRUE(writer_->unlink("probe"));
    }
  }

  bool is_state_on_volume(const ModelState& state, const TreeContents& contents) {
    return state.get_contents() == contents && std::ranges::all_of(state.names, [&](auto& entry) {
             return writer_->look_up(entry.first)->inode_id == entry.second;
           });
  }

  std::string generate_name() { return std::string(1, static_cast<char>('a' + random_() % 8)); }

  void start_change() {
    ModelState state = history_.back();
    const auto outcome = std::make_shared<int>(0);
    const auto callback = [this, outcome, index = history_.size()](const auto& status) {
      *outcome = get_error(status);
      EXPECT_TRUE(status || (is_small_ && status.error() == ENOSPC)) << status.error();
      visible_index_ = status ? std::max(visible_index_, index) : visible_index_;
    };
    const std::string name = generate_name();
    if (!state.names.contains(name)) {
      state.files[state.next_inode_id] = std::make_shared<std::string>();
      state.names[name] = state.next_inode_id++;
      writer_->file_system.create_inode({}, {kRootInodeId, name}, {S_IFREG}, callback);
    } else if (random_() % 4 == 0) {
      start_name_change(state, name, callback);
    } else {
      start_data_change(state, state.names[name], callback);
    }
    std::erase_if(state.files, [&](const auto& file) {
      return std::ranges::none_of(state.names,
                                  [&](auto& entry) { return entry.second == file.first; });
    });
    history_.push_back(std::move(state));
    if (is_small_) {
      volume_->run_until_idle();
      if (*outcome == ENOSPC) {
        ++no_space_count;
        history_.pop_back();
        visible_index_ = std::min(visible_index_, history_.size() - 1);
      }
    }
  }

  void start_name_change(ModelState& state, const std::string& name,
                         const FileSystem::ChangeCallback& callback) {
    FileSystem& file_system = writer_->file_system;
    const std::string other_name = generate_name();
    const EntryName entry{kRootInodeId, name};
    const EntryName other_entry{kRootInodeId, other_name};
    const InodeId inode_id = state.names[name];
    const bool has_other = state.names.contains(other_name);
    if (random_() % 3 == 0 || (has_other && state.names[other_name] == inode_id)) {
      state.names.erase(name);
      file_system.remove_entry({}, entry, false, callback);
    } else if (random_() % 2 == 0) {
      state.names.erase(name);
      state.names[other_name] = inode_id;
      file_system.rename_entry({}, entry, other_entry, RenameMode::kReplace, callback);
    } else if (has_other) {
      std::swap(state.names[name], state.names[other_name]);
      file_system.rename_entry({}, entry, other_entry, RenameMode::kExchange, callback);
    } else {
      state.names[other_name] = inode_id;
      file_system.link_inode({}, inode_id, other_entry, callback);
    }
  }

  void start_data_change(ModelState& state, InodeId inode_id,
                         const FileSystem::ChangeCallback& callback) {
    FileSystem& file_system = writer_->file_system;
    std::string contents = *state.files[inode_id];
    const std::uint64_t choice = random_() % 6;
    const std::size_t offset = choice == 5 ? std::min(contents.size(), kMaxModelFileBytes)
                                           : random_() % kMaxModelFileBytes;
    const std::size_t length = 1 + random_() % (random_() % 2 == 0 ? 100 : 12'000);
    if (has_clones_ && random_() % 10 == 0) {
      file_system.allocate_range({}, inode_id, offset, length, AllocateMode::kKeepSize, callback);
    } else if (choice == 0) {
      contents.resize(offset);
      file_system.change_attributes({}, inode_id, {.size = offset}, callback);
    } else if (choice == 1) {
      for (std::size_t index = offset; index < std::min(contents.size(), offset + length);
           ++index) {
        contents[index] = '\0';
      }
      file_system.allocate_range({}, inode_id, offset, length, AllocateMode::kPunchHole, callback);
    } else {
      const std::string data(length, static_cast<char>(1 + random_() % 255));
      contents.resize(std::max(contents.size(), offset + length));
      contents.replace(offset, length, data);
      file_system.write_file({}, inode_id, offset, to_bytes(data), callback);
    }
    state.files[inode_id] = std::make_shared<std::string>(std::move(contents));
  }

  // An observation must match a state that is no older than what was visible when it started.
  void check_observation(std::size_t index, const std::function<bool(const ModelState&)>& matches) {
    while (index < history_.size() && !matches(history_[index])) {
      ++index;
    }
    ASSERT_LT(index, history_.size()) << "no state of the model matches the observation";
    visible_index_ = std::max(visible_index_, index);
  }

  void start_observation(TestMount& mount) {
    const std::size_t first_index = visible_index_;
    const std::string name = generate_name();
    const auto& names = history_[first_index].names;
    if (!names.contains(name) || random_() % 4 == 0) {
      mount.file_system.look_up_entry({}, {kRootInodeId, name}, [=, this](const auto& status) {
        check_observation(first_index, [&](const ModelState& state) {
          const auto entry = state.names.find(name);
          return entry == state.names.end()
                     ? get_error(status) == ENOENT
                     : status && status->inode_id == entry->second &&
                           status->size == state.files.at(entry->second)->size();
        });
      });
      return;
    }
    const InodeId inode_id = names.at(name);
    mount.file_system.read_file(
        {}, inode_id, 0, kMaxTransferBytes, [=, this](FileResult<Bytes> data) {
          check_observation(first_index, [&](const ModelState& state) {
            const auto file = state.files.find(inode_id);
            return file == state.files.end() ? get_error(data) == ESTALE
                                             : data && to_string_view(*data) == *file->second;
          });
        });
  }

  std::mt19937_64 random_;
  bool is_small_;
  bool has_clones_;
  bool may_publish_ = false;
  std::shared_ptr<MemoryVolume> volume_;
  std::unique_ptr<TestMount> reader_ = std::make_unique<TestMount>(*volume_, false);
  std::unique_ptr<TestMount> writer_;
  std::vector<ModelState> history_{1};  // The state after each change that was started.
  std::size_t visible_index_ = 0;       // The latest state that was acknowledged or observed.
};

TEST(Model, MatchesWithPipelinedCallersAndCrashes) {
  for (std::uint64_t seed = 1; seed <= 300 && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    ModelRun(seed, /*is_small=*/false).run_steps(4000);
  }
}

TEST(Model, MatchesOnFullVolume) {
  int no_space_count = 0;
  for (std::uint64_t seed = 1; seed <= 50 && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    ModelRun run(seed, /*is_small=*/true);
    run.run_steps(4000);
    no_space_count += run.no_space_count;
  }
  EXPECT_GT(no_space_count, 1000);
}

TEST(Model, MatchesThroughChainsOfClones) {
  int complete_copy_count = 0;
  std::size_t max_layer_count = 0;
  for (std::uint64_t seed = 1; seed <= 60 && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    ModelRun run(seed, /*is_small=*/seed % 4 == 0, /*has_clones=*/true);
    run.run_steps(4000);
    complete_copy_count += run.complete_copy_count;
    max_layer_count = std::max(max_layer_count, run.max_layer_count);
  }
  EXPECT_GT(complete_copy_count, 100);
  EXPECT_GT(max_layer_count, 7);
}

}  // namespace
}  // namespace ramvol
