#include "archive/tar_writer.h"

#include <archive.h>
#include <archive_entry.h>

#include "archive/pax_records.h"
#include "base/error.h"

namespace ramvol {
namespace {

void set_member_attributes(archive_entry* member, const InodeAttributes& attributes) {
  archive_entry_set_mode(member, attributes.mode);
  archive_entry_set_uid(member, attributes.uid);
  archive_entry_set_gid(member, attributes.gid);
  archive_entry_set_atime(member, attributes.access_time.seconds,
                          attributes.access_time.nanoseconds);
  archive_entry_set_mtime(member, attributes.modification_time.seconds,
                          attributes.modification_time.nanoseconds);
  archive_entry_set_ctime(member, attributes.change_time.seconds,
                          attributes.change_time.nanoseconds);
  archive_entry_set_rdev(member, attributes.device_number);
}

// libarchive drops a map that covers the whole file. Its last element has no data, so that a file
// of one hole has a map too.
void set_member_size(archive_entry* member, const Inode& inode) {
  const std::uint64_t size = inode.attributes.size;
  archive_entry_set_size(member, static_cast<la_int64_t>(size));
  inode.pages.visit_ranges({0, count_pages(size)}, [&](const StoredRange& range) {
    const std::uint64_t offset = range.first * kPageSize;
    archive_entry_sparse_add_entry(
        member, static_cast<la_int64_t>(offset),
        static_cast<la_int64_t>(std::min(range.end * kPageSize, size) - offset));
  });
  if (size > 0 && !inode.pages.contains(count_pages(size) - 1)) {
    archive_entry_sparse_add_entry(member, static_cast<la_int64_t>(size), 0);
  }
}

}  // namespace

// The output has no blocking, so that it has all that precedes an abort.
TarWriter::TarWriter(OutputWriter write_output)
    : write_output_(std::move(write_output)),
      utf8_locale_(newlocale(LC_CTYPE_MASK, "C.UTF-8", nullptr)),
      archive_(archive_write_new(), archive_write_free) {
  const auto write_block = [](archive*, void* argument, const void* block,
                              std::size_t length) -> la_ssize_t {
    auto& self = *static_cast<TarWriter*>(argument);
    if (self.headers_) {
      self.headers_->append(static_cast<const char*>(block), length);
    } else if (!self.output_error_) {
      if (const auto result = self.write_output_({static_cast<const std::byte*>(block), length});
          !result) {
        self.output_error_ = result.error();
      }
    }
    return self.output_error_ ? -1 : static_cast<la_ssize_t>(length);
  };
  archive_write_set_format_pax(archive_.get());
  archive_write_set_bytes_per_block(archive_.get(), 0);
  archive_write_open(archive_.get(), this, nullptr, write_block, nullptr);
}

// Otherwise libarchive would complete the stream.
TarWriter::~TarWriter() {
  output_error_ = Error{ErrorCode::kSystem};
  archive_.reset();
  if (utf8_locale_ != nullptr) {
    freelocale(utf8_locale_);
  }
}

// The only warning is for a name that is not UTF-8, whose bytes are then written as they are.
Result<void> TarWriter::check_status(std::int64_t status) {
  if (output_error_) {
    return tl::unexpected(*output_error_);
  }
  if (status < ARCHIVE_WARN) {
    const char* message = archive_error_string(archive_.get());
    return make_error(ErrorCode::kSystem, "cannot write the tar stream: {}",
                      message != nullptr ? message : "libarchive gives no cause");
  }
  return {};
}

void TarWriter::declare_member_count(std::uint64_t member_count) {
  added_records_ = format_member_count_record(member_count);
}

Result<void> TarWriter::write_header(const std::string& path, const Inode& inode,
                                     const std::string& link_path) {
  RAMVOL_RETURN_IF_ERROR(skip_to_offset(member_size_));
  RAMVOL_RETURN_IF_ERROR(check_status(archive_write_finish_entry(archive_.get())));
  const std::unique_ptr<archive_entry, void (*)(archive_entry*)> member(archive_entry_new(),
                                                                        archive_entry_free);
  archive_entry_copy_pathname(member.get(), path.c_str());
  set_member_attributes(member.get(), inode.attributes);
  if (!link_path.empty()) {
    archive_entry_copy_hardlink(member.get(), link_path.c_str());
  } else {
    if (inode.is_regular_file()) {
      set_member_size(member.get(), inode);
    } else if (S_ISLNK(inode.attributes.mode)) {
      archive_entry_copy_symlink(member.get(), inode.link_target->c_str());
    }
  }
  member_offset_ = 0;
  member_size_ = archive_entry_size(member.get());
  missing_page_count_ = inode.pages.count_present({0, count_pages(member_size_)});
  // In the C locale, every name that is not ASCII would get a keyword that GNU tar warns of.
  const locale_t previous_locale = uselocale(utf8_locale_);
  headers_.emplace();
  const int status = archive_write_header(archive_.get(), member.get());
  uselocale(previous_locale);
  std::string headers = *std::exchange(headers_, std::nullopt);
  RAMVOL_RETURN_IF_ERROR(check_status(status));
  return write_output_(
      to_bytes(add_pax_records(std::move(headers), inode, std::exchange(added_records_, ""))));
}

// libarchive expects the bytes of a hole too, and drops them.
Result<void> TarWriter::skip_to_offset(std::uint64_t offset) {
  static const std::vector<std::byte> kZeros(1 * kMiB);
  while (member_offset_ < offset) {
    const std::size_t length = std::min(offset - member_offset_, kZeros.size());
    RAMVOL_RETURN_IF_ERROR(check_status(archive_write_data(archive_.get(), kZeros.data(), length)));
    member_offset_ += length;
  }
  return {};
}

Result<void> TarWriter::write_data(std::uint64_t offset, Bytes data) {
  RAMVOL_RETURN_IF_ERROR(skip_to_offset(offset));
  member_offset_ += data.size();
  missing_page_count_ -= count_pages(data.size());
  return check_status(archive_write_data(archive_.get(), data.data(), data.size()));
}

Result<void> TarWriter::finish_stream() {
  RAMVOL_RETURN_IF_ERROR(skip_to_offset(member_size_));
  return check_status(archive_write_close(archive_.get()));
}

// A member whose data is incomplete fails by itself. After a complete one follows an invalid
// header.
void TarWriter::abort_stream() {
  if (missing_page_count_ == 0 && skip_to_offset(member_size_) &&
      archive_write_finish_entry(archive_.get()) == ARCHIVE_OK) {
    std::ignore = write_output_(to_bytes(std::string(kTarBlockBytes, '!')));
  }
}

}  // namespace ramvol
