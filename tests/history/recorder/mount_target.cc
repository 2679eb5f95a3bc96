// Each slot is a path, and exercises one of the kernel's caches. An absent path has kZeroTag.
#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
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
#include "recorder/shared_pages.h"
#include "recorder/slot_content.h"
#include "recorder/system_call.h"
#include "recorder/target.h"

namespace ramvol::history {
namespace {

enum class SlotKind : std::uint8_t {
  kOverwrittenFile,   // Written, truncated and read on an open descriptor, or open and sendfile.
  kSharedPage,        // See shared_pages.h.
  kReplacedFile,      // Published by rename, removed by unlink, read after a new open.
  kModificationTime,  // utimensat and stat. The time is the tag.
  kDirectoryEntry,    // rename and readdir. The name of the only entry is the tag.
  kSymbolicLink,      // Published by rename, read by readlink. The target is the tag.
  kAppendedFile,      // write and ftruncate, and lseek to the end, where the tag is.
  kMovedDirectory,    // rename, and stat of ".." from an open descriptor. Its atime is the tag.
  kStreamedFile,      // pwrite, and the last of several large sequential reads, where the tag is.
};

constexpr std::size_t kSlotKindCount = 9;
constexpr off_t kStreamReadBytes = 64 << 10;
constexpr off_t kStreamTagOffset = 2 * kStreamReadBytes;
constexpr unsigned kMaxKillDelayMicroseconds = 300;

Timestamp to_tag(const timespec& time) { return time.tv_sec * kSecond + time.tv_nsec; }

ErrorCode to_error_code(int error_number) {
  if (error_number == ENOSPC) {
    return ErrorCode::kNoSpace;
  }
  return error_number == ESTALE ? ErrorCode::kExpired : kIoError;
}

// With a pending signal, such as the recorder's SIGTERM, getdents64 returns only its first entry.
ssize_t read_entries_without_signals(int directory, std::span<char> buffer) {
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_BLOCK, &all_signals, &previous_signals);
  const ssize_t length = getdents64(directory, buffer.data(), buffer.size());
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  return check_call(length);
}

class MountTarget : public Target {
 public:
  explicit MountTarget(const TargetOptions& options) : options_(options) {}

  [[nodiscard]] TargetLimits get_limits() const override {
    return {.max_depth = 8, .completes_writes_at_once = true};
  }

  // Writes run on the calling thread, so their order is known.
  void submit_write(Record& record) override {
    run_operation(record, [&] {
      if (const std::optional<Change> change = write_slot(record.slots[0], record.tags[0])) {
        record.method = static_cast<std::uint8_t>(change->method);
        record.is_deferred = !acknowledger_.finish_change(*change);
      } else {
        record.kind = OperationKind::kRead;  // It changed nothing, and observed kZeroTag.
        set_read_flags(record);
      }
    });
  }

  void submit_read(Record& record) override {
    set_read_flags(record);
    const auto method = static_cast<AccessMethod>(random_() % 3);
    if (get_slot_kind(record.slots[0]) == SlotKind::kSharedPage) {
      record.method = static_cast<std::uint8_t>(method);
    }
    const auto run_read = [this, &record, method] {
      run_operation(record, [&] { record.tags[0] = read_slot(record, method); });
    };
    if (is_selected_(random_)) {
      concurrent_reads_.push_back(std::async(std::launch::async, run_read));
    } else {
      run_read();
    }
  }

  // The destructor of each future waits for its thread.
  void wait_for_completions() override { concurrent_reads_.clear(); }

 private:
  template <typename Function>
  void run_operation(Record& record, Function execute_calls) const {
    call_timer = CallTimer(record.invoke_time);
    try {
      execute_calls();
      call_timer.finish_operation(record);
      complete_record(record, kNoError);
    } catch (const std::system_error& error) {
      call_timer.finish_operation(record);
      record.is_space_error = is_space_error(record, get_cause(error));
      complete_record(record, to_error_code(error.code().value()));
      fmt::print(stderr, "invoke_time={} {}\n", record.invoke_time, error.what());
    }
  }

