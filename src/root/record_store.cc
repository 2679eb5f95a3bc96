#include "root/record_store.h"

#include <utility>

#include "base/check.h"
#include "root/encoding.h"

namespace ramvol {
namespace {

using RecordLength = std::uint16_t;

constexpr std::size_t kPagesPerLoadStep = 16;

std::size_t get_stored_size(const std::string& record) {
  return sizeof(RecordLength) + record.size();
}

}  // namespace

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
  for (std::size_t count = 0; count < kPagesPerLoadStep && !unvisited_pages_.empty(); ++count) {
    const auto& [page_index, content] = unvisited_pages_.front();
    add_pages(page_index + 1 - pages_.size());
    Bytes page = to_bytes(content);
    while (const RecordLength length = consume_record<RecordLength>(page).value_or(0)) {
      RAMVOL_CHECK(length <= page.size(), "record length={} exceeds page {}", length, page_index);
      const std::string_view record = to_string_view(page.first(length));
      visitor(insert_record(page_index, std::string(record)), record);
      page = page.subspan(length);
    }
    unvisited_pages_.pop_front();
  }
  return unvisited_pages_.empty();
}

void RecordStore::put_record(RecordLocation& location, std::string record) {
  RAMVOL_CHECK(!record.empty() && record.size() <= kMaxRecordBytes, "record size={}",
               record.size());
  std::uint32_t page_index = location.page_index;
  if (location.record_id != 0) {
    if (pages_[page_index].records.at(location.record_id) == record) {
      return;
    }
    remove_record(location);
  }
  if (location.record_id == 0 || pages_[page_index].free_bytes < get_stored_size(record)) {
    const auto best_fit = pages_by_free_bytes_.lower_bound({get_stored_size(record), 0});
    if (best_fit == pages_by_free_bytes_.end()) {
      page_index = static_cast<std::uint32_t>(pages_.size());
      add_pages(1);
    } else {
      page_index = best_fit->second;
    }
  }
  location = insert_record(page_index, std::move(record));
  mark_dirty(page_index);
  flush_if_batch_is_full();
}

void RecordStore::erase_record(RecordLocation& location) {
  if (location.record_id != 0) {
    remove_record(std::exchange(location, {}));
    flush_if_batch_is_full();
  }
}

void RecordStore::add_pages(std::size_t page_count) {
  for (std::size_t count = 0; count < page_count; ++count) {
    pages_by_free_bytes_.emplace(kPageSize, pages_.size());
    pages_.emplace_back();
  }
}

RecordLocation RecordStore::insert_record(std::uint32_t page_index, std::string record) {
  Page& page = pages_[page_index];
  set_free_bytes(page_index, page.free_bytes - get_stored_size(record));
  page.records.emplace(++record_count_, std::move(record));
  return {page_index, record_count_};
}

void RecordStore::remove_record(const RecordLocation& location) {
  Page& page = pages_[location.page_index];
  const auto entry = page.records.extract(location.record_id);
  set_free_bytes(location.page_index, page.free_bytes + get_stored_size(entry.mapped()));
  mark_dirty(location.page_index);
}

void RecordStore::set_free_bytes(std::uint32_t page_index, std::size_t free_bytes) {
  pages_by_free_bytes_.erase(
      {std::exchange(pages_[page_index].free_bytes, free_bytes), page_index});
  pages_by_free_bytes_.emplace(free_bytes, page_index);
}

void RecordStore::mark_dirty(std::uint32_t page_index) {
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

WriteBatch RecordStore::encode_dirty_pages() const {
  WriteBatch batch;
  for (const std::uint32_t page_index : dirty_pages_) {
    std::string bytes;
    for (const auto& [record_id, record] : pages_[page_index].records) {
      bytes += encode_record(static_cast<RecordLength>(record.size()));
      bytes += record;
    }
    if (bytes.empty()) {
      batch.add_discard(0, page_index * kPageSize, kPageSize);
    } else {
      bytes.resize(kPageSize);
      batch.add_write(0, page_index * kPageSize, to_bytes(bytes));
    }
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
