// The Raft log of one replica.
//
// Entries are checksummed records in a linked list of pages, and are cached on the heap. Each piece
// of a payload is stored at its final offset in a page of its own, which the page index adopts when
// the entry is applied. The log holds one reference to each of those pages.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <deque>
#include <vector>

#include "segment/checked_value.h"
#include "segment/page_copy.h"
#include "wire/batch.h"
#include "wire/entry.h"

namespace ramvol {

struct LogPosition {
  PageId page_id{};
  std::uint32_t offset = 0;  // Always inside the page.
};

struct LogBounds {
  LogPosition head;
  LogPosition tail;
  LogIndex base_index = 0;  // The entry before the first stored one.
  RaftTerm base_term{};
  LogIndex last_index = 0;
};

struct LogEntry {
  EntryHeader header;
  Time local_time;  // When the leader appended it, on this node's unadjusted clock.
  BodyBuffer body;
  PageIdList page_ids;  // One for each piece.
  LogPosition position;
  std::uint64_t cumulative_pages =
      0;  // Of this entry and all before it. See LogStore::count_pages().

  [[nodiscard]] BatchView get_batch() const { return {body, header.operation_count}; }
};

// Each mutator commits, except reset().
class LogStore {
 public:
  // An append leaves this many pages free: more than applying any one entry adds to the index.
  static constexpr std::size_t kIndexMarginPages = 640;

  // Allocates an empty log.
  static LogBounds create_bounds(ReplicaPages& pages, LogIndex base_index, RaftTerm base_term);

  // Loads the entries. Keeps the log's page count added to `node_log_pages` for as long as it
  // exists.
  LogStore(ReplicaPages& pages, const CheckedCell<LogBounds>& bounds,
           std::uint64_t& node_log_pages);
  ~LogStore() { node_log_pages_ -= count_pages(get_base_index(), get_last_index()); }
  LogStore(const LogStore&) = delete;
  LogStore& operator=(const LogStore&) = delete;

  [[nodiscard]] LogIndex get_base_index() const { return bounds_->base_index; }
  [[nodiscard]] LogIndex get_last_index() const { return bounds_->last_index; }

  // `index` must be in (base, last].
  [[nodiscard]] const LogEntry& get_entry(LogIndex index) const {
    RAMVOL_CHECK(index > get_base_index() && index <= get_last_index(), "index={}", index);
    return entries_[index - get_base_index() - 1];
  }

  // `index` must be in [base, last].
  [[nodiscard]] RaftTerm get_term(LogIndex index) const {
    return index == get_base_index() ? bounds_->base_term : get_entry(index).header.term;
  }

  // Returns the payload pages of the stored entries in (after_index, last_index], counting at least
  // one for each entry.
  [[nodiscard]] std::uint64_t count_pages(LogIndex after_index, LogIndex last_index) const {
    return get_cumulative_pages(last_index) - get_cumulative_pages(after_index);
  }

  [[nodiscard]] std::uint64_t get_node_log_pages() const { return node_log_pages_; }

  // Returns whether the segment can take an entry and still keep pages for the index to grow.
  [[nodiscard]] bool has_space(std::size_t piece_count) const;

  // The entry must be valid, and has_space() must hold.
  void append_entry(const EntryHeader& header, Bytes body, Bytes payload, Time local_time,
                    PageReuse reuse = PageReuse::kSoon);
  // The same for a payload that is stored already. Takes over the references to `page_ids`.
  void append_stored_entry(const EntryHeader& header, Bytes body, PageIdList page_ids,
                           Time local_time);
  void remove_after(LogIndex index);
  void remove_through(LogIndex index);

  // Moves an empty log to another position, in the open transaction.
  void reset(LogIndex base_index, RaftTerm base_term);

  // Appends the entry's pieces to `parts`, and returns their total size. They stay valid until
  // pages are recycled.
  std::size_t collect_payload(const LogEntry& entry, std::vector<Bytes>& parts) const;
  [[nodiscard]] bool is_payload_intact(const LogEntry& entry) const;

  void visit_references(absl::FunctionRef<void(PageId)> visitor) const;

  // Frees the last page of an empty log, in the open transaction.
  void free_tail() { pages_.remove_reference(bounds_->tail.page_id); }

 private:
  [[nodiscard]] std::uint64_t get_cumulative_pages(LogIndex index) const {
    return index <= get_base_index() ? base_pages_ : get_entry(index).cumulative_pages;
  }

  void load_entry(LogIndex index, LogPosition& position);
  void cache_entry(LogEntry&& entry);
  void read_bytes(LogPosition& position, MutableBytes bytes) const;
  void write_bytes(LogPosition& position, Bytes bytes);
  [[nodiscard]] PageId get_next_page(PageId page_id) const;
  void release_payload(const LogEntry& entry);

  ReplicaPages& pages_;
  CheckedValue<LogBounds> bounds_;
  std::uint64_t& node_log_pages_;
  std::deque<LogEntry> entries_;
  std::uint64_t base_pages_ = 0;
};

}  // namespace ramvol
