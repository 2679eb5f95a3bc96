// The root group's records, packed into the pages of its volume, for one period of leadership.
//
// The controller changes its memory first, and stores the change here. Changes commit in call
// order, so the committed state is always a past state of the controller. Nothing derived from a
// change may leave the controller except through run_after_commit() or run_after_confirmation().
// Not thread-safe.
#pragma once

#include <absl/container/btree_set.h>

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "controller/state/record_page.h"
#include "volume/replica_host.h"

namespace ramvol {

struct RecordLocation {
  std::uint32_t page_index = 0;
  std::optional<std::size_t> offset;  // Empty if the record is not stored.
};

class RecordStore {
 public:
  // `request_poll` is called when flush() has work to do, and after a failure.
  RecordStore(ReplicaHost& host, VolumeId volume_id, LeadershipId leadership_id,
              std::function<void()> request_poll);

  // Copies the stored pages. Call it once, before anything else. Fails if a page is corrupt.
  Result<void> read_pages();

  // Visits the records of a few pages, so that the event loop stays responsive. Returns whether all
  // pages have been visited. No record may be changed before that.
  bool load_next_records(const std::function<void(RecordLocation, std::string_view)>& visitor);

  // Inserts or atomically replaces the record at `location`, and updates `location`. `record` has 1
  // to kMaxRecordBytes bytes.
  void put_record(RecordLocation& location, std::string_view record);
  void erase_record(RecordLocation& location);

  // Runs `change`, which puts or erases at most `max_record_count` records. They commit in one
  // entry.
  void change_atomically(std::size_t max_record_count, const std::function<void()>& change);

  // Runs `function` once all changes so far have committed, which may be at once. Functions run in
  // call order, and never after a failure.
  void run_after_commit(std::function<void()> function);

  // The same, but also waits until a majority has confirmed the leadership after this call.
  void run_after_confirmation(std::function<void()> function);

  // Makes every follower apply the changes so far as soon as they have committed. One on standby
  // otherwise does so up to a heartbeat later, and a recovery would take its older records.
  void push_to_all_followers() {
    run_after_commit([this] { host_.send_heartbeats(volume_id_); });
  }

  // Proposes the changes since the last call as one batch. Call it from a poller.
  void flush();

  // The leadership has ended. Load a new store under the next one.
  [[nodiscard]] bool has_failed() const { return has_failed_; }

  [[nodiscard]] GroupTime get_group_time() const { return host_.get_group_time(volume_id_); }
  // An empty page is discarded, and takes no memory.
  [[nodiscard]] std::uint64_t get_stored_bytes() const { return used_page_count_ * kPageSize; }

 private:
  struct Page {
    RecordPage content;
    std::size_t largest_gap_length = kPageSize;
  };

  void add_pages(std::size_t page_count);
  std::uint32_t find_or_add_page(std::string_view record);
  void update_gap_index(std::uint32_t page_index);
  void mark_dirty(std::uint32_t page_index);
  void flush_if_batch_is_full();
  [[nodiscard]] WriteBatch encode_dirty_pages();
  // Returns a callback that runs `function` on success, unless this store has failed or is gone.
  Callback<void> guard_callback(std::function<void()> function);

  ReplicaHost& host_;
  VolumeId volume_id_;
  LeadershipId leadership_id_;
  std::function<void()> request_poll_;
  std::vector<Page> pages_;
  std::size_t used_page_count_ = 0;
  std::deque<std::pair<std::uint32_t, std::string>> unvisited_pages_;  // With their indexes.
  absl::btree_set<std::pair<std::size_t, std::uint32_t>> pages_by_gap_length_;
  absl::btree_set<std::uint32_t> dirty_pages_;
  std::uint64_t proposed_batch_count_ = 0;
  std::uint64_t committed_batch_count_ = 0;
  // With the number of batches that must have committed.
  std::deque<std::pair<std::uint64_t, std::function<void()>>> waiting_functions_;
  std::vector<std::function<void()>> unconfirmed_functions_;
  bool has_failed_ = false;
  std::shared_ptr<int> lifetime_ = std::make_shared<int>();
};

}  // namespace ramvol
