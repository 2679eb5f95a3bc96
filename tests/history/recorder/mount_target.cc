// Each slot is a path, and exercises one of the kernel's caches. An absent path has kZeroTag.
#include <dirent.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>
#include <filesystem>
#include <future>
#include <mutex>
#include <optional>
#include <random>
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
  kOverwrittenFile,   // pwrite and pread on an open descriptor, or open and sendfile.
  kReplacedFile,      // Published by rename, removed by unlink, read after a new open.
  kModificationTime,  // utimensat and stat. The time is the tag.
  kDirectoryEntry,    // rename and readdir. The name of the only entry is the tag.
  kSymbolicLink,      // Published by rename, read by readlink. The target is the tag.
  kAppendedFile,      // write, and lseek to the end of an open descriptor, where the tag is.
  kMovedDirectory,    // rename, and stat of ".." from an open descriptor. Its atime is the tag.
};

SlotKind get_slot_kind(std::size_t slot) { return static_cast<SlotKind>(slot % 7); }

// Returns the result of a system call, or throws its errno.
template <typename T>
T check_call(T result) {
  if (result < 0) {
    throw std::system_error(errno, std::generic_category());
  }
  return result;
}

// Returns false for ENOENT, and throws any other errno.
bool check_existence(ssize_t result) {
  return (result >= 0 || errno != ENOENT) && check_call(result) >= 0;
}

Timestamp to_tag(const timespec& time) { return time.tv_sec * kSecond + time.tv_nsec; }

class MountTarget : public Target {
 public:
  explicit MountTarget(const TargetOptions& options) : options_(options) {}

  [[nodiscard]] TargetLimits get_limits() const override { return {.max_depth = 8}; }

  // Writes run on the calling thread, so their order is known.
  void submit_write(Record& record) override {
    run_operation(record, [&] {
      if (!write_slot(record.slots[0], record.tags[0])) {
        record.kind = OperationKind::kRead;  // It changed nothing, and observed kZeroTag.
      }
    });
  }

  void submit_read(Record& record) override {
    const auto run_read = [this, &record, uses_page_cache = is_selected_(random_)] {
      run_operation(record, [&] { record.tags[0] = read_slot(record.slots[0], uses_page_cache); });
    };
    if (!options_.is_write_back && is_selected_(random_)) {
      concurrent_reads_.push_back(std::async(std::launch::async, run_read));
    } else {
      run_read();
    }
  }

