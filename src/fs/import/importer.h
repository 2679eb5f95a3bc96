// Runs one import. A thread of its own reads the source into batches, and the thread of the volume
// sends them, so that neither a slow source delays a renewal nor a read delays the link.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "base/runtime.h"
#include "fs/import/volume_builder.h"

namespace ramvol {

struct ImportOptions {
  ImportQuota quota = ImportQuota::kWritable;
  // Makes the runtime run its pollers soon. It is called from the reading thread.
  std::function<void()> wake_runtime;
};

// The public methods belong to the thread of `runtime`.
class Importer : private Poller, private BatchSink {
 public:
  // `volume` is the write attachment of an empty volume. All references must outlive this object.
  Importer(Runtime& runtime, VolumeIo& volume, ImportOptions options);
  // Cancels the import, and waits for the source to return.
  ~Importer() override;

  Result<void> start_import(TreeSource& source);
  // Makes the import fail with `error`, unless it has failed already.
  void cancel_import(const Error& error);

  // Returns nothing while the source runs or a batch is in flight. Success means that the volume's
  // group has acknowledged the whole tree.
  [[nodiscard]] std::optional<Result<void>> get_result() const;
  [[nodiscard]] std::uint64_t get_acknowledged_bytes() const { return acknowledged_bytes_; }

 private:
  using Buffer = std::unique_ptr<std::byte[]>;

  Time poll() override;
  void handle_write_result(Buffer buffer, const Result<WriteResult>& result);
  // These run on the reading thread.
  void read_source(TreeSource& source, std::uint64_t volume_size_bytes);
  Result<ImportBatch> acquire_batch() override;
  Result<void> submit_batch(ImportBatch batch) override;
  Result<void> check_import() override;

  Runtime& runtime_;
  VolumeIo& volume_;
  ImportOptions options_;
  std::size_t in_flight_count_ = 0;
  std::uint64_t acknowledged_bytes_ = 0;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();

  mutable std::mutex mutex_;  // Guards the members from here to has_source_ended_.
  std::condition_variable buffer_available_;
  std::deque<ImportBatch> unsent_batches_;
  std::vector<Buffer> free_buffers_;
  std::size_t buffer_count_ = 0;
  Result<void> result_;
  bool has_source_ended_ = false;

  std::jthread thread_;
};

}  // namespace ramvol
