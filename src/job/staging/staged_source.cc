#include "job/staging/staged_source.h"

#include <sched.h>

#include <atomic>

#include "base/error.h"
#include "base/thread.h"
#include "fs/writer/space_budget.h"

namespace ramvol {
namespace {

// Most temporary files are gone by then.
constexpr std::chrono::milliseconds kUploadDelay{100};
// Bounds the memory of events that wait behind a slow link.
constexpr std::size_t kMaxWaitingEventCount = 1'000'000;
constexpr std::size_t kMaxVerifierCount = 8;
constexpr std::size_t kMinFilesPerVerifier = 8;

std::size_t count_verifiers(std::size_t file_count) {
  cpu_set_t cpus{};
  sched_getaffinity(0, sizeof(cpus), &cpus);
  return std::min<std::size_t>({kMaxVerifierCount, file_count / kMinFilesPerVerifier,
                                static_cast<std::size_t>(CPU_COUNT(&cpus))});
}

}  // namespace

void StagedSource::add_events(std::vector<FileEvent> events) {
  const std::scoped_lock lock(mutex_);
  if (!events.empty() && events_.size() < kMaxWaitingEventCount) {
    std::ranges::move(events, std::back_inserter(events_));
    input_changed_.notify_one();
  }
}

void StagedSource::end_job() {
  const std::scoped_lock lock(mutex_);
  has_job_ended_ = true;
  input_changed_.notify_one();
}

Result<void> StagedSource::read_tree(VolumeBuilder& builder) {
  RAMVOL_RETURN_IF_ERROR(upload_during_job(builder));
  Result<StoredFiles> stored_files = verify_uploads(builder);
  RAMVOL_RETURN_IF_ERROR(stored_files);
  RAMVOL_RETURN_IF_ERROR(DirectorySource(root_, std::move(*stored_files)).read_tree(builder));
  const FileTree& tree = builder.get_tree();
  const SpaceBudget budget{builder.get_total_pages(), tree.get_page_count(),
                           tree.get_metadata_bytes()};
  charged_bytes_ = budget.get_charged_pages() * kPageSize;
  return {};
}

Result<void> StagedSource::upload_during_job(VolumeBuilder& builder) {
  FileDigester digester(root_, key_);
  while (true) {
    std::unique_lock lock(mutex_);
    const auto has_input = [this] { return has_job_ended_ || !events_.empty(); };
    if (upload_queue_.empty()) {
      input_changed_.wait(lock, has_input);
    } else if (Clock::now() < upload_queue_.front().first) {
      input_changed_.wait_until(lock, upload_queue_.front().first, has_input);
    }
    if (has_job_ended_) {
      return builder.flush_batch();
    }
    std::vector<FileEvent> events = std::exchange(events_, {});
    lock.unlock();
    for (FileEvent& event : events) {
      RAMVOL_RETURN_IF_ERROR(handle_event(builder, std::move(event)));
    }
    if (!upload_queue_.empty() && upload_queue_.front().first <= Clock::now()) {
      RAMVOL_RETURN_IF_ERROR(upload_next_file(builder, digester));
    }
  }
}

// A file that is written again after its upload may be so many times, and waits for the job's end.
Result<void> StagedSource::handle_event(VolumeBuilder& builder, FileEvent event) {
  const auto [entry, is_new] = files_.try_emplace(event.handle);
  File& file = entry->second;
  if (file.inode_id != 0) {
    RAMVOL_RETURN_IF_ERROR(builder.delete_inode(std::exchange(file.inode_id, 0)));
  }
  if (event.is_deleted) {
    files_.erase(entry);
  } else if (file.upload_time != Clock::time_point::max()) {
    file.upload_time = Clock::now() + kUploadDelay;
    upload_queue_.emplace_back(file.upload_time, std::move(event.handle));
  }
  return {};
}

// Without a deletion's event the uploads could exceed the quota, although the directory is within
// it.
Result<void> StagedSource::upload_next_file(VolumeBuilder& builder, FileDigester& digester) {
  const auto [upload_time, handle] = std::move(upload_queue_.front());
  upload_queue_.pop_front();
  const auto entry = files_.find(handle);
  if (entry == files_.end() || entry->second.upload_time != upload_time) {
    return {};
  }
  File& file = entry->second;
  file.upload_time = Clock::time_point::max();
  Result<void> result;
  const auto upload_part = [&](std::uint64_t file_size, std::uint64_t offset, Bytes data) {
    if (file_size > kMaxFileBytes ||
        builder.get_tree().get_page_count() + count_pages(data.size()) >
            builder.get_total_pages()) {
      return false;
    }
    if (file.inode_id == 0) {
      result = builder.add_inode({{.size = file_size, .mode = S_IFREG}}).map([&](InodeId inode_id) {
        file.inode_id = inode_id;
      });
    }
    result = result.and_then([&] { return builder.write_data(file.inode_id, offset, data); });
    return result.has_value();
  };
  const std::optional<FileDigest> digest = digester.read_file(handle, upload_part);
  RAMVOL_RETURN_IF_ERROR(result);
  if (digest) {
    file.digest = *digest;
  } else if (file.inode_id != 0) {
    return builder.delete_inode(std::exchange(file.inode_id, 0));
  }
  return {};
}

// The obsolete uploads are deleted before any new data is written, so the quota holds throughout.
Result<StoredFiles> StagedSource::verify_uploads(VolumeBuilder& builder) {
  struct Upload {
    const std::string* handle;
    const File* file;
    std::optional<ImportedInode> inode;  // Set if the upload is current.
  };
  std::vector<Upload> uploads;
  for (const auto& [handle, file] : files_) {
    if (file.inode_id != 0) {
      uploads.push_back({&handle, &file});
    }
  }
  std::atomic<std::size_t> next_index = 0;
  const auto verify_files = [&] {
    FileDigester digester(root_, key_);
    for (std::size_t index = next_index++; index < uploads.size() && builder.check_import();
         index = next_index++) {
      Upload& upload = uploads[index];
      upload.inode = digester.verify_file(*upload.handle, upload.file->digest);
    }
  };
  {
    std::vector<Result<std::jthread>>
        threads;  // One that cannot start leaves its part to the rest.
    while (threads.size() + 1 < count_verifiers(uploads.size())) {
      threads.push_back(start_thread("ramvol-verify", verify_files));
    }
    verify_files();
  }
  StoredFiles stored_files;
  stored_files.reserve(uploads.size());
  for (const Upload& upload : uploads) {
    // If the attributes exceed a limit, the walk reports that with the file's path.
    if (upload.inode && builder.update_inode(upload.file->inode_id, *upload.inode)) {
      stored_files.emplace(upload.file->digest.local_id, upload.file->inode_id);
    } else {
      RAMVOL_RETURN_IF_ERROR(builder.delete_inode(upload.file->inode_id));
    }
  }
  return stored_files;
}

}  // namespace ramvol
