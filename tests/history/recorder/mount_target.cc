// Each slot is a path, and exercises one of the kernel's caches. An absent path has kZeroTag.
#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>
#include <optional>
#include <system_error>
#include <vector>

#include "base/error.h"
#include "base/file_descriptor.h"
#include "format/history_file.h"
#include "recorder/slot_content.h"
#include "recorder/target.h"

namespace ramvol::history {
namespace {

enum class SlotKind : std::uint8_t {
  kOverwrittenFile,   // pwrite and pread through a descriptor that stays open.
  kReplacedFile,      // Published by rename, removed by unlink, read after a new open.
  kModificationTime,  // utimensat and stat. The time is the tag.
  kDirectoryEntry,    // rename and readdir. The name of the only entry is the tag.
};

SlotKind get_slot_kind(std::size_t slot) { return static_cast<SlotKind>(slot % 4); }

// Returns the result of a system call, or throws its errno.
template <typename T>
T check_call(T result) {
  if (result < 0) {
    throw std::system_error(errno, std::generic_category());
  }
  return result;
}

// Returns false for ENOENT, and throws any other errno.
bool check_existence(int result) {
  return (result >= 0 || errno != ENOENT) && check_call(result) >= 0;
}

class MountTarget : public Target {
 public:
  explicit MountTarget(const TargetOptions& options)
      : directory_(options.location), is_writer_(options.is_writer), content_(options.slot_size) {}

  [[nodiscard]] TargetLimits get_limits() const override { return {}; }

  void submit_write(Record& record) override {
    run_operation(record, [&] {
      if (!write_slot(record.slots[0], record.tags[0])) {
        record.kind = OperationKind::kRead;  // It changed nothing, and observed kZeroTag.
      }
    });
  }

  void submit_read(Record& record) override {
    run_operation(record, [&] { record.tags[0] = read_slot(record.slots[0]); });
  }

 private:
  template <typename Function>
  static void run_operation(Record& record, Function execute_calls) {
    try {
      execute_calls();
      complete_record(record, kNoError);
    } catch (const std::system_error& error) {
      complete_record(record, error.code().value() == ESTALE ? ErrorCode::kExpired : kIoError);
      fmt::print(stderr, "invoke_time={} {}\n", record.invoke_time, error.what());
    }
  }

  [[nodiscard]] std::string get_path(std::size_t slot) const {
    return fmt::format("{}/slot-{}", directory_, slot);
  }

  // Every variant ends with a call that a write-back mount acknowledges too. Returns false for the
  // unlink of an absent file.
  bool write_slot(std::size_t slot, Timestamp tag) {
    const std::string path = get_path(slot);
    switch (get_slot_kind(slot)) {
      case SlotKind::kOverwrittenFile:
        if (!open_once(slot)) {
          files_[slot] = FileDescriptor(check_call(open(path.c_str(), O_RDWR | O_CREAT, 0644)));
        }
        write_content(files_[slot], slot, tag);
        check_call(fsync(files_[slot].get()));
        break;
      case SlotKind::kReplacedFile:
        if (tag == kZeroTag) {
          return check_existence(unlink(path.c_str()));
        }
        publish_file(slot, tag);
        break;
      case SlotKind::kModificationTime:
        if (!set_modification_time(path, tag)) {
          publish_file(slot, tag);
        }
        break;
      case SlotKind::kDirectoryEntry:
        rename_entry(slot, tag);
        break;
    }
    return true;
  }

  Timestamp read_slot(std::size_t slot) {
    const std::string path = get_path(slot);
    switch (get_slot_kind(slot)) {
      case SlotKind::kOverwrittenFile:
        return open_once(slot) ? read_content(files_[slot], slot) : kZeroTag;
      case SlotKind::kReplacedFile: {
        const FileDescriptor file(open(path.c_str(), O_RDONLY));
        if (!check_existence(file.get())) {
          return kZeroTag;
        }
        const Timestamp tag = read_content(file, slot);
        return tag == kZeroTag ? kCorruptTag : tag;  // A published file is never empty or zero.
      }
      case SlotKind::kModificationTime: {
        struct stat status{};
        return check_existence(stat(path.c_str(), &status))
                   ? status.st_mtim.tv_sec * kSecond + status.st_mtim.tv_nsec
                   : kZeroTag;
      }
      case SlotKind::kDirectoryEntry:
        return read_entry_name(path).value_or(kZeroTag);
    }
    return kCorruptTag;
  }

