#include "mount/page_reconciler.h"

#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <utility>

#include "mount/fuse_request.h"

namespace ramvol {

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
      bind_step(&PageReconciler::read_cached_window));
}

void PageReconciler::read_cached_window() {
  const PageRange pages = remaining_pages_.find_next_range(0);
  window_offset_ = pages.first * kPageSize;
  const std::uint64_t end =
      std::min({pages.end * kPageSize, window_offset_ + kMaxTransferBytes, file_size_});
  if (end <= window_offset_) {
    mount_.file_probes->submit_task(
        [this](InodeProbe& probe) {
          return probe.check_last_page(inode_id_, file_size_, has_bytes_beyond_size_);
        },
        bind_step(&PageReconciler::drop_bytes_beyond_size));
    return;
  }
  cached_data_.resize(end - window_offset_);
  transferred_pages_ = {};
  dirty_page_offset_.reset();
  mount_.file_probes->submit_task(
      [this](InodeProbe& probe) {
        return probe.read_pages(inode_id_, window_offset_, cached_data_);
      },
      [this, read_stored = bind_step(&PageReconciler::read_stored_window)](int error) {
        if (error != 0 && dirty_page_offset_) {  // Stores could make each further read fail too.
          mount_.refused_writes->drop_range({inode_id_, *dirty_page_offset_, kPageSize},
                                            bind_step(&PageReconciler::read_cached_window));
        } else {
          read_stored(error);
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
  retrieval_callback_ = [this](bool is_cached) {
    bind_step(is_cached ? &PageReconciler::save_window : &PageReconciler::check_next_eviction)(0);
  };
  if (!mount_.session->retrieve_byte(inode_id_, offset, retrieval_callback_)) {
    save_window();
  }
}

void PageReconciler::save_window() {
  const Extent range{inode_id_, window_offset_, cached_data_.size()};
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

// An extension of the file would expose what a killed append has left there.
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