  // The destructor of each future waits for its thread.
  void wait_for_completions() override { concurrent_reads_.clear(); }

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
    return fmt::format("{}/slot-{}", options_.location, slot);
  }

  // Every variant ends with a call that the mount acknowledges. Returns false for the
  // unlink of an absent file.
  bool write_slot(std::size_t slot, Timestamp tag) {
    const std::string path = get_path(slot);
    switch (get_slot_kind(slot)) {
      case SlotKind::kOverwrittenFile: {
        const int descriptor = check_call(open_once(slot, O_CREAT));
        write_content(descriptor, slot, tag);
        await_acknowledgement(descriptor);
        break;
      }
      case SlotKind::kAppendedFile: {
        const int descriptor = check_call(open_once(slot, O_CREAT));
        const off_t size = check_call(lseek(descriptor, 0, SEEK_END));
        check_call(pwrite(descriptor, &tag, sizeof(tag), size));
        await_acknowledgement(descriptor);
        break;
      }
      case SlotKind::kMovedDirectory:
        move_directory(slot, tag);
        break;
      case SlotKind::kReplacedFile:
        if (tag == kZeroTag) {
          return check_existence(unlink(path.c_str()));
        }
        publish_file(slot, tag);
        break;
      case SlotKind::kModificationTime:
        if (!set_times(path, tag)) {
          publish_file(slot, tag);
        }
        break;
      case SlotKind::kDirectoryEntry:
        rename_entry(slot, tag);
        break;
      case SlotKind::kSymbolicLink:
        publish_link(slot, tag);
        break;
    }
    return true;
  }

  Timestamp read_slot(std::size_t slot, bool uses_page_cache) {
    const std::string path = get_path(slot);
    switch (get_slot_kind(slot)) {
      case SlotKind::kOverwrittenFile: {
        if (uses_page_cache) {
          return read_path(slot, uses_page_cache).value_or(kZeroTag);
        }
        const int descriptor = open_once(slot);
        return check_existence(descriptor) ? read_content(descriptor, slot) : kZeroTag;
      }
      case SlotKind::kReplacedFile: {
        // A published file is never empty or zero.
        const std::optional<Timestamp> tag = read_path(slot, uses_page_cache);
        return tag == kZeroTag ? kCorruptTag : tag.value_or(kZeroTag);
      }
      case SlotKind::kModificationTime: {
        struct stat status{};
        return check_existence(stat(path.c_str(), &status)) ? to_tag(status.st_mtim) : kZeroTag;
      }
      case SlotKind::kAppendedFile:
        return read_last_tag(slot);
      case SlotKind::kMovedDirectory:
        return read_parent_time(slot);
      case SlotKind::kDirectoryEntry:
        return read_entry_name(path).value_or(kZeroTag);
      case SlotKind::kSymbolicLink: {
        std::array<char, 32> target{};
        return check_existence(readlink(path.c_str(), target.data(), target.size() - 1))
                   ? std::strtoll(target.data(), nullptr, 10)
                   : kZeroTag;
      }
    }
    return kCorruptTag;
  }

  // Returns a descriptor that stays open, or -1 with errno. No thread waits for another's open.
  int open_once(std::size_t slot, int flags = 0) {
    if (const std::lock_guard lock(mutex_); files_[slot].is_valid()) {
      return files_[slot].get();
    }
    FileDescriptor file(
        get_slot_kind(slot) == SlotKind::kMovedDirectory
            ? open_moved_directory(slot)
            : open(get_path(slot).c_str(), flags | (options_.is_writer ? O_RDWR : O_RDONLY), 0644));
    if (!file.is_valid()) {
      return -1;
    }
    const std::lock_guard lock(mutex_);
    if (!files_[slot].is_valid()) {
      files_[slot] = std::move(file);
    }
    return files_[slot].get();
  }

  // The error of fsync may belong to a later change, so it does not refuse this write.
  void await_acknowledgement(int descriptor) const {
    if (options_.is_write_back && fsync(descriptor) != 0) {
      throw std::system_error(EIO, std::generic_category(), fmt::format("fsync errno={}", errno));
    }
  }

  Timestamp read_last_tag(std::size_t slot) {
    const int descriptor = open_once(slot);
    const off_t size = check_existence(descriptor) ? check_call(lseek(descriptor, 0, SEEK_END)) : 0;
    Timestamp tag = size == 0 ? kZeroTag : kCorruptTag;
    if (size > 0) {
      check_call(pread(descriptor, &tag, sizeof(tag), size - off_t{sizeof(tag)}));
    }
    return tag;
  }

  // The slot holds one directory for each recent write, and exactly one of those holds "moved".
  void move_directory(std::size_t slot, Timestamp tag) const {
    const bool is_new = !check_existence(access(get_path(slot).c_str(), F_OK));
    const std::string root =
        is_new ? fmt::format("{}/new-{}", options_.location, read_clock()) : get_path(slot);
    std::string old_path;
    if (is_new) {
      check_call(mkdir(root.c_str(), 0755));
    }
    for (const std::filesystem::path& parent : std::filesystem::directory_iterator(root)) {
      if (check_existence(access((parent / "moved").c_str(), F_OK))) {
        old_path = parent / "moved";
      } else {
        check_call(rmdir(parent.c_str()));
      }
    }
    const std::string parent = fmt::format("{}/{}", root, read_clock());
    check_call(mkdir(parent.c_str(), 0755));
    set_times(parent, tag);
    if (is_new) {
      check_call(mkdir((parent + "/moved").c_str(), 0755));
      check_call(rename(root.c_str(), get_path(slot).c_str()));
    } else {
      check_call(rename(old_path.c_str(), (parent + "/moved").c_str()));
    }
  }

  [[nodiscard]] int open_moved_directory(std::size_t slot) const {
    while (access(get_path(slot).c_str(), F_OK) == 0) {
      for (const std::filesystem::path& parent :
           std::filesystem::directory_iterator(get_path(slot))) {
        if (const int descriptor = open((parent / "moved").c_str(), O_PATH);
            check_existence(descriptor)) {
          return descriptor;
        }
      }
    }
    return -1;
  }

  // The parent can be removed between the two steps of one call.
  Timestamp read_parent_time(std::size_t slot) {
    const int descriptor = open_once(slot);
    struct stat status{};
    if (!check_existence(descriptor)) {
      return kZeroTag;
    }
    while (!check_existence(fstatat(descriptor, "..", &status, 0))) {
    }
    return to_tag(status.st_atim);
  }

  void write_content(int descriptor, std::size_t slot, Timestamp tag) const {
    std::vector<std::byte> content(options_.slot_size);
    encode_slot(slot, tag, content);
    if (check_call(pwrite(descriptor, content.data(), content.size(), 0)) != std::ssize(content)) {
      throw std::system_error(EIO, std::generic_category(), "short write");
    }
  }

  [[nodiscard]] Timestamp read_content(int descriptor, std::size_t slot) const {
    std::vector<std::byte> content(options_.slot_size);
    const ssize_t length = check_call(pread(descriptor, content.data(), content.size(), 0));
    if (length == 0) {
      return kZeroTag;
    }
    return length == std::ssize(content) ? decode_slot(slot, content) : kCorruptTag;
  }

  // Reopens the file. sendfile reads the pages that a mapping would, but fails without a signal.
  [[nodiscard]] std::optional<Timestamp> read_path(std::size_t slot, bool uses_page_cache) const {
    const FileDescriptor file(open(get_path(slot).c_str(), O_RDONLY));
    if (!check_existence(file.get())) {
      return std::nullopt;
    }
    if (!uses_page_cache) {
      return read_content(file.get(), slot);
    }
    const FileDescriptor copy(check_call(memfd_create("slot", 0)));
    check_call(sendfile(copy.get(), file.get(), nullptr, options_.slot_size));
    return read_content(copy.get(), slot);
  }

  static bool set_times(const std::string& path, Timestamp tag) {
    const timespec time{tag / kSecond, tag % kSecond};
    const std::array times{time, time};
    return check_existence(utimensat(AT_FDCWD, path.c_str(), times.data(), 0));
  }

  void publish_file(std::size_t slot, Timestamp tag) {
    const std::string temporary_path = options_.location + "/temporary";
    {
      const FileDescriptor file(
          check_call(open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC, 0644)));
      write_content(file.get(), slot, tag);
    }  // Like a build tool, this ignores the result of close: the rename must not overtake the
       // data.
    if (get_slot_kind(slot) == SlotKind::kModificationTime) {
      set_times(temporary_path, tag);
    }
    check_call(rename(temporary_path.c_str(), get_path(slot).c_str()));
  }

  void publish_link(std::size_t slot, Timestamp tag) {
    const std::string temporary_path = fmt::format("{}/link-{}", options_.location, read_clock());
    check_call(symlink(std::to_string(tag).c_str(), temporary_path.c_str()));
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

  TargetOptions options_;
  std::mutex mutex_;  // For files_.
  std::array<FileDescriptor, kSlotCount> files_;
  std::minstd_rand random_{std::random_device{}()};
  std::bernoulli_distribution is_selected_{0.5};
  std::vector<std::future<void>> concurrent_reads_;
};

}  // namespace

Result<std::unique_ptr<Target>> open_mount_target(const TargetOptions& options) {
  return std::make_unique<MountTarget>(options);
}

}  // namespace ramvol::history
