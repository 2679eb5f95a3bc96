// The vocabulary of the file system: inode ids, attributes, callers and limits.
#pragma once

#include <sys/stat.h>

#include <cerrno>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <tl/expected.hpp>

#include "base/bytes.h"
#include "base/error.h"
#include "base/file_result.h"
#include "ramvol/volume_io.h"

namespace ramvol {

// Never reused within a volume. The data of a regular file is the stream with the same id.
using InodeId = std::uint64_t;
inline constexpr InodeId kRootInodeId = 1;
inline constexpr InodeId kFirstInodeId = 16;  // Lower stream ids are reserved for metadata.

inline constexpr std::size_t kMaxNameBytes = 255;
inline constexpr std::size_t kMaxLinkTargetBytes = 4095;
inline constexpr std::size_t kMaxLinkCount = 65000;
// The record of a value must fit into the journal space that SpaceBudget reserves for any change.
inline constexpr std::size_t kMaxExtendedAttributeValueBytes = 16 * kKiB;
// Of the records of one inode. The list of their names is then within the kernel's limit.
inline constexpr std::size_t kMaxExtendedAttributeBytes = 64 * kKiB;
inline constexpr std::size_t kMaxTransferBytes = 1 * kMiB;  // Of one read or write.
inline constexpr std::uint64_t kMaxFileBytes = kMaxStreamBytes;

template <typename T>
using FileCallback = std::function<void(FileResult<T>)>;

// Returns the errno value of an operation that fails because of the volume. ENOENT would make a
// deleted volume look like a missing file.
inline int get_file_errno(const Error& error) {
  return error.code == ErrorCode::kNotFound ? ESTALE : get_errno(error.code);
}

// Wall-clock time since 1970.
struct Timestamp {
  std::int64_t seconds = 0;
  std::int64_t nanoseconds = 0;

  bool operator==(const Timestamp&) const = default;
};

// The device_number of an incomplete regular file. Any other regular file has 0.
inline constexpr std::uint32_t kIncompleteFileMarker = 1;

// Stored on the volume as it is.
struct InodeAttributes {
  // Returns whether the writer has dropped mapped stores to holes of this file, because the volume
  // was full. No hole of such a file can be read or filled. See docs/design/incomplete-files.md.
  [[nodiscard]] bool is_incomplete() const {
    return S_ISREG(mode) && device_number == kIncompleteFileMarker;
  }

  InodeId inode_id = 0;
  std::uint64_t size = 0;
  Timestamp access_time;
  Timestamp modification_time;
  Timestamp change_time;
  std::uint32_t mode = 0;  // File type and permission bits.
  std::uint32_t uid = 0;
  std::uint32_t gid = 0;
  std::uint32_t device_number = 0;

  bool operator==(const InodeAttributes&) const = default;
};

struct FileStatus : InodeAttributes {
  std::uint64_t link_count = 0;
  std::uint64_t page_count = 0;
};

// The system call that an operation belongs to. The kernel has already checked its permissions.
struct Caller {
  std::uint32_t uid = 0;  // With `gid`, the owner of a new inode.
  std::uint32_t gid = 0;
  pid_t thread_id = 0;  // For WaitingCalls.
  // An earlier operation of the same system call has confirmed the write attachment, so a query
  // needs no round trip.
  bool has_confirmed = false;
  // The change is made through a descriptor, so WriterMode::kWriteBack defers its acknowledgement.
  bool defers_acknowledgement = false;
  // A write under O_SYNC or O_DSYNC, whose acknowledgement no mode defers.
  bool is_synchronous = false;
  // The data of the write is in the kernel's pages already. See FileSystem::end_refusal().
  bool has_cached_data = false;
  // Those pages can also hold mapped stores.
  bool is_file_mapped = false;
  int refusal_error = 0;  // The write must fail with this errno value, unless it is 0.
  // The change is the kernel's write-back of mapped stores. It completes before it is acknowledged.
  bool is_page_write_back = false;
  // A read that nobody waits for yet. It yields to other traffic, and on a reader it is not
  // confirmed: its result is only as recent as the tree during its callback.
  bool is_prefetch = false;
};

// A name in a directory.
struct EntryName {
  InodeId parent_id = 0;
  std::string name;

  bool operator==(const EntryName&) const = default;
};

struct DirectoryEntry {
  std::string name;
  FileStatus status;
  // A listing that resumes after this cookie skips and repeats no entry that existed throughout.
  std::uint64_t cookie = 0;
};

struct NewInode {
  std::uint32_t mode = 0;
  std::uint32_t device_number = 0;
  std::string link_target;
};

struct TimeChange {
  enum class Kind : std::uint8_t { kKeep, kNow, kExplicit };
  Kind kind = Kind::kKeep;
  Timestamp value;
};

struct AttributeChange {
  std::optional<std::uint32_t> mode;
  std::optional<std::uint32_t> uid;
  std::optional<std::uint32_t> gid;
  std::optional<std::uint64_t> size;
  TimeChange access_time;
  TimeChange modification_time;
};

struct ExtendedAttributeChange {
  std::string name;
  std::optional<std::string> value;  // None removes the attribute.
  bool must_exist = false;
  bool must_not_exist = false;
};

enum class RenameMode : std::uint8_t { kReplace, kNoReplace, kExchange };
enum class AllocateMode : std::uint8_t { kExtendSize, kKeepSize, kPunchHole };

struct FileSystemUsage {
  std::uint64_t total_pages = 0;
  std::uint64_t free_pages = 0;
  std::uint64_t free_data_pages = 0;  // Without the reserve for metadata.
  std::uint64_t inode_count = 0;
};

// How the local kernel uses an inode.
enum class InodeUse : std::uint8_t {
  kUnused,
  kReferenced,  // For example as a working directory.
  kOpen,
};

}  // namespace ramvol
