#include "segment/log_store.h"

#include <algorithm>

namespace ramvol {
namespace {

constexpr std::size_t kMaxBodyBytes = 16 * kKiB;

struct LogPage {
  PageId next_page_id;  // Meaningful only once the tail has left this page.
  std::array<std::byte, kPageSize - sizeof(PageId)> bytes;
};

// Followed by the body and the page ids.
struct RecordHeader {
  EntryHeader header;
  Time local_time;
  std::uint16_t body_bytes;
  std::uint16_t page_count;
  std::uint32_t checksum;
};

Bytes get_page_id_bytes(const LogEntry& entry) {
  return std::as_bytes(std::span(entry.page_ids.data(), entry.page_ids.size()));
}

std::uint32_t compute_record_checksum(LogIndex index, const RecordHeader& record,
                                      const LogEntry& entry) {
  std::uint32_t checksum =
      compute_crc32c(get_record_bytes(record).first(offsetof(RecordHeader, checksum)),
                     static_cast<std::uint32_t>(index));
  checksum = compute_crc32c(entry.body, checksum);
  return compute_crc32c(get_page_id_bytes(entry), checksum);
}

}  // namespace

LogBounds LogStore::create_bounds(ReplicaPages& pages, LogIndex base_index, RaftTerm base_term) {
  const LogPosition position{.page_id = pages.allocate_page()};
  return {position, position, base_index, base_term, base_index};
}

LogStore::LogStore(ReplicaPages& pages, const CheckedCell<LogBounds>& bounds,
                   std::uint64_t& node_log_pages)
    : pages_(pages), bounds_(pages, bounds), node_log_pages_(node_log_pages) {
  LogPosition position = bounds_->head;
  for (LogIndex index = get_base_index() + 1; index <= get_last_index(); ++index) {
    load_entry(index, position);
  }
}

void LogStore::load_entry(LogIndex index, LogPosition& position) {
  LogEntry entry{.position = position};
  RecordHeader record{};
  read_bytes(position, std::as_writable_bytes(std::span(&record, 1)));
  pages_.verify_metadata(record.body_bytes <= kMaxBodyBytes && record.page_count <= kMaxBodyBytes,
                         "log record size");
  entry.header = record.header;
  entry.local_time = record.local_time;
  entry.body.resize(record.body_bytes);
  entry.page_ids.resize(record.page_count);
  read_bytes(position, entry.body);
  read_bytes(position, std::as_writable_bytes(std::span(entry.page_ids.data(), record.page_count)));
  pages_.verify_metadata(record.checksum == compute_record_checksum(index, record, entry),
                         "log record");
  cache_entry(std::move(entry));
}

void LogStore::cache_entry(LogEntry&& entry) {
  const std::uint64_t page_count = std::max<std::uint64_t>(entry.page_ids.size(), 1);
  entry.cumulative_pages =
      (entries_.empty() ? base_pages_ : entries_.back().cumulative_pages) + page_count;
  node_log_pages_ += page_count;
  entries_.push_back(std::move(entry));
}

PageId LogStore::get_next_page(PageId page_id) const {
  const PageId next_page_id = pages_.get_page_as<LogPage>(page_id).next_page_id;
  pages_.verify_ownership(next_page_id);
  return next_page_id;
}

void LogStore::read_bytes(LogPosition& position, MutableBytes bytes) const {
  while (!bytes.empty()) {
    const Bytes source =
        Bytes(pages_.get_page_as<LogPage>(position.page_id).bytes).subspan(position.offset);
    const std::size_t size = std::min(source.size(), bytes.size());
    std::memcpy(bytes.data(), source.data(), size);
    bytes = bytes.subspan(size);
    position.offset += size;
    if (size == source.size()) {
      position = {.page_id = get_next_page(position.page_id)};
    }
  }
}

// Everything past the committed tail is unpublished, so it needs no undo record.
void LogStore::write_bytes(LogPosition& position, Bytes bytes) {
  while (!bytes.empty()) {
    LogPage& page =
        pages_.get_segment().get_unpublished(pages_.get_page_as<LogPage>(position.page_id));
    const std::size_t size = std::min(page.bytes.size() - position.offset, bytes.size());
    std::memcpy(&page.bytes[position.offset], bytes.data(), size);
    bytes = bytes.subspan(size);
    position.offset += size;
    if (position.offset == page.bytes.size()) {
      page.next_page_id = pages_.allocate_page();
      position = {.page_id = page.next_page_id};
    }
  }
}

bool LogStore::has_space(std::size_t piece_count) const {
  // An entry without a payload may use the margin's last pages: it is how a full log drains.
  return pages_.get_available_count() >= (piece_count == 0 ? 8 : piece_count + kIndexMarginPages);
}

void LogStore::append_entry(const EntryHeader& header, Bytes body, Bytes payload, Time local_time,
                            PageReuse reuse) {
  const BatchView batch(body, header.operation_count);
  PageIdList page_ids = pages_.allocate_pages(batch.get_piece_count());
  batch.visit_written_pieces([&](std::size_t piece_index, const Piece& piece) {
    const Bytes page = pages_.get_page(page_ids[piece_index]);
    copy_to_page(pages_.get_segment().get_unpublished(page).subspan(piece.offset),
                 payload.first(piece.length), reuse);
    payload = payload.subspan(piece.length);
  });
  append_stored_entry(header, body, std::move(page_ids), local_time);
}

void LogStore::append_stored_entry(const EntryHeader& header, Bytes body, PageIdList page_ids,
                                   Time local_time) {
  Segment& segment = pages_.get_segment();
  LogEntry entry{header, local_time, BodyBuffer(body.begin(), body.end()), std::move(page_ids),
                 bounds_->tail};
  RecordHeader record{header, local_time, static_cast<std::uint16_t>(body.size()),
                      static_cast<std::uint16_t>(entry.page_ids.size())};
  record.checksum = compute_record_checksum(get_last_index() + 1, record, entry);
  LogPosition tail = bounds_->tail;
  write_bytes(tail, get_record_bytes(record));
  write_bytes(tail, body);
  write_bytes(tail, get_page_id_bytes(entry));
  cache_entry(std::move(entry));
  bounds_.update([&](LogBounds& bounds) {
    bounds.tail = tail;
    ++bounds.last_index;
  });
  segment.commit();
}

void LogStore::release_payload(const LogEntry& entry) {
  pages_.prefetch_descriptors(entry.page_ids);
  for (const PageId page_id : entry.page_ids) {
    pages_.remove_reference(page_id);
  }
  node_log_pages_ -= std::max<std::uint64_t>(entry.page_ids.size(), 1);
}

void LogStore::remove_after(LogIndex index) {
  while (get_last_index() > index) {
    const LogEntry& entry = entries_.back();
    release_payload(entry);
    for (PageId page_id = entry.position.page_id; page_id != bounds_->tail.page_id;) {
      page_id = get_next_page(page_id);
      pages_.remove_reference(page_id);
    }
    bounds_.update([&](LogBounds& bounds) {
      bounds.tail = entry.position;
      --bounds.last_index;
    });
    entries_.pop_back();
    pages_.get_segment().commit();
  }
}

void LogStore::remove_through(LogIndex index) {
  Segment& segment = pages_.get_segment();
  while (get_base_index() < index) {
    bounds_.update([&](LogBounds& bounds) {
      while (bounds.base_index < index && !segment.is_transaction_large()) {
        const LogEntry& entry = entries_.front();
        release_payload(entry);
        bounds.base_term = entry.header.term;
        ++bounds.base_index;
        base_pages_ = entry.cumulative_pages;
        entries_.pop_front();
        const LogPosition head = entries_.empty() ? bounds.tail : entries_.front().position;
        while (bounds.head.page_id != head.page_id) {
          pages_.remove_reference(
              std::exchange(bounds.head.page_id, get_next_page(bounds.head.page_id)));
        }
        bounds.head = head;
      }
    });
    segment.commit();
  }
}

void LogStore::reset(LogIndex base_index, RaftTerm base_term) {
  RAMVOL_CHECK(entries_.empty());
  bounds_.store({bounds_->head, bounds_->tail, base_index, base_term, base_index});
}

std::size_t LogStore::collect_payload(const LogEntry& entry, std::vector<Bytes>& parts) const {
  std::size_t payload_bytes = 0;
  entry.get_batch().visit_written_pieces([&](std::size_t piece_index, const Piece& piece) {
    parts.push_back(
        pages_.get_page(entry.page_ids[piece_index]).subspan(piece.offset, piece.length));
    payload_bytes += piece.length;
  });
  return payload_bytes;
}

bool LogStore::is_payload_intact(const LogEntry& entry) const {
  std::vector<Bytes> parts;
  collect_payload(entry, parts);
  for (std::size_t piece_index = 0; piece_index < parts.size(); ++piece_index) {
    if (compute_crc32c(parts[piece_index]) != entry.get_batch().get_checksum(piece_index)) {
      return false;
    }
  }
  return true;
}

void LogStore::visit_references(absl::FunctionRef<void(PageId)> visitor) const {
  std::uint64_t page_count = 0;
  for (PageId page_id = bounds_->head.page_id; page_id != bounds_->tail.page_id;
       page_id = get_next_page(page_id)) {
    pages_.verify_metadata(++page_count < pages_.get_segment().get_end_page(), "log page list");
    visitor(page_id);
  }
  visitor(bounds_->tail.page_id);
  for (const LogEntry& entry : entries_) {
    std::ranges::for_each(entry.page_ids, visitor);
  }
}

}  // namespace ramvol
