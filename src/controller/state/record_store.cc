#include "controller/state/record_store.h"

#include <utility>

#include "base/check.h"
#include "control/control_tuning.h"

namespace ramvol {

RecordStore::RecordStore(ReplicaHost& host, VolumeId volume_id, LeadershipId leadership_id,
                         std::function<void()> request_poll)
    : host_(host),
      volume_id_(volume_id),
      leadership_id_(leadership_id),
      request_poll_(std::move(request_poll)) {}

Result<void> RecordStore::read_pages() {
  return host_.scan_pages(volume_id_,
                          [this](std::uint64_t /*stream_id*/, std::uint64_t offset, Bytes page) {
                            unvisited_pages_.emplace_back(offset / kPageSize, to_string_view(page));
                          });
}

bool RecordStore::load_next_records(
    const std::function<void(RecordLocation, std::string_view)>& visitor) {
  for (std::size_t count = 0; count < ControlTuning::kPagesPerLoadStep && !unvisited_pages_.empty();
       ++count) {
    auto& [page_index, content] = unvisited_pages_.front();
    add_pages(page_index + 1 - pages_.size());
    pages_[page_index].content = RecordPage(std::move(content));
    pages_[page_index].content.visit_records(
        [&, page_index = page_index](std::size_t offset, std::string_view record) {
          visitor({page_index, offset}, record);
        });
    update_gap_index(page_index);
    unvisited_pages_.pop_front();
  }
  return unvisited_pages_.empty();
}

void RecordStore::put_record(RecordLocation& location, std::string_view record) {
  RAMVOL_CHECK(!record.empty() && record.size() <= kMaxRecordBytes, "record size={}",
               record.size());
  RecordPage::Range gap;
  if (location.offset) {
    RecordPage& page = pages_[location.page_index].content;
    if (page.get_record(*location.offset) == record) {
      return;
    }
    if (page.get_record(*location.offset).size() == record.size()) {  // Its gaps do not change.
      page.write_record({*location.offset, kRecordHeaderBytes + record.size()}, record);
      dirty_pages_.insert(location.page_index);
      request_poll_();
      return flush_if_batch_is_full();
    }
    page.erase_record(*location.offset);
    gap = page.get_gap(*location.offset);
  }
  if (!RecordPage::fits_into_gap(record, gap.length)) {
    if (location.offset) {
      mark_dirty(location.page_index);
    }
    location.page_index = find_or_add_page(record);
    gap = pages_[location.page_index].content.find_largest_gap();
  }
  pages_[location.page_index].content.write_record(gap, record);
  location.offset = gap.offset;
  mark_dirty(location.page_index);
  flush_if_batch_is_full();
}

void RecordStore::erase_record(RecordLocation& location) {
  if (const std::optional<std::size_t> offset = std::exchange(location.offset, {})) {
    pages_[location.page_index].content.erase_record(*offset);
    mark_dirty(location.page_index);
    flush_if_batch_is_full();
  }
}

void RecordStore::change_atomically(std::size_t max_record_count,
                                    const std::function<void()>& change) {
  // Each record can move between two pages, and flush_if_batch_is_full() keeps two more free.
  if (dirty_pages_.size() + 2 * max_record_count + 2 > kMaxBatchExtents) {
    flush();
  }
  const std::uint64_t batch_count = proposed_batch_count_;
  change();
  RAMVOL_CHECK(proposed_batch_count_ == batch_count, "max_record_count={}", max_record_count);
}

// The best fit is a gap of exactly the record's size, or else one with space for another header.
std::uint32_t RecordStore::find_or_add_page(std::string_view record) {
  for (const std::size_t header_count : {1, 2}) {
    const auto best_fit =
        pages_by_gap_length_.lower_bound({record.size() + header_count * kRecordHeaderBytes, 0});
    if (best_fit != pages_by_gap_length_.end() &&
        RecordPage::fits_into_gap(record, best_fit->first)) {
      return best_fit->second;
    }
  }
  add_pages(1);
  return static_cast<std::uint32_t>(pages_.size() - 1);
}

void RecordStore::add_pages(std::size_t page_count) {
  for (std::size_t count = 0; count < page_count; ++count) {
    pages_by_gap_length_.emplace(kPageSize, pages_.size());
    pages_.emplace_back();
  }
}

void RecordStore::update_gap_index(std::uint32_t page_index) {
  Page& page = pages_[page_index];
  const std::size_t gap_length = page.content.find_largest_gap().length;
  if (gap_length != page.largest_gap_length) {
    used_page_count_ += page.largest_gap_length == kPageSize ? 1 : 0;
    used_page_count_ -= gap_length == kPageSize ? 1 : 0;
    pages_by_gap_length_.erase({std::exchange(page.largest_gap_length, gap_length), page_index});
    pages_by_gap_length_.emplace(gap_length, page_index);
  }
}

void RecordStore::mark_dirty(std::uint32_t page_index) {
  update_gap_index(page_index);
  dirty_pages_.insert(page_index);
  request_poll_();
}

void RecordStore::flush_if_batch_is_full() {
  // The next change may move a record, and both of its pages must be in one batch.
  if (dirty_pages_.size() + 2 > kMaxBatchExtents) {
    flush();
  }
}

void RecordStore::run_after_commit(std::function<void()> function) {
  const std::uint64_t batch_count = proposed_batch_count_ + (dirty_pages_.empty() ? 0 : 1);
  if (batch_count > committed_batch_count_ || has_failed_) {
    waiting_functions_.emplace_back(batch_count, std::move(function));
  } else {
    function();
  }
}

void RecordStore::run_after_confirmation(std::function<void()> function) {
  unconfirmed_functions_.push_back(std::move(function));
  request_poll_();
}

void RecordStore::flush() {
  if (!unconfirmed_functions_.empty()) {
    auto run_functions = [functions = std::exchange(unconfirmed_functions_, {})] {
      for (const auto& function : functions) {
        function();
      }
    };
    if (!dirty_pages_.empty()) {
      run_after_commit(std::move(run_functions));  // The commit is a confirmation.
    } else {
      host_.confirm_leadership(
          volume_id_, leadership_id_,
          guard_callback([this, run_functions = std::move(run_functions)]() mutable {
            run_after_commit(std::move(run_functions));
          }));
    }
  }
  if (dirty_pages_.empty()) {
    return;
  }
  host_.propose_write(
      volume_id_, leadership_id_, encode_dirty_pages(),
      guard_callback([this, batch_count = ++proposed_batch_count_] {
        while (!waiting_functions_.empty() && waiting_functions_.front().first <= batch_count) {
          waiting_functions_.front().second();
          waiting_functions_.pop_front();
        }
        committed_batch_count_ = std::max(committed_batch_count_, batch_count);
      }));
  dirty_pages_.clear();
}

WriteBatch RecordStore::encode_dirty_pages() {
  WriteBatch batch;
  for (const std::uint32_t page_index : dirty_pages_) {
    pages_[page_index].content.encode_changes(page_index * kPageSize, batch);
  }
  return batch;
}

Callback<void> RecordStore::guard_callback(std::function<void()> function) {
  return [this, lifetime = std::weak_ptr(lifetime_),
          function = std::move(function)](const Result<void>& result) {
    if (lifetime.expired() || has_failed_) {
      return;
    }
    if (result) {
      function();
    } else {
      has_failed_ = true;
      request_poll_();
    }
  };
}

}  // namespace ramvol
