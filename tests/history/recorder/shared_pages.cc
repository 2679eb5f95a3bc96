#include "recorder/shared_pages.h"

#include <fcntl.h>
#include <unistd.h>

#include "recorder/system_call.h"

namespace ramvol::history {
namespace {

constexpr std::size_t kPageBytes = 4096;
constexpr std::size_t kWordBytes = sizeof(std::uint64_t);
constexpr std::size_t kMinFileBytes = kPageBytes + kSlotCount * kMaxProcessCount * kWordBytes;
static_assert(kMinFileBytes < 2 * kPageBytes, "truncations must reach the second page");

}  // namespace

Change SharedPages::write_slot(std::size_t slot, Timestamp tag) {
  return run_with_unknown_outcome([&] {
    if (!mapping_ || random_() % 16 == 0) {
      open_and_truncate();
    }
    return write_word(get_offset(slot), tag);
  });
}

Timestamp SharedPages::read_slot(Record& record, AccessMethod method) {
  const std::size_t slot = record.slots[0];
  const bool may_use_kept_file = method != AccessMethod::kMapping || options_.keeps_mapping;
  std::uint64_t word = kZeroTag;
  if (is_file_kept_ && may_use_kept_file && ++read_count_ % 2 == 0) {
    record.uses_kept_file = true;
    if (method == AccessMethod::kMapping) {
      mapping_.value().load_words(get_offset(slot), {&word, 1});
    } else {
      read_words(file_.get(), get_offset(slot), {&word, 1}, method);
    }
  } else if (FileDescriptor file(open(path_.c_str(), O_RDONLY)); check_existence(file.get())) {
    const std::size_t length = read_words(file.get(), get_offset(slot), {&word, 1}, method);
    if (length > 0 && !options_.is_writer) {
      keep_file(std::move(file));
    }
  }
  return static_cast<Timestamp>(word);
}

void SharedPages::keep_file(FileDescriptor file) {
  if (const std::lock_guard lock(mutex_); !is_file_kept_) {
    file_ = std::move(file);
    mapping_.emplace(file_.get(), kMinFileBytes, /*is_writable=*/false);
    is_file_kept_ = true;
  }
}

off_t SharedPages::get_offset(std::size_t slot) const {
  const std::size_t page_index = slot % 2;
  return static_cast<off_t>(page_index * kPageBytes +
                            (slot * kMaxProcessCount + options_.process_index) * kWordBytes);
}

void SharedPages::open_and_truncate() {
  mapping_.reset();
  file_ = FileDescriptor(check_call(open(path_.c_str(), O_RDWR | O_CREAT, 0644)));
  check_call(ftruncate(file_.get(), static_cast<off_t>(kMinFileBytes + random_() % kPageBytes)));
  if (options_.reserves_space) {
    check_call(fallocate(file_.get(), 0, 0, kMinFileBytes));
  }
  mapping_.emplace(file_.get(), kMinFileBytes, /*is_writable=*/true);
}

Change SharedPages::write_word(off_t offset, std::uint64_t word) {
  const int descriptor = file_.get();
  if (word == kZeroTag && random_() % 2 == 0) {
    check_call(TEMP_FAILURE_RETRY(
        fallocate(descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, kWordBytes)));
    return {LastCall::kDescriptorCall, descriptor, AccessMethod::kFallocate};
  }
  if (random_() % 2 == 0) {
    const bool uses_sendfile = random_() % 4 == 0;
    write_words(descriptor, offset, {&word, 1}, uses_sendfile);
    return {LastCall::kDescriptorCall, descriptor,
            uses_sendfile ? AccessMethod::kSendfile : AccessMethod::kReadOrWrite};
  }
  if (random_() % 4 == 0) {  // Closes before it stores, like the linker mold.
    FileMapping mapping(FileDescriptor(check_call(open(path_.c_str(), O_RDWR))).get(),
                        kMinFileBytes, /*is_writable=*/true);
    mapping.store_words(offset, {&word, 1});
    return {LastCall::kMunmap, descriptor, AccessMethod::kMapping};
  }
  FileMapping& mapping = mapping_.value();
  mapping.store_words(offset, {&word, 1});
  switch (random_() % 4) {
    case 0:
      mapping.synchronize_file();
      return {LastCall::kSync, descriptor, AccessMethod::kMapping};
    case 1:
      check_call(fsync(descriptor));
      return {LastCall::kSync, descriptor, AccessMethod::kMapping};
    default:
      close_duplicate(descriptor);
      return {LastCall::kClose, descriptor, AccessMethod::kMapping};
  }
}

}  // namespace ramvol::history
