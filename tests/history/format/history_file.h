// A history file is an array of Record, in the order of invocation, written by one client.
#pragma once

#include <filesystem>
#include <vector>

#include "base/file_descriptor.h"
#include "format/record.h"

namespace ramvol::history {

Timestamp read_clock();

// Appends to a shared mapping, so the file is valid after SIGKILL at any instruction.
// Not thread-safe.
class HistoryWriter {
 public:
  // Creates the file, which must not exist.
  explicit HistoryWriter(const std::filesystem::path& path);
  HistoryWriter(const HistoryWriter&) = delete;
  HistoryWriter& operator=(const HistoryWriter&) = delete;
  ~HistoryWriter();

  // Call this before the operation is sent. The result is valid as long as the writer.
  Record& append_record(const Record& record);

 private:
  FileDescriptor file_;
  Record* records_ = nullptr;
  std::size_t record_count_ = 0;
};

// Publishes the result of an appended record. Store its tags and version first.
void complete_record(Record& record, ErrorCode error);

std::vector<Record> load_records(const std::filesystem::path& path);

}  // namespace ramvol::history