  // A denied sendfile gives EIO or EPERM, and SIGBUS counts as EIO.
  [[nodiscard]] bool is_space_error(const Record& record, int cause) const {
    if (record.kind == OperationKind::kWrite) {
      return cause == ENOSPC;
    }
    const SlotKind kind = get_slot_kind(record.slots[0]);
    return !options_.is_writer && (kind == SlotKind::kReplacedFile
                                       ? cause == ESTALE || cause == EIO || cause == EPERM
                                       : cause == ESTALE && (kind == SlotKind::kSymbolicLink ||
                                                             kind == SlotKind::kMovedDirectory));
  }

  [[nodiscard]] std::string get_path(std::size_t slot) const {
    return fmt::format("{}/slot-{}", options_.location, slot);
  }

  [[nodiscard]] SlotKind get_slot_kind(std::size_t slot) const {
    return options_.process_index == 0 ? static_cast<SlotKind>(slot % kSlotKindCount)
                                       : SlotKind::kSharedPage;
  }

  // In every mode, a write changes the kernel's page before the mount gets it.
  void set_read_flags(Record& record) const {
    const SlotKind kind = get_slot_kind(record.slots[0]);
    record.may_be_torn = options_.is_writer && kind == SlotKind::kOverwrittenFile;
    record.shows_own_writes =
        options_.mode >= WriterMode::kWriteBack || record.may_be_torn ||
        (options_.is_writer && (kind == SlotKind::kSharedPage || kind == SlotKind::kStreamedFile));
  }

  // Returns nothing if it has found kZeroTag, and had nothing to change.
  std::optional<Change> write_slot(std::size_t slot, Timestamp tag) {
    const std::string path = get_path(slot);
    switch (get_slot_kind(slot)) {
      case SlotKind::kSharedPage:
        return shared_pages_.write_slot(slot, tag);
      case SlotKind::kOverwrittenFile:
        return Change{LastCall::kDescriptorCall, overwrite_file(slot, tag)};
      case SlotKind::kAppendedFile:
        return Change{LastCall::kDescriptorCall, append_tag(slot, tag)};
      case SlotKind::kStreamedFile: {
        const int descriptor = check_call(open_once(slot, O_CREAT));
        check_call(pwrite(descriptor, &tag, sizeof(tag), kStreamTagOffset));
        return Change{LastCall::kDescriptorCall, descriptor};
      }
      case SlotKind::kMovedDirectory:
        move_directory(slot, tag);
        break;
      case SlotKind::kReplacedFile:
        if (tag == kZeroTag) {
          return check_existence(unlink(path.c_str())) ? std::optional(Change{}) : std::nullopt;
        }
        publish_file(slot, tag);
        break;
      case SlotKind::kModificationTime:
        if (!set_times(path, tag)) {
          publish_file(slot, tag);
        }
        break;
      case SlotKind::kDirectoryEntry:
        return rename_entry(slot, tag) ? std::optional(Change{}) : std::nullopt;
      case SlotKind::kSymbolicLink:
        publish_link(slot, tag);
        break;
    }
    return Change{};
  }

