#include "fs/layers/inherited_tree_loader.h"

#include <absl/container/btree_map.h>

#include <algorithm>
#include <memory>
#include <utility>
#include <vector>

#include "base/coverage.h"
#include "base/error.h"

namespace ramvol {
namespace {

// The length of a journal after its checkpoint is not stored. What is read beyond its end are
// zeros, so the read-ahead starts small and grows with the frames that were found.
constexpr std::uint64_t kMinReadAheadBytes = 16 * kKiB;
constexpr std::uint64_t kReadAheadFactor = 4;
constexpr std::uint64_t kMaxReadAheadBytes = 8 * kMiB;
constexpr std::uint64_t kLayerWindowBytes = 256 * kKiB;

// The journal of one layer, as its windows arrive in any order.
struct LayerJournal {
  void add_window(std::uint64_t offset, Bytes data) {
    windows[offset].assign(data.begin(), data.end());
    while (const auto window = windows.extract(applied_bytes + frames.size())) {
      frames.insert(frames.end(), window.mapped().begin(), window.mapped().end());
    }
    Bytes remainder = Bytes(frames).subspan(scanned_bytes - applied_bytes);
    DecodedFrame::Status status = DecodedFrame::Status::kComplete;
    while (status == DecodedFrame::Status::kComplete) {
      status = consume_frame(remainder).status;
    }
    scanned_bytes = applied_bytes + frames.size() - remainder.size();
    has_ended = status != DecodedFrame::Status::kTruncated;
  }

  // Returns the offset up to which it should have been requested.
  [[nodiscard]] std::uint64_t get_read_ahead_end() const {
    const std::uint64_t received_bytes = applied_bytes + frames.size();
    const std::uint64_t min_bytes = (*superblock)->get_min_journal_bytes();
    const std::uint64_t change_bytes = received_bytes - std::min(received_bytes, min_bytes);
    return std::min(min_bytes + std::max(kMinReadAheadBytes, kReadAheadFactor * change_bytes),
                    received_bytes + kMaxReadAheadBytes);
  }

  std::optional<Result<Superblock>> superblock;
  std::optional<IndexHeader> index_header;                         // Until it has been checked.
  absl::btree_map<std::uint64_t, std::vector<std::byte>> windows;  // After a gap, by offset.
  std::vector<std::byte> frames;                                   // From applied_bytes on.
  std::uint64_t applied_bytes = 0;
  std::uint64_t scanned_bytes = 0;  // The end of the last complete frame.
  std::uint64_t requested_bytes = 0;
  bool has_ended = false;
};

void read_sealed_volume(VolumeChannel& channel, std::uint64_t log_index, LayerDepth depth,
                        std::vector<Extent> extents, Callback<Bytes> callback) {
  if (depth != kOwnDepth) {
    channel.read_layer(depth, std::move(extents), ReadPriority::kForeground, std::move(callback));
    return;
  }
  channel.read_extents(
      {.extents = std::move(extents)},
      [callback = std::move(callback)](const Result<ReadResult>& result) {
        callback(result.map([](const ReadResult& read) { return read.data; }));
      },
      /*min_log_index=*/log_index);
}

// Its pending reads share its ownership.
class TreeLoader : public std::enable_shared_from_this<TreeLoader> {
 public:
  TreeLoader(VolumeChannel& channel, const TreeSources& sources, Callback<InheritedTree> callback)
      : read_extents_(std::bind_front(read_sealed_volume, std::ref(channel), sources.log_index)),
        sources_(sources),
        callback_(std::move(callback)),
        journals_(sources.last_depth + 1 - sources.first_depth) {}

  // A layer without a checkpoint is in epoch 0, so its journal can start in the same read. Its
  // epoch also decides which stream has the index.
  void read_superblocks() {
    for (LayerDepth depth = sources_.first_depth; depth <= sources_.last_depth; ++depth) {
      read_extents_(depth,
                    {{kSuperblockStreamId, 0, sizeof(Superblock)},
                     {get_journal_stream_id(/*epoch=*/0), 0, kMinReadAheadBytes},
                     {get_journal_stream_id(/*epoch=*/1), 0, sizeof(IndexHeader)}},
                    [self = shared_from_this(), depth](const Result<Bytes>& data) {
                      self->handle_superblock(depth, data);
                      self->continue_loading();
                    });
    }
    continue_loading();
  }

 private:
  LayerJournal& get_journal(LayerDepth depth) { return journals_[depth - sources_.first_depth]; }
  [[nodiscard]] LayerDepth get_depth(std::size_t index) const {
    return sources_.first_depth + index;
  }

  void handle_superblock(LayerDepth depth, const Result<Bytes>& data) {
    LayerJournal& journal = get_journal(depth);
    if (!data) {
      fail_loading(data.error());
    }
    journal.superblock = data.and_then(
        [](Bytes bytes) { return decode_superblock(bytes.first(sizeof(Superblock))); });
    if (!*journal.superblock) {
      return;
    }
    const std::uint64_t epoch = (*journal.superblock)->epoch;
    const Bytes window = data->subspan(sizeof(Superblock), kMinReadAheadBytes);
    if (epoch == 0) {
      journal.add_window(0, window);
      journal.requested_bytes = kMinReadAheadBytes;
    }
    if (sources_.reads_index) {
      journal.index_header = decode_index_header(
          epoch % 2 == 0 ? data->last(sizeof(IndexHeader)) : window.first(sizeof(IndexHeader)),
          epoch);
    }
  }