  // Returns false if the file does not exist.
  bool open_once(std::size_t slot) {
    if (files_[slot].get() < 0) {
      files_[slot] = FileDescriptor(open(get_path(slot).c_str(), is_writer_ ? O_RDWR : O_RDONLY));
    }
    return check_existence(files_[slot].get());
  }

  void write_content(const FileDescriptor& file, std::size_t slot, Timestamp tag) {
    encode_slot(slot, tag, content_);
    if (check_call(pwrite(file.get(), content_.data(), content_.size(), 0)) !=
        std::ssize(content_)) {
      throw std::system_error(EIO, std::generic_category(), "short write");
    }
  }

  Timestamp read_content(const FileDescriptor& file, std::size_t slot) {
    const ssize_t length = check_call(pread(file.get(), content_.data(), content_.size(), 0));
    if (length == 0) {
      return kZeroTag;
    }
    return length == std::ssize(content_) ? decode_slot(slot, content_) : kCorruptTag;
  }

  static bool set_modification_time(const std::string& path, Timestamp tag) {
    const timespec time{tag / kSecond, tag % kSecond};
    const std::array times{time, time};
    return check_existence(utimensat(AT_FDCWD, path.c_str(), times.data(), 0));
  }

  void publish_file(std::size_t slot, Timestamp tag) {
    const std::string temporary_path = directory_ + "/temporary";
    {
      const FileDescriptor file(
          check_call(open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC, 0644)));
      write_content(file, slot, tag);
    }  // Like a build tool, this ignores the result of close: the rename must not overtake the
       // data.
    if (get_slot_kind(slot) == SlotKind::kModificationTime) {
      set_modification_time(temporary_path, tag);
    }
    check_call(rename(temporary_path.c_str(), get_path(slot).c_str()));
  }

  void rename_entry(std::size_t slot, Timestamp tag) {
    const std::string path = get_path(slot);
    const std::string new_path = fmt::format("{}/{}", path, tag);
    if (const auto name = read_entry_name(path)) {
      check_call(rename(fmt::format("{}/{}", path, *name).c_str(), new_path.c_str()));
      return;
    }
    if (mkdir(path.c_str(), 0755) != 0 && errno != EEXIST) {
      check_call(-1);
    }
    check_call(symlink("target", new_path.c_str()));
  }

  // POSIX lets separate getdents calls miss or repeat a renamed entry, so this makes only one.
  static std::optional<Timestamp> read_entry_name(const std::string& path) {
    const FileDescriptor directory(open(path.c_str(), O_RDONLY | O_DIRECTORY));
    if (!check_existence(directory.get())) {
      return std::nullopt;
    }
    alignas(dirent64) std::array<char, 4096> buffer{};
    const ssize_t length = check_call(getdents64(directory.get(), buffer.data(), buffer.size()));
    std::optional<Timestamp> name;
    for (ssize_t offset = 0; offset < length;) {
      const auto* entry = reinterpret_cast<const dirent64*>(&buffer.at(offset));
      if (entry->d_name[0] != '.') {
        name = name ? kCorruptTag : std::strtoll(entry->d_name, nullptr, 10);
      }
      offset += entry->d_reclen;
    }
    return name;
  }

  std::string directory_;
  bool is_writer_;
  std::vector<std::byte> content_;
  std::array<FileDescriptor, kSlotCount> files_;
};

}  // namespace

Result<std::unique_ptr<Target>> open_mount_target(const TargetOptions& options) {
  return std::make_unique<MountTarget>(options);
}

}  // namespace ramvol::history
