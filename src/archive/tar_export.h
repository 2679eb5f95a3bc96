// Writes one consistent state of a files volume as a tar stream.
#pragma once

#include "archive/background_output.h"
#include "archive/tar_writer.h"
#include "fs/volume_channel.h"

namespace ramvol {

struct ExportProgress {
  std::uint64_t member_count = 0;
  std::uint64_t socket_count = 0;  // A tar stream cannot hold them.
  std::uint64_t data_bytes = 0;
  std::uint64_t total_data_bytes = 0;  // In whole pages.
};

struct ExportOptions {
  std::function<Time()> get_time;
  TarWriter::OutputWriter write_output;
  ConditionWaiter wait_until;
  std::function<void(const ExportProgress&)> report_progress;
};

// Fails with kBusy if the volume is written meanwhile. After any failure the stream is invalid.
Result<ExportProgress> export_volume(std::shared_ptr<VolumeIo> volume,
                                     const ExportOptions& options);

}  // namespace ramvol