  Timestamp read_slot(Record& record, AccessMethod method) {
    const std::size_t slot = record.slots[0];
    const std::string path = get_path(slot);
    switch (get_slot_kind(slot)) {
      case SlotKind::kSharedPage:
        return shared_pages_.read_slot(record, method);
      case SlotKind::kOverwrittenFile: {  // Loads from a mapping would not be one atomic read.
        if (method == AccessMethod::kSendfile) {
          return read_path(slot, method).value_or(kZeroTag);
        }
        const int descriptor = open_once(slot);
        return check_existence(descriptor)
                   ? read_content(descriptor, slot, AccessMethod::kReadOrWrite)
                   : kZeroTag;
      }
      case SlotKind::kReplacedFile: {
        // A published file is never empty or zero.
        const std::optional<Timestamp> tag = read_path(slot, method);
        return tag == kZeroTag ? kCorruptTag : tag.value_or(kZeroTag);
      }
      case SlotKind::kModificationTime: {
        struct stat status{};
        return check_existence(stat(path.c_str(), &status)) ? to_tag(status.st_mtim) : kZeroTag;
      }
      case SlotKind::kAppendedFile:
        return read_last_tag(slot);
      case SlotKind::kStreamedFile:
        return read_end_of_stream(slot);
      case SlotKind::kMovedDirectory:
        return read_parent_time(slot);
      case SlotKind::kDirectoryEntry:
        return read_entry_name(path, /*overlaps_listing=*/method == AccessMethod::kMapping)
            .value_or(kZeroTag);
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

  Timestamp read_last_tag(std::size_t slot) {
    const int descriptor = open_once(slot);
    const off_t size = check_existence(descriptor) ? check_call(lseek(descriptor, 0, SEEK_END)) : 0;
    Timestamp tag = kZeroTag;  // It stays if the file is truncated between the two calls.
    if (size > 0) {
      check_call(pread(descriptor, &tag, sizeof(tag), size - off_t{sizeof(tag)}));
    }
    return tag;
  }

  // Then starts the stream again, so that the mount prefetches the tag before the next read.
  Timestamp read_end_of_stream(std::size_t slot) {
    const int descriptor = open_once(slot);
    if (!check_existence(descriptor)) {
      return kZeroTag;
    }
    std::vector<Timestamp> buffer(kStreamReadBytes / sizeof(Timestamp), kZeroTag);
    check_call(pread(descriptor, buffer.data(), kStreamReadBytes, kStreamTagOffset));
    const Timestamp tag = buffer[0];
    for (off_t offset = 0; offset < kStreamTagOffset; offset += kStreamReadBytes) {
      check_call(pread(descriptor, buffer.data(), kStreamReadBytes, offset));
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

  [[nodiscard]] std::vector<std::uint64_t> encode_content(std::size_t slot, Timestamp tag) const {
    std::vector<std::uint64_t> content(options_.slot_size / sizeof(std::uint64_t));
    encode_slot(slot, tag, std::as_writable_bytes(std::span(content)));
    return content;
  }

  // Returns the descriptor. After a truncation, an extension must not bring the old content back.
  int overwrite_file(std::size_t slot, Timestamp tag) {
    const int descriptor = check_call(open_once(slot, O_CREAT));
    if (tag != kZeroTag && options_.kills_writes) {
      run_with_unknown_outcome([&] { overwrite_in_killed_process(descriptor, slot, tag); });
      return descriptor;
    }
    if (tag != kZeroTag) {
      write_words(descriptor, 0, encode_content(slot, tag), is_selected_(random_));
      return descriptor;
    }
    check_call(ftruncate(descriptor, 0));
    if (is_selected_(random_)) {
      run_with_unknown_outcome([&] { check_call(ftruncate(descriptor, get_slot_size())); });
    }
    return descriptor;
  }

  // What the writer reads after fsync must be on the volume. So the write is repeated only if `tag`
  // is absent then, and in both cases the checker expects `tag` from all later reads.
  void overwrite_in_killed_process(int descriptor, std::size_t slot, Timestamp tag) {
    const std::vector<std::uint64_t> content = encode_content(slot, tag);
    const std::chrono::microseconds delay(random_() % kMaxKillDelayMicroseconds);
    std::optional<FileMapping> mapping;  // The mount drops a mapped file's pages in other ways.
    if (is_selected_(random_)) {
      mapping.emplace(descriptor, options_.slot_size, /*is_writable=*/true);
    }
    if (kill_writing_process(descriptor, content, delay)) {
      fmt::print(stderr, "killed the write of tag={}\n", tag);
    }
    check_call(fsync(descriptor));
    if (read_content(descriptor, slot, AccessMethod::kReadOrWrite) != tag) {
      write_words(descriptor, 0, content, /*uses_sendfile=*/false);
    }
  }

  // Returns the descriptor.
  int append_tag(std::size_t slot, Timestamp tag) {
    const int descriptor = check_call(open_once(slot, O_CREAT));
    if (tag == kZeroTag && is_selected_(random_)) {
      check_call(ftruncate(descriptor, 0));
    } else {
      const off_t size = check_call(lseek(descriptor, 0, SEEK_END));
      check_call(pwrite(descriptor, &tag, sizeof(tag), size));
    }
    return descriptor;
  }

  [[nodiscard]] off_t get_slot_size() const { return static_cast<off_t>(options_.slot_size); }

  [[nodiscard]] Timestamp read_content(int descriptor, std::size_t slot,
                                       AccessMethod method) const {
    std::vector<std::uint64_t> content = encode_content(slot, kZeroTag);
    const std::size_t length = read_words(descriptor, 0, content, method);
    return length == 0 || length == options_.slot_size
               ? decode_slot(slot, std::as_bytes(std::span(content)))
               : kCorruptTag;
  }

  // Opens the file again, so a mapping and sendfile must be current too.
  [[nodiscard]] std::optional<Timestamp> read_path(std::size_t slot, AccessMethod method) const {
    const FileDescriptor file(open(get_path(slot).c_str(), O_RDONLY));
    if (!check_existence(file.get())) {
      return std::nullopt;
    }
    return read_content(file.get(), slot, method);
  }

  static bool set_times(const std::string& path, Timestamp tag) {
    const timespec time{tag / kSecond, tag % kSecond};
    const std::array times{time, time};
    return check_existence(utimensat(AT_FDCWD, path.c_str(), times.data(), 0));
  }

  // Like a build tool, this ignores the result of close: the rename must not overtake the data.
  // Like the linker mold, it closes a mapped file before it stores.
  void write_temporary_file(const std::string& path, std::span<const std::uint64_t> content) {
    const bool uses_mapping = random_() % 3 == 0;
    const int flags = (uses_mapping ? O_RDWR : O_WRONLY) | O_CREAT | O_TRUNC;
    FileDescriptor file(check_call(open(path.c_str(), flags, 0644)));
    if (uses_mapping) {
      check_call(options_.reserves_space ? fallocate(file.get(), 0, 0, get_slot_size())
                                         : ftruncate(file.get(), get_slot_size()));
      FileMapping mapping(file.get(), options_.slot_size, /*is_writable=*/true);
      file = FileDescriptor();
      mapping.store_words(0, content);
    } else {
      write_words(file.get(), 0, content, is_selected_(random_));
    }
  }

  void publish_file(std::size_t slot, Timestamp tag) {
    const std::string temporary_path = options_.location + "/temporary";
    write_temporary_file(temporary_path, encode_content(slot, tag));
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

  // Returns false if the entry has that name already. The kernel would ignore the rename.
  bool rename_entry(std::size_t slot, Timestamp tag) {
    const std::string path = get_path(slot);
    const std::string new_path = fmt::format("{}/{}", path, tag);
    if (const auto name = read_entry_name(path)) {
      check_call(rename(fmt::format("{}/{}", path, *name).c_str(), new_path.c_str()));
      return *name != tag;
    }
    if (mkdir(path.c_str(), 0755) != 0 && errno != EEXIST) {
      check_call(-1);
    }
    check_call(symlink("target", new_path.c_str()));
    return true;
  }

  // POSIX lets separate getdents calls miss or repeat a renamed entry, so only one gets any.
  // With `overlaps_listing`, a whole other listing runs between "." and that call.
  static std::optional<Timestamp> read_entry_name(const std::string& path,
                                                  bool overlaps_listing = false) {
    const FileDescriptor directory(open(path.c_str(), O_RDONLY | O_DIRECTORY));
    if (!check_existence(directory.get())) {
      return std::nullopt;
    }
    alignas(dirent64) std::array<char, 4096> buffer{};
    if (overlaps_listing) {
      constexpr std::size_t kDotEntryBytes = 24;
      check_call(getdents64(directory.get(), buffer.data(), kDotEntryBytes));
      std::ignore = std::ranges::distance(std::filesystem::directory_iterator(path));
    }
    const ssize_t length = read_entries_without_signals(directory.get(), buffer);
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
  Acknowledger acknowledger_{options_};
  SharedPages shared_pages_{options_};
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
