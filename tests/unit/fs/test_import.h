// Imports into a MemoryVolume on the calling thread.
#pragma once

#include "fs/import/volume_builder.h"
#include "unit/fs/memory_volume.h"

namespace ramvol {

class TestImport : public BatchSink {
 public:
  explicit TestImport(MemoryVolume& volume) : volume_(volume) {}

  Result<void> import_tree(TreeSource& source, ImportQuota quota = ImportQuota::kWritable) {
    VolumeBuilder builder(*this, attachment_->get_info().size_bytes, quota);
    return source.read_tree(builder).and_then([&] { return builder.finish_volume(); });
  }

  Result<ImportBatch> acquire_batch() override {
    return ImportBatch{.buffer =
                           std::make_unique_for_overwrite<std::byte[]>(ImportBatch::kBufferBytes)};
  }

  Result<void> submit_batch(ImportBatch batch) override {
    Result<void> result;
    ++batch_count;
    attachment_->write_async(std::move(batch.operations), [&](const Result<WriteResult>& write) {
      result = write.map([](const WriteResult&) {});
    });
    volume_.run_until_idle();
    return result;
  }

  Result<void> check_import() override { return {}; }

  std::size_t batch_count = 0;

 private:
  MemoryVolume& volume_;
  std::shared_ptr<VolumeIo> attachment_ = volume_.attach(/*is_writer=*/true);
};

}  // namespace ramvol
