// A volume in memory whose operations take effect and complete in an order that a seed chooses.
#pragma once

#include <array>
#include <deque>
#include <map>
#include <random>

#include "base/error.h"
#include "ramvol/volume_io.h"

namespace ramvol {

class MemoryVolume {
 public:
  explicit MemoryVolume(std::uint64_t size_bytes, std::uint64_t seed = 1)
      : size_bytes_(size_bytes), random_(seed) {}

  // A new writer fences the previous one, whose batches that have not applied yet are refused.
  std::shared_ptr<VolumeIo> attach(bool is_writer);

  // The reads of its layers are steps of the clone. By default it has the size of `parent`.
  static std::shared_ptr<MemoryVolume> create_clone(const std::shared_ptr<MemoryVolume>& parent,
                                                    std::uint64_t size_bytes = 0);

  // Applies or completes one operation. Returns false if none is pending.
  bool run_step();
  void run_until_idle();
  [[nodiscard]] bool has_pending_step() const {
    return !submitted_writes_.empty() || !applied_writes_.empty() || !read_steps_.empty();
  }

  // Returns a volume with the same pages and no attachment.
  [[nodiscard]] std::unique_ptr<MemoryVolume> clone_pages() const;
  void overwrite_bytes(std::uint64_t stream_id, std::uint64_t offset,
                       std::span<const std::byte> data);

  // Maps each stream id and page number to its page.
  [[nodiscard]] const auto& get_pages() const { return pages_; }
  [[nodiscard]] std::size_t get_page_count() const { return pages_.size(); }
  [[nodiscard]] std::uint64_t get_log_index() const { return log_index_; }

  std::vector<std::shared_ptr<MemoryVolume>> layers;  // The parent is the last.
  std::chrono::nanoseconds volume_time{};
  bool is_sealed = false;
  bool has_readers = false;
  bool is_paused = false;               // Makes run_step() return false.
  std::optional<ErrorCode> read_error;  // Fails every read while set.
  std::size_t read_count = 0;
  std::size_t confirmed_read_count = 0;
  std::size_t prefetch_count = 0;
  std::size_t read_bytes = 0;
  std::size_t written_bytes = 0;
  std::size_t written_extent_count = 0;

 private:
  class Attachment;
  using Page = std::array<std::byte, kPageSize>;
  using Task = std::function<void()>;

  Result<WriteResult> apply_batch(const WriteBatch& batch, std::uint64_t writer_term);
  void execute_read(const ReadRequest& request, std::uint64_t writer_term,
                    const Callback<ReadResult>& callback, std::deque<Task>& steps);

  std::uint64_t size_bytes_;
  std::mt19937_64 random_;
  std::map<std::pair<std::uint64_t, std::uint64_t>, Page> pages_;
  std::uint64_t log_index_ = 1;
  std::uint64_t writer_term_ = 0;
  std::deque<Task> submitted_writes_;
  std::deque<Task> applied_writes_;
  std::deque<Task> read_steps_;
};

}  // namespace ramvol
