#include "fs/import/importer.h"

#include "base/error.h"
#include "base/thread.h"

namespace ramvol {
namespace {

// Twice the pipeline of an attachment, so that it stays full while the source is slow for a moment.
constexpr std::size_t kMaxImportBufferCount = 16;

}  // namespace

Importer::Importer(Runtime& runtime, VolumeIo& volume, ImportOptions options)
    : runtime_(runtime), volume_(volume), options_(std::move(options)) {
  runtime_.add_poller(*this);
}

Importer::~Importer() {
  cancel_import({ErrorCode::kSystem, "the import was cancelled"});
  runtime_.remove_poller(*this);
}

Result<void> Importer::start_import(TreeSource& source) {
  return start_thread("ramvol-import",
                      [this, &source, size_bytes = volume_.get_info().size_bytes] {
                        read_source(source, size_bytes);
                      })
      .map([this](std::jthread thread) { thread_ = std::move(thread); });
}

void Importer::cancel_import(const Error& error) {
  const std::scoped_lock lock(mutex_);
  if (result_) {
    result_ = tl::unexpected(error);
  }
  unsent_batches_.clear();
  buffer_available_.notify_one();
}

std::optional<Result<void>> Importer::get_result() const {
  const std::scoped_lock lock(mutex_);
  return has_source_ended_ && unsent_batches_.empty() && in_flight_count_ == 0
             ? std::optional(result_)
             : std::nullopt;
}

// The callback owns the buffer, because the attachment can outlive this object.
Time Importer::poll() {
  std::unique_lock lock(mutex_);
  if (unsent_batches_.empty()) {
    return kNever;
  }
  std::deque<ImportBatch> batches = std::exchange(unsent_batches_, {});
  lock.unlock();
  for (ImportBatch& batch : batches) {
    ++in_flight_count_;
    const std::size_t byte_count = batch.operations.get_payload_bytes();
    volume_.write_async(std::move(batch.operations),
                        [this, byte_count, lifetime = std::weak_ptr(lifetime_),
                         buffer = std::make_shared<Buffer>(std::move(batch.buffer))](
                            const Result<WriteResult>& result) {
                          if (!lifetime.expired()) {
                            acknowledged_bytes_ += result ? byte_count : 0;
                            handle_write_result(std::move(*buffer), result);
                          }
                        });
  }
  runtime_.request_poll();
  return kNever;
}

void Importer::handle_write_result(Buffer buffer, const Result<WriteResult>& result) {
  --in_flight_count_;
  if (!result) {
    cancel_import(result.error());
  }
  const std::scoped_lock lock(mutex_);
  free_buffers_.push_back(std::move(buffer));
  buffer_available_.notify_one();
}

void Importer::read_source(TreeSource& source, std::uint64_t volume_size_bytes) {
  VolumeBuilder builder(*this, volume_size_bytes, options_.quota);
  const Result<void> result =
      source.read_tree(builder).and_then([&] { return builder.finish_volume(); });
  if (!result) {
    cancel_import(result.error());
  }
  const std::scoped_lock lock(mutex_);
  has_source_ended_ = true;
  options_.wake_runtime();
}

Result<ImportBatch> Importer::acquire_batch() {
  std::unique_lock lock(mutex_);
  buffer_available_.wait(lock, [this] {
    return !result_ || !free_buffers_.empty() || buffer_count_ < kMaxImportBufferCount;
  });
  RAMVOL_RETURN_IF_ERROR(result_);
  ImportBatch batch;
  if (free_buffers_.empty()) {
    ++buffer_count_;
    batch.buffer = std::make_unique_for_overwrite<std::byte[]>(ImportBatch::kBufferBytes);
  } else {
    batch.buffer = std::move(free_buffers_.back());
    free_buffers_.pop_back();
  }
  return batch;
}

Result<void> Importer::submit_batch(ImportBatch batch) {
  {
    const std::scoped_lock lock(mutex_);
    RAMVOL_RETURN_IF_ERROR(result_);
    unsent_batches_.push_back(std::move(batch));
  }
  options_.wake_runtime();
  return {};
}

Result<void> Importer::check_import() {
  const std::scoped_lock lock(mutex_);
  return result_;
}

}  // namespace ramvol
