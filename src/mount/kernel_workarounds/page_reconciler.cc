#include "mount/kernel_workarounds/page_reconciler.h"

#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <utility>

#include "fuse/kernel_behavior.h"
#include "mount/writer/writer_mount.h"

namespace ramvol {
namespace {

constexpr int kMaxDirtyPageReadCount = 3;

}  // namespace

HelperThread::Completion PageReconciler::bind_step(Step step) {
  return [self = shared_from_this(), step](int error) {
    error == 0 ? std::invoke(step, *self) : self->completion_(error);
  };
}

// Linux 6.1 and 6.12 mark the pages of a killed write as not up to date, but leave them mapped.
// mincore omits those, so the pages that were ever filled are read too, which fills them again.
void PageReconciler::start_comparison() {
  file_size_ = mount_.file_system->get_known_status(inode_id_).value_or(FileStatus()).size;
  remaining_pages_ = mount_.kernel_inodes.get_inode(inode_id_).filled_pages;
  mount_.file_probes->submit_task(
      [this](InodeProbe& probe) {
        const int error = probe.check_write_lease(inode_id_);
        return error != 0 ? error
                          : probe.list_cached_pages({inode_id_, 0, file_size_}, remaining_pages_);
      },
      [this, read_window = bind_step(&PageReconciler::read_cached_window)](int error) {
        uses_retrievals_ = (error == EAGAIN || error == EACCES) && retrieves_only_current_pages();
        uses_retrievals_ ? start_retrievals() : read_window(error);
      });
}

// A killed write that touches a filled page lies within these margins.
void PageReconciler::start_retrievals() {
  constexpr std::uint64_t kMarginPages = count_pages(kMaxTransferBytes);
  const std::uint64_t end_page = count_pages(file_size_);
  mount_.kernel_inodes.get_inode(inode_id_).filled_pages.visit_ranges(
      {0, end_page}, [&](const StoredRange& pages) {
        remaining_pages_.add_range({pages.first - std::min(pages.first, kMarginPages),
                                    std::min(pages.end + kMarginPages, end_page)});
      });
  drop_unlisted_pages(/*first_page=*/0);
}

void PageReconciler::drop_unlisted_pages(std::uint64_t first_page) {
  const PageRange next = remaining_pages_.find_next_range(first_page);
  const std::uint64_t length =
      next.end == 0 ? kMaxFileBytes : (next.first - first_page) * kPageSize;
  mount_.refused_writes->drop_range(
      {inode_id_, first_page * kPageSize, length},
      [this, next, read_window = bind_step(&PageReconciler::read_cached_window)](int error) {
        error == 0 && next.end != 0 ? drop_unlisted_pages(next.end) : read_window(error);
      });
}

void PageReconciler::retrieve_window() {
  mount_.session->retrieve_bytes(
      {inode_id_, window_offset_, cached_data_.size()}, [this](Bytes data) {
        cached_data_.assign(data.begin(), data.end());
        if (data.empty()) {
          remaining_pages_.remove_range({0, window_offset_ / kPageSize + 1});
        }
        bind_step(data.empty() ? &PageReconciler::read_cached_window
                               : &PageReconciler::read_stored_window)(0);
      });
}

void PageReconciler::read_cached_window() {
  const PageRange pages = remaining_pages_.find_next_range(0);
  window_offset_ = pages.first * kPageSize;
  const std::uint64_t end =
      std::min({pages.end * kPageSize, window_offset_ + kMaxTransferBytes, file_size_});
  if (end <= window_offset_ && uses_retrievals_) {
    drop_bytes_beyond_size();
    return;
  }
  if (end <= window_offset_) {
    mount_.file_probes->submit_task(
        [this](InodeProbe& probe) {
          return probe.check_last_page(inode_id_, file_size_, has_bytes_beyond_size_);
        },
        bind_step(&PageReconciler::zero_bytes_beyond_size));
    return;
  }
  cached_data_.resize(end - window_offset_);
  transferred_pages_ = {};
  dirty_page_offset_.reset();
  if (uses_retrievals_) {
    retrieve_window();
    return;
  }
  mount_.file_probes->submit_task(
      [this](InodeProbe& probe) {
        return probe.read_pages(inode_id_, window_offset_, cached_data_);
      },
      [this, read_stored = bind_step(&PageReconciler::read_stored_window)](int error) {
        if (error == 0 || !dirty_page_offset_) {
          read_stored(error);
        } else if (++failure_counts_[*dirty_page_offset_] < kMaxDirtyPageReadCount) {
          read_cached_window();
        } else {  // Stores could make each further read fail too.
          mount_.refused_writes->drop_range({inode_id_, *dirty_page_offset_, kPageSize},
                                            bind_step(&PageReconciler::read_cached_window));
        }
      });
}

void PageReconciler::read_stored_window() {
  mount_.file_system->await_tree([this, self = shared_from_this()] {
    mount_.file_system->read_file({.has_confirmed = true}, inode_id_, window_offset_,
                                  cached_data_.size(), [self](const FileResult<Bytes>& data) {
                                    data ? self->compare_window(*data)
                                         : self->completion_(data.error());
                                  });
  });
}

// The window moves to its first difference, so that it contains the whole of a killed write. It
// then shrinks to end before any page that must not be written: a newer one, or an unchanged hole.
void PageReconciler::compare_window(Bytes stored_data) {
  const Inode* inode = mount_.file_system->get_tree().find_inode(inode_id_);
  if (inode == nullptr || stored_data.size() != cached_data_.size()) {
    completion_(ESTALE);
    return;
  }
  const PageRange pages = get_touched_pages(window_offset_, cached_data_.size());
  differing_pages_.clear();
  for (std::uint64_t page = pages.first; page < pages.end; ++page) {
    const std::size_t position = (page - pages.first) * kPageSize;
    const std::size_t length = std::min<std::size_t>(kPageSize, stored_data.size() - position);
    const bool is_transferred = transferred_pages_.contains(page);
    if (!is_transferred &&
        std::memcmp(&cached_data_[position], &stored_data[position], length) != 0) {
      differing_pages_.push_back(page);
    } else if (!differing_pages_.empty() && (is_transferred || !inode->pages.contains(page))) {
      break;
    }
  }
  if (differing_pages_.empty() || differing_pages_.front() > pages.first) {
    remaining_pages_.remove_range(
        {0, differing_pages_.empty() ? pages.end : differing_pages_.front()});
    read_cached_window();
    return;
  }
  const Extent range{inode_id_, window_offset_,
                     (differing_pages_.back() + 1 - pages.first) * kPageSize};
  remaining_pages_.remove_range({0, differing_pages_.back() + 1});
  cached_data_.resize(std::min(cached_data_.size(), range.length));
  is_evicting_ = true;
  // Another part of the same write may be saved already, or by the next window.
  const std::uint64_t end_page = differing_pages_.back() + 1;
  if (uses_retrievals_ || pages.first == saved_end_page_ ||
      (range.length == kMaxTransferBytes && remaining_pages_.contains(end_page)) ||
      mount_.kernel_inodes.get_inode(inode_id_).written_back_pages.count_present(
          {std::max<std::uint64_t>(pages.first, 1) - 1, end_page + 1}) > 0) {
    save_window();
    return;
  }
  mount_.file_probes->submit_task(
      [range](InodeProbe& probe) { return probe.evict_pages(range); },
      [self = shared_from_this()](int /*error*/) { self->check_next_eviction(); });
}

// Unlike mincore, a retrieval needs no mapping, whose end would write back the whole file.
void PageReconciler::check_next_eviction() {
  if (differing_pages_.empty()) {
    release_reads();
    read_cached_window();
    return;
  }
  const std::uint64_t offset = differing_pages_.back() * kPageSize;
  differing_pages_.pop_back();
  mount_.session->retrieve_bytes({inode_id_, offset, 1}, [this](Bytes cached_byte) {
    bind_step(!cached_byte.empty() ? &PageReconciler::save_window
                                   : &PageReconciler::check_next_eviction)(0);
  });
}

void PageReconciler::save_window() {
  const Extent range{inode_id_, window_offset_, cached_data_.size()};
  saved_end_page_ = count_pages(range.offset + range.length);
  mount_.kernel_inodes.get_inode(inode_id_).filled_pages.add_range(
      get_touched_pages(range.offset, range.length));
  mount_.file_system->write_file(
      {.defers_acknowledgement = true, .has_cached_data = true, .is_file_mapped = true}, inode_id_,
      range.offset, cached_data_,
      [this, range, self = shared_from_this()](const FileResult<FileStatus>& status) {
        release_reads();
        drop_refused_pages(mount_, range, status, [self](std::uint64_t /*accepted_bytes*/) {
          self->read_cached_window();
        });
      });
}

void PageReconciler::release_reads() {
  is_evicting_ = false;
  for (const std::function<void()>& handler : std::exchange(held_reads_, {})) {
    handler();
  }
}

// An extension of the file would expose what a killed append has left there. Zeroing makes the page
// dirty, so it needs space first.
void PageReconciler::zero_bytes_beyond_size() {
  if (!has_bytes_beyond_size_) {
    drop_bytes_beyond_size();
    return;
  }
  const auto complete = [self = shared_from_this()](int error) {
    self->has_bytes_beyond_size_ = error != 0;
    self->drop_bytes_beyond_size();
  };
  const Extent tail{inode_id_, file_size_, getpagesize() - file_size_ % getpagesize()};
  const auto zero_tail = [tail](InodeProbe& probe) { return probe.zero_cached_bytes(tail); };
  mount_.file_system->allocate_range(
      {.defers_acknowledgement = true}, inode_id_, file_size_ - 1, 1, AllocateMode::kKeepSize,
      [=, this](const FileResult<FileStatus>& status) {
        status ? mount_.file_probes->submit_task(zero_tail, complete) : complete(status.error());
      });
}

void PageReconciler::drop_bytes_beyond_size() {
  const std::uint64_t page_bytes = getpagesize();
  const std::uint64_t offset =
      has_bytes_beyond_size_ ? file_size_ : divide_rounding_up(file_size_, page_bytes) * page_bytes;
  mount_.refused_writes->drop_range({inode_id_, offset, kMaxFileBytes}, completion_);
}

void PageReconciler::record_write(std::uint64_t offset, Bytes data) {
  if (!is_evicting_) {
    transferred_pages_.add_range(get_touched_pages(offset, data.size()));
    return;
  }
  const std::uint64_t first = std::max(offset, window_offset_);
  const std::uint64_t end = std::min(offset + data.size(), window_offset_ + cached_data_.size());
  if (first < end) {
    copy_bytes(data.subspan(first - offset, end - first), &cached_data_[first - window_offset_]);
  }
}

void PageReconciler::schedule_read(const Extent& range, std::function<void()> handler) {
  if (is_evicting_) {
    held_reads_.push_back(std::move(handler));
  } else {
    transferred_pages_.add_range(get_touched_pages(range.offset, range.length));
    handler();
  }
}

}  // namespace ramvol
