#include "volume/apply.h"

#include <algorithm>

#include "base/coverage.h"
#include "raft/latest_renewal.h"
#include "volume/fencing/attachment.h"

namespace ramvol {
namespace {

constexpr std::size_t kPrefetchedExtentCount = 16;

// Completes the new page with the old page's other bytes, and returns its checksum. If either input
// is corrupt, returns a checksum that does not match, so that the page is never served but
// repaired.
std::uint32_t merge_page(ReplicaStore& store, PageGuard& page_guard, const Piece& piece,
                         PageId page_id, std::uint32_t piece_checksum) {
  const MutableBytes page =
      store.pages.get_segment().get_unpublished(store.pages.get_page(page_id));
  const MutableBytes head = page.first(piece.offset);
  const MutableBytes tail = page.subspan(piece.offset + piece.length);
  bool is_intact = compute_crc32c(page.subspan(piece.offset, piece.length)) == piece_checksum;
  const IndexEntry* old_entry = store.index.find_entry(piece.key);
  if (const auto old_page =
          old_entry != nullptr ? page_guard.load_page(*old_entry) : std::nullopt) {
    std::memcpy(head.data(), old_page->data(), head.size());
    std::memcpy(tail.data(), old_page->last(tail.size()).data(), tail.size());
  } else {
    is_intact &= old_entry == nullptr;
    std::memset(head.data(), 0, head.size());
    std::memset(tail.data(), 0, tail.size());
  }
  if (!is_intact) {
    mark_rare_branch("volume.merge_corrupt_page");
    page_guard.report_corrupt_page(piece.key);
    return ~compute_crc32c(page);
  }
  return compute_crc32c(page);
}

// prefetch_entries() covers an extent of one page.
void prefetch_displaced_pages(ReplicaStore& store, const Extent& extent) {
  if (std::size_t page_count = count_pieces(extent); page_count > 1) {
    store.index.scan_entries({extent.stream_id, extent.offset / kPageSize},
                             [&](const IndexEntry& entry) {
                               store.pages.prefetch_descriptor(entry.page_id);
                               return --page_count > 0;
                             });
  }
}

// Repeating an unfinished operation is harmless: its pieces have distinct keys, and those that the
// index already refers to are skipped. Returns whether the batch is complete.
bool apply_batch(ReplicaStore& store, PageGuard& page_guard, LogIndex index, const LogEntry& entry,
                 std::int64_t& page_budget) {
  const BatchView batch = entry.get_batch();
  const std::uint64_t resumed_cursor = store.apply_state->operation_cursor;
  store.pages.prefetch_descriptors(entry.page_ids);
  std::size_t piece_index = 0;
  for (std::uint64_t cursor = 1; cursor <= batch.get_operation_count(); ++cursor) {
    const BatchOperation operation = batch.get_operation(cursor - 1);
    const Extent& extent = operation.extent;
    const auto commit_progress = [&] {
      mark_rare_branch("volume.commit_partial_batch");
      store.apply_state.update([&](ApplyState& state) { state.operation_cursor = cursor; });
      store.commit();
    };
    if (cursor < resumed_cursor) {
      piece_index += operation.is_discard ? 0 : count_pieces(extent);
      continue;
    }
    if (operation.is_discard) {
      const PageKey first_key{extent.stream_id, extent.offset / kPageSize};
      if (!erase_pages(store, first_key, first_key.advance(extent.length / kPageSize),
                       commit_progress, page_budget)) {
        mark_rare_branch("volume.suspend_discard");
        commit_progress();
        return false;
      }
      continue;
    }
    prefetch_displaced_pages(store, extent);
    visit_pieces(extent, [&](const Piece& piece) {
      const PageId page_id = entry.page_ids[piece_index];
      std::uint32_t checksum = batch.get_checksum(piece_index++);
      if (cursor == resumed_cursor) {
        mark_rare_branch("volume.resume_apply");
        const IndexEntry* stored_entry = store.index.find_entry(piece.key);
        if (stored_entry != nullptr && stored_entry->page_id == page_id) {
          return;
        }
      }
      if (piece.length < kPageSize) {
        checksum = merge_page(store, page_guard, piece, page_id, checksum);
      }
      store.pages.add_reference(page_id);
      store.index.put_page(piece.key, page_id, index, checksum);
      if (store.pages.get_segment().is_transaction_large()) {
        commit_progress();
      }
    });
  }
  return true;
}

// Joins the open transaction. State that the new rules derive from the old state starts here.
void apply_feature_level(ReplicaStore& store, LogIndex index, const EntryHeader& header) {
  store.apply_state.update([&](ApplyState& state) {
    state.volume.feature_level = static_cast<std::uint16_t>(header.argument);
    start_renewal_rounds(state.volume, header.stamp);
  });
  store.extended_state.update(
      [&](ExtendedVolumeState& state) { state.feature_level_index = index; });
}

}  // namespace

bool erase_pages(ReplicaStore& store, PageKey first_key, PageKey end_key,
                 absl::FunctionRef<void()> commit, std::int64_t& page_budget) {
  for (PageKey key = first_key; key < end_key;) {
    if (page_budget <= 0) {
      return false;
    }
    const std::uint64_t page_count = store.index.get_page_count();
    key = store.index.erase_prefix(key, end_key);
    page_budget -= static_cast<std::int64_t>(page_count - store.index.get_page_count());
    if (store.pages.get_segment().is_transaction_large()) {
      commit();
    }
  }
  return true;
}

// An extent splits at most the leaves at its two ends and one more for each half leaf that it
// fills.
bool can_apply_entry(const ReplicaStore& store, const LogEntry& entry) {
  if (entry.header.kind == EntryKind::kReaderSession) {
    return store.pages.get_available_count() > 0;
  }
  return entry.page_ids.empty() ||
         store.pages.get_available_count() >=
             entry.header.operation_count * 2U + entry.page_ids.size() / 16 + PageIndex::kMaxHeight;
}

LogIndex prefetch_entries(const ReplicaStore& store, LogIndex last_index) {
  LogIndex index = store.get_applied_index() + 1;
  if (index == last_index && store.log.get_entry(index).header.operation_count <= 1) {
    return index;
  }
  absl::InlinedVector<const IndexEntry*, 4 * kPrefetchedExtentCount> index_entries;
  for (; index <= last_index && index_entries.size() < kPrefetchedExtentCount; ++index) {
    const LogEntry& entry = store.log.get_entry(index);
    const BatchView batch = entry.get_batch();
    for (std::size_t operation = 0; operation < batch.get_operation_count(); ++operation) {
      const Extent extent = batch.get_operation(operation).extent;
      index_entries.push_back(
          store.index.prefetch_entry({extent.stream_id, extent.offset / kPageSize}));
    }
    if (!entry.page_ids.empty()) {
      store.pages.prefetch_descriptor(entry.page_ids.front());
    }
  }
  for (const IndexEntry* index_entry : index_entries) {
    if (index_entry != nullptr) {
      store.pages.prefetch_descriptor(index_entry->page_id);
    }
  }
  return index - 1;
}

std::optional<Verdict> apply_next_entry(ReplicaStore& store, PageGuard& page_guard,
                                        std::int64_t& page_budget) {
  const LogIndex index = store.get_applied_index() + 1;
  const LogEntry& entry = store.log.get_entry(index);
  EntryHeader header = entry.header;
  // A leader whose clock has stepped back can have stamped it too early.
  header.stamp = std::max(header.stamp, store.get_volume_state().applied_stamp);
  WriteDecision decision{Verdict::kOk, false};
  if (header.kind == EntryKind::kWrite) {
    decision = decide_write(store.get_volume_state(), header);
    if (decision.is_new && decision.verdict == Verdict::kOk &&
        !apply_batch(store, page_guard, index, entry, page_budget)) {
      return std::nullopt;
    }
  } else if (header.kind == EntryKind::kConfiguration) {
    store.configuration.store(load_record<Configuration>(entry.body));
  } else if (header.kind == EntryKind::kFeatureLevel) {
    apply_feature_level(store, index, header);
  } else if (header.kind == EntryKind::kReaderSession) {
    store.sessions.apply_record(load_record<SessionRecord>(entry.body));
  } else if ((header.flags & EntryHeader::kHasReaderDigest) != 0) {
    store.store_reader_digest(decode_reader_digest(header));
  }
  store.apply_state.update([&](ApplyState& state) {
    VolumeState& volume = state.volume;
    const Duration previous_age = volume.attachment_age;

    if (header.kind != EntryKind::kWrite) {
      decision.verdict = apply_attachment_entry(volume, index, header, entry.body,
                                                store.identity->parameters.is_private());
    } else if (decision.is_new) {
      record_write(volume, index, header, decision.verdict);
    }
    if (volume.renewal_index == index && header.kind == EntryKind::kGrant) {
      state.renewal_time = entry.local_time;
    } else if (volume.renewal_index == index) {
      const GroupTime estimate = volume.expiry_time - kAttachmentDuration;
      state.renewal_time = bound_renewal_time(
          state.renewal_time, volume.attachment_age - previous_age,
          Time(estimate.time_since_epoch() - store.hard_state->time_offset), entry.local_time);
    }
    volume.applied_index = index;
    volume.applied_term = header.term;
    volume.applied_stamp = header.stamp;
    state.operation_cursor = 0;
  });
  store.commit();
  return decision.verdict;
}

}  // namespace ramvol
