#include "mount/page_reader.h"

#include <cerrno>

namespace ramvol {

void PageReader::read_pages(InodeId inode_id, std::uint64_t offset, std::size_t length,
                            FileCallback<Bytes> callback) {
  if (must_fail_reads(inode_id)) {
    callback(tl::unexpected(EIO));
    return;
  }
  const std::uint64_t read_id = next_read_id_++;
  reads_.emplace(read_id, Read{inode_id, std::move(callback)});
  prefetcher_.read_file(inode_id, offset, length, [=, this](const FileResult<Bytes>& data) {
    handle_data(read_id, offset, length, data);
  });
}

void PageReader::handle_data(std::uint64_t read_id, std::uint64_t offset, std::size_t length,
                             const FileResult<Bytes>& data) {
  const auto iterator = reads_.find(read_id);
  if (iterator == reads_.end()) {
    return;
  }
  Read& read = iterator->second;
  if (data) {
    view_.record_page_read(read.inode_id, file_system_.get_known_version(read.inode_id));
  }
  if (!data || data->size() == length ||
      offset + data->size() >= view_.get_max_size(read.inode_id)) {
    complete_read(read_id, data);
    return;
  }
  read.file_size = file_system_.get_known_status(read.inode_id)->size;
  read.data.assign(data->begin(), data->end());
  truncate_file(read_id, read.inode_id, *read.file_size);
}

void PageReader::truncate_file(std::uint64_t read_id, InodeId inode_id, std::uint64_t size) {
  // Each of the two tasks has an override, which keeps the record of the file.
  view_.begin_truncation(inode_id, size);
  view_.begin_truncation(inode_id, size);
  session_.invalidate_attributes(inode_id);  // Voids the replies with a larger size.
  const auto has_ended = std::make_shared<std::atomic<bool>>(false);
  const auto complete_task = [=, this](int error) {
    *has_ended = true;
    if (error == 0) {
      complete_truncated_reads(inode_id, size);
    } else {
      complete_read(read_id, tl::unexpected(EIO));
    }
    view_.end_override(inode_id);
    request_update_(inode_id);
  };
  probes_.submit_task([=](InodeProbe& probe) { return probe.lower_size(inode_id, size); },
                      complete_task);
  probes_.submit_task(
      [=](InodeProbe& probe) { return probe.await_size(inode_id, size, *has_ended); },
      complete_task);
}

void PageReader::complete_truncated_reads(InodeId inode_id, std::uint64_t kernel_size) {
  absl::erase_if(reads_, [&](const auto& pair) {
    const Read& read = pair.second;
    const bool is_complete =
        read.inode_id == inode_id && read.file_size && *read.file_size >= kernel_size;
    if (is_complete) {
      read.callback(Bytes(read.data));
    }
    return is_complete;
  });
}

void PageReader::complete_read(std::uint64_t read_id, const FileResult<Bytes>& data) {
  if (auto node = reads_.extract(read_id)) {
    node.mapped().callback(data);
  }
}

bool PageReader::must_fail_reads(InodeId inode_id) const {
  return is_stopping_ || expiring_ids_.contains(inode_id);
}

void PageReader::fail_reads() {
  absl::erase_if(reads_, [this](const auto& pair) {
    const bool must_fail = must_fail_reads(pair.second.inode_id);
    if (must_fail) {
      pair.second.callback(tl::unexpected(EIO));
    }
    return must_fail;
  });
}

void PageReader::expire_files(std::vector<InodeId> inode_ids) {
  std::erase_if(inode_ids,
                [this](InodeId inode_id) { return is_stopping_ || !view_.begin_expiry(inode_id); });
  if (inode_ids.empty()) {
    return;
  }
  expiring_ids_.insert(inode_ids.begin(), inode_ids.end());
  fail_reads();
  probes_.submit_task(
      [inode_ids](InodeProbe& probe) {
        for (const InodeId inode_id : inode_ids) {
          probe.expire_file(inode_id);
        }
        return 0;
      },
      [=, this](int /*error*/) {
        for (const InodeId inode_id : inode_ids) {
          expiring_ids_.erase(expiring_ids_.find(inode_id));
          view_.end_override(inode_id);
        }
      });
}

void PageReader::stop() {
  is_stopping_ = true;
  fail_reads();
}

}  // namespace ramvol
