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
  absl::btree_map<std::uint64_t, std::vector<std::byte>> windows;  // After a gap, by offset.
  std::vector<std::byte> frames;                                   // From applied_bytes on.
  std::uint64_t applied_bytes = 0;
  std::uint64_t scanned_bytes = 0;  // The end of the last complete frame.
  std::uint64_t requested_bytes = 0;
  bool has_ended = false;
};

// Its pending reads own it.
class TreeLoader : public std::enable_shared_from_this<TreeLoader> {
 public:
  TreeLoader(VolumeChannel& channel, std::uint64_t version, Callback<InheritedTree> callback)
      : channel_(channel),
        version_(version),
        callback_(std::move(callback)),
        journals_(channel.get_layers().size()) {}

  // A layer without a checkpoint is in epoch 0, so its journal can start in the same read.
  void read_superblocks() {
    for (LayerDepth depth = 1; depth <= journals_.size(); ++depth) {
      channel_.read_layer(depth,
                          {{kSuperblockStreamId, 0, sizeof(Superblock)},
                           {get_journal_stream_id(/*epoch=*/0), 0, kMinReadAheadBytes}},
                          ReadPriority::kForeground,
                          [self = shared_from_this(), depth](const Result<Bytes>& data) {
                            self->handle_superblock(depth, data);
                            self->continue_loading();
                          });
    }
    continue_loading();
  }

 private:
  LayerJournal& get_journal(LayerDepth depth) { return journals_[depth - 1]; }

  void handle_superblock(LayerDepth depth, const Result<Bytes>& data) {
    LayerJournal& journal = get_journal(depth);
    if (!data) {
      fail_loading(data.error());
    }
    journal.superblock = data.and_then(
        [](Bytes bytes) { return decode_superblock(bytes.first(sizeof(Superblock))); });
    if (*journal.superblock && (*journal.superblock)->epoch == 0) {
      journal.add_window(0, data->subspan(sizeof(Superblock)));
      journal.requested_bytes = kMinReadAheadBytes;
    }
  }

  void continue_loading() {
    if (!callback_) {
      return;
    }
    const Result<bool> is_complete = find_checkpoint().and_then([&](bool is_found) {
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

  // Returns whether depth_ has reached the layer with the checkpoint.
  Result<bool> find_checkpoint() {
    while (!has_checkpoint_) {
      if (depth_ == journals_.size()) {
        return make_error(ErrorCode::kSystem, "none of its layer_count={} layers has a checkpoint",
                          journals_.size());
      }
      const std::optional<Result<Superblock>>& superblock = get_journal(depth_ + 1).superblock;
      if (!superblock) {
        return false;
      }
      RAMVOL_RETURN_IF_ERROR(*superblock);
      has_checkpoint_ = !(*superblock)->inherits_checkpoint();
      ++depth_;
    }
    return true;
  }

  void read_windows() {
    for (LayerDepth depth = depth_; depth > 0; --depth) {
      LayerJournal& journal = get_journal(depth);
      const std::uint64_t end = journal.get_read_ahead_end();
      while (callback_ && !journal.has_ended && journal.requested_bytes < end) {
        mark_rare_branch("fs.reads_journal_of_layer");
        const Extent window{get_journal_stream_id((*journal.superblock)->epoch),
                            journal.requested_bytes,
                            std::min(kLayerWindowBytes, end - journal.requested_bytes)};
        journal.requested_bytes += window.length;
        channel_.read_layer(depth, {window}, ReadPriority::kForeground,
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
    for (; depth_ > 0; --depth_) {
      LayerJournal& journal = get_journal(depth_);
      Bytes frames = journal.frames;
      const Status status = result_.tree.apply_frames(frames, {version_, depth_});
      journal.applied_bytes += journal.frames.size() - frames.size();
      journal.frames = std::vector(frames.begin(), frames.end());
      if (status == Status::kTruncated) {
        return false;
      }
      const std::uint64_t min_bytes = (*journal.superblock)->get_min_journal_bytes();
      if (status == Status::kCorrupt || journal.applied_bytes < min_bytes) {
        return make_error(ErrorCode::kSystem,
                          "the journal of the layer at depth={} is corrupt at offset={}", depth_,
                          journal.applied_bytes);
      }
      result_.change_bytes += journal.applied_bytes - min_bytes;
      result_.tree.delete_orphans();
    }
    return true;
  }

  VolumeChannel& channel_;
  std::uint64_t version_;
  Callback<InheritedTree> callback_;  // Null once it has run.
  std::vector<LayerJournal> journals_;
  InheritedTree result_;
  LayerDepth depth_ = 0;  // The journals up to it are needed, and not applied yet.
  bool has_checkpoint_ = false;
};

}  // namespace

void load_inherited_tree(VolumeChannel& channel, std::uint64_t version,
                         Callback<InheritedTree> callback) {
  std::make_shared<TreeLoader>(channel, version, std::move(callback))->read_superblocks();
}

}  // namespace ramvol