  // An index is outdated if a writer has added to the journal without discarding it.
  void check_index(LayerDepth depth) {
    const IndexHeader header = *get_journal(depth).index_header;
    is_waiting_ = true;
    read_extents_(
        depth, {{get_journal_stream_id(header.epoch), header.journal_bytes, sizeof(FrameHeader)}},
        [self = shared_from_this(), depth, header](const Result<Bytes>& data) {
          self->get_journal(depth).index_header.reset();
          if (data && load_record<std::uint64_t>(*data) == 0) {
            mark_rare_branch("fs.opens_index");
            self->result_.tree =
                FileTree(header, {self->sources_.log_index, depth}, self->read_extents_);
            self->has_start_ = true;
          }
          self->resume_loading(data.map([](Bytes) {}));
        });
  }

  void resume_loading(const Result<void>& result) {
    is_waiting_ = false;
    result ? continue_loading() : fail_loading(result.error());
  }

  // Returns whether the tree has loaded what `frames` change, and its root. The tree owns the
  // callback, so that must not own this object.
  bool prepare_tree(Bytes frames) {
    const FileTree& tree = result_.tree;
    if (tree.try_access([&] {
          if (tree.find_inode(kRootInodeId) == nullptr) {
            tree.get_index_base()->reader->report_corruption("no record", kRootInodeId);
          }
          tree.prepare_frames(frames);
        })) {
      return true;
    }
    is_waiting_ = true;
    tree.await_index([owner = weak_from_this()](const Result<void>& result) {
      if (const std::shared_ptr<TreeLoader> self = owner.lock()) {
        self->resume_loading(result);
      }
    });
    return false;
  }

  void continue_loading() {
    if (!callback_ || is_waiting_) {
      return;
    }
    const Result<bool> is_complete = find_start().and_then([&](bool is_found) {
      read_windows();
      return is_found && callback_ ? apply_journals() : false;
    });
    if (!is_complete) {
      fail_loading(is_complete.error());
    } else if (*is_complete && std::ranges::all_of(journals_, [](const LayerJournal& journal) {
                 return journal.superblock.has_value();
               })) {
      std::exchange(callback_, nullptr)(std::move(result_));
    }
  }

  void fail_loading(const Error& error) {
    if (callback_) {
      std::exchange(callback_, nullptr)(tl::unexpected(error));
    }
  }

  // Returns whether the search has reached a volume with an index or a checkpoint.
  Result<bool> find_start() {
    while (!has_start_) {
      if (needed_count_ == journals_.size()) {
        return make_error(ErrorCode::kSystem, "none of its layer_count={} layers has a checkpoint",
                          sources_.last_depth);
      }
      const LayerJournal& journal = journals_[needed_count_];
      if (!journal.superblock) {
        return false;
      }
      RAMVOL_RETURN_IF_ERROR(*journal.superblock);
      if (journal.index_header) {
        check_index(get_depth(needed_count_));
        return false;
      }
      has_start_ = !(*journal.superblock)->inherits_checkpoint();
      ++needed_count_;
    }
    return true;
  }

  void read_windows() {
    for (std::size_t count = needed_count_; count > 0; --count) {
      const LayerDepth depth = get_depth(count - 1);
      LayerJournal& journal = get_journal(depth);
      const std::uint64_t end = journal.get_read_ahead_end();
      while (callback_ && !journal.has_ended && journal.requested_bytes < end) {
        mark_rare_branch("fs.reads_journal_of_layer");
        const Extent window{get_journal_stream_id((*journal.superblock)->epoch),
                            journal.requested_bytes,
                            std::min(kLayerWindowBytes, end - journal.requested_bytes)};
        journal.requested_bytes += window.length;
        read_extents_(depth, {window},
                      [self = shared_from_this(), depth, window](const Result<Bytes>& data) {
                        self->handle_window(depth, window.offset, data);
                      });
      }
    }
  }

  void handle_window(LayerDepth depth, std::uint64_t offset, const Result<Bytes>& data) {
    if (get_journal(depth).has_ended) {
      return;
    }
    if (data) {
      get_journal(depth).add_window(offset, *data);
      continue_loading();
    } else {
      fail_loading(data.error());
    }
  }

  // Returns whether all journals have been applied.
  Result<bool> apply_journals() {
    using Status = DecodedFrame::Status;
    for (; needed_count_ > 0; --needed_count_) {
      const LayerDepth depth = get_depth(needed_count_ - 1);
      LayerJournal& journal = get_journal(depth);
      Bytes frames = journal.frames;
      if (!prepare_tree(frames)) {
        return false;
      }
      const Status status = result_.tree.apply_frames(frames, {sources_.log_index, depth});
      journal.applied_bytes += journal.frames.size() - frames.size();
      journal.frames = std::vector(frames.begin(), frames.end());
      if (status == Status::kTruncated) {
        return false;
      }
      const std::uint64_t min_bytes = (*journal.superblock)->get_min_journal_bytes();
      if (status == Status::kCorrupt || journal.applied_bytes < min_bytes) {
        return make_error(ErrorCode::kSystem,
                          "the journal of the layer at depth={} is corrupt at offset={}", depth,
                          journal.applied_bytes);
      }
      result_.change_bytes += journal.applied_bytes - min_bytes;
      result_.tree.delete_orphans();
    }
    return prepare_tree({});
  }

  IndexReader::ReadFunction read_extents_;
  TreeSources sources_;
  Callback<InheritedTree> callback_;  // Null once it has run.
  std::vector<LayerJournal> journals_;
  InheritedTree result_;
  std::size_t needed_count_ = 0;  // So many of journals_ are needed, and not applied yet.
  bool has_start_ = false;
  bool is_waiting_ = false;  // For an index.
};

}  // namespace

std::shared_ptr<void> load_inherited_tree(VolumeChannel& channel, const TreeSources& sources,
                                          Callback<InheritedTree> callback) {
  auto loader = std::make_shared<TreeLoader>(channel, sources, std::move(callback));
  loader->read_superblocks();
  return loader;
}

}  // namespace ramvol
