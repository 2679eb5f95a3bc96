#include "format/history_file.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <atomic>
#include <cstring>
#include <ctime>
#include <fstream>

#include "base/check.h"

namespace ramvol::history {
namespace {

constexpr std::size_t kMappedBytes = std::size_t{64} << 30;
constexpr std::size_t kRecordsPerAllocation = 1024;

}  // namespace

Timestamp read_clock() {
  timespec now{};
  clock_gettime(CLOCK_BOOTTIME, &now);
  return now.tv_sec * kSecond + now.tv_nsec;
}

HistoryWriter::HistoryWriter(const std::filesystem::path& path)
    : file_(open(path.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0644)) {
  RAMVOL_CHECK(file_.get() >= 0, "open {}: {}", path.string(), std::strerror(errno));
  void* mapping = mmap(nullptr, kMappedBytes, PROT_READ | PROT_WRITE, MAP_SHARED, file_.get(), 0);
  RAMVOL_CHECK(mapping != MAP_FAILED, "mmap {}: {}", path.string(), std::strerror(errno));
  records_ = static_cast<Record*>(mapping);
}

HistoryWriter::~HistoryWriter() { munmap(records_, kMappedBytes); }

Record& HistoryWriter::append_record(const Record& record) {
  if (record_count_ % kRecordsPerAllocation == 0) {
    const int error =
        posix_fallocate(file_.get(), static_cast<off_t>(record_count_ * sizeof(Record)),
                        kRecordsPerAllocation * sizeof(Record));
    RAMVOL_CHECK(error == 0, "record_count={}: {}", record_count_, std::strerror(error));
  }
  Record unpublished_record = record;
  unpublished_record.kind = OperationKind::kUnused;
  Record& stored_record = records_[record_count_++] = unpublished_record;
  std::atomic_ref(stored_record.kind).store(record.kind, std::memory_order_release);
  return stored_record;
}

void complete_record(Record& record, ErrorCode error) {
  record.error = error;
  std::atomic_ref(record.completion_time).store(read_clock(), std::memory_order_release);
}

std::vector<Record> load_records(const std::filesystem::path& path) {
  std::vector<Record> records(std::filesystem::file_size(path) / sizeof(Record));
  std::ifstream file(path, std::ios::binary);
  file.read(reinterpret_cast<char*>(records.data()),
            static_cast<std::streamsize>(records.size() * sizeof(Record)));
  RAMVOL_CHECK(file.good(), "cannot read path={}", path.string());
  while (!records.empty() && records.back().kind == OperationKind::kUnused) {
    records.pop_back();
  }
  return records;
}

}  // namespace ramvol::history
