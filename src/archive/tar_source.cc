#include "archive/tar_source.h"

#include <archive.h>
#include <archive_entry.h>
#include <sys/sysmacros.h>

#include <memory>

#include "archive/acl_permissions.h"
#include "archive/header_block.h"
#include "archive/member_headers.h"
#include "base/error.h"

namespace ramvol {
namespace {

constexpr std::size_t kInputBlockBytes = 256 * kKiB;

std::string_view get_member_text(const char* text) { return text != nullptr ? text : ""; }

// Returns the names in `path`, without ".".
Result<std::vector<std::string_view>> split_member_path(std::string_view path) {
  if (path.empty() || path.starts_with('/')) {
    return make_error(ErrorCode::kInvalidArgument, "a path is empty or absolute");
  }
  std::vector<std::string_view> names;
  while (!path.empty()) {
    const std::string_view name = path.substr(0, path.find('/'));
    path.remove_prefix(std::min(path.size(), name.size() + 1));
    if (name == "..") {
      return make_error(ErrorCode::kInvalidArgument, "a path contains \"..\"");
    }
    if (!name.empty() && name != ".") {
      names.push_back(name);
    }
  }
  return names;
}

// A pax record has the exact bytes, and precedence over a long name in any order.
std::string_view get_member_path(archive_entry* member, const MemberHeaders& headers) {
  return find_pax_value(headers.records, "GNU.sparse.name")
      .value_or(find_pax_value(headers.records, "path")
                    .value_or(get_member_text(archive_entry_pathname(member))));
}

std::string_view get_member_link(const char* link, const MemberHeaders& headers) {
  return find_pax_value(headers.records, "linkpath").value_or(get_member_text(link));
}

// libarchive frees a map that covers the whole file when it counts the regions. A reset before that
// would keep a pointer to it.
std::uint64_t count_sparse_data_bytes(archive_entry* member, bool has_data) {
  if (archive_entry_sparse_count(member) == 0) {
    return has_data ? archive_entry_size(member) : 0;
  }
  std::uint64_t byte_count = 0;
  archive_entry_sparse_reset(member);
  for (la_int64_t offset = 0, length = 0;
       archive_entry_sparse_next(member, &offset, &length) == ARCHIVE_OK;) {
    byte_count += length;
  }
  return byte_count;
}

Result<ImportedInode> convert_member(archive_entry* member, const MemberHeaders& headers,
                                     const PaxRecords& global_records,
                                     const Timestamp& import_time) {
  constexpr dev_t kMaxMajor = (1U << 12U) - 1;
  constexpr dev_t kMaxMinor = (1U << 20U) - 1;
  const std::uint64_t uid = archive_entry_uid(member);
  const std::uint64_t gid = archive_entry_gid(member);
  const dev_t major_number = archive_entry_rdevmajor(member);
  const dev_t minor_number = archive_entry_rdevminor(member);
  if (uid >= UINT32_MAX || gid >= UINT32_MAX || major_number > kMaxMajor ||
      minor_number > kMaxMinor) {
    return make_error(ErrorCode::kInvalidArgument,
                      "uid={}, gid={} or device={}:{} is out of Linux's range", uid, gid,
                      major_number, minor_number);
  }
  const Timestamp modification_time{archive_entry_mtime(member), archive_entry_mtime_nsec(member)};
  ImportedInode inode{
      {.size = headers.is_sparse ? static_cast<std::uint64_t>(archive_entry_size(member))
                                 : headers.stored_bytes,
       .access_time = archive_entry_atime_is_set(member) != 0
                          ? Timestamp{archive_entry_atime(member), archive_entry_atime_nsec(member)}
                          : modification_time,
       .modification_time = modification_time,
       .change_time = archive_entry_ctime_is_set(member) != 0
                          ? Timestamp{archive_entry_ctime(member), archive_entry_ctime_nsec(member)}
                          : import_time,
       .mode = archive_entry_filetype(member) | headers.permissions,
       .uid = static_cast<std::uint32_t>(uid),
       .gid = static_cast<std::uint32_t>(gid),
       .device_number = static_cast<std::uint32_t>(makedev(major_number, minor_number))}};
  if (S_ISLNK(inode.attributes.mode)) {
    inode.attributes.mode |= ACCESSPERMS;
    inode.link_target = get_member_link(archive_entry_symlink(member), headers);
  } else if (S_ISREG(inode.attributes.mode) && get_member_path(member, headers).ends_with('/')) {
    inode.attributes.mode = S_IFDIR | headers.permissions;
  }
  RAMVOL_RETURN_IF_ERROR(apply_pax_records(global_records, inode));
  RAMVOL_RETURN_IF_ERROR(apply_pax_records(headers.records, inode));
  RAMVOL_RETURN_IF_ERROR(restrict_mode_to_acl(member, inode));
  return inode;
}

class TarReader {
 public:
  TarReader(const TarSource::InputReader& read_input, const InodeAttributes& default_directory,
            VolumeBuilder& builder)
      : read_input_(read_input), default_directory_{default_directory}, builder_(builder) {}

  Result<void> read_members() {
    archive_read_support_format_tar(archive_.get());
    if (archive_read_open(archive_.get(), this, nullptr, read_block, nullptr) != ARCHIVE_OK) {
      return make_archive_error("the input is no uncompressed tar stream");
    }
    RAMVOL_RETURN_IF_ERROR(builder_.update_inode(kRootInodeId, default_directory_));
    archive_entry* member = nullptr;
    std::uint64_t member_count = 0;
    std::uint64_t declared_count = 0;
    for (int status = 0; (status = read_header(member)) != ARCHIVE_EOF;) {
      if (status != ARCHIVE_OK && !is_encoding_warning(status)) {
        return make_archive_error("the tar stream has a truncated or damaged header");
      }
      RAMVOL_RETURN_IF_ERROR(parse_headers());
      if (++member_count == 1) {
        declared_count = read_member_count(headers_.records);
      }
      const std::string_view path = get_member_path(member, headers_);
      if (const Result<void> result = import_member(member, path); !result) {
        return make_error(result.error().code, "cannot import member={}: {}", quote_name(path),
                          result.error().message);
      }
      if (archive_read_data_skip(archive_.get()) != ARCHIVE_OK) {
        return make_archive_error("the tar stream is truncated");
      }
      if (get_consumed_bytes() != get_member_end_offset()) {
        return make_error(ErrorCode::kInvalidArgument,
                          "cannot import member={}: its size contradicts its type or sparse map",
                          quote_name(path));
      }
    }
    RAMVOL_RETURN_IF_ERROR(parse_headers());  // A label or a global header needs no member.
    RAMVOL_RETURN_IF_ERROR(check_end_marker());
    if (member_count < declared_count) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the tar stream was exported with member_count={}, but ends after {}; a "
                        "header is damaged, or members were removed",
                        declared_count, member_count);
    }
    return {};
  }

 private:
  [[nodiscard]] std::uint64_t get_consumed_bytes() const {
    return archive_filter_bytes(archive_.get(), 0);
  }

  // Drops the input before `kept_offset`, and returns the next part. It is empty at the end.
  Result<std::string_view> read_input(std::uint64_t kept_offset) {
    window_.erase(0, kept_offset - window_offset_);
    window_offset_ = kept_offset;
    const std::size_t kept_bytes = window_.size();
    window_.resize(kept_bytes + kInputBlockBytes);
    const Result<std::size_t> length =
        read_input_(std::as_writable_bytes(std::span(window_)).subspan(kept_bytes));
    window_.resize(kept_bytes + length.value_or(0));
    RAMVOL_RETURN_IF_ERROR(length);
    if (const std::size_t index = window_.find_last_not_of('\0'); index != std::string::npos) {
      nonzero_end_offset_ = window_offset_ + index + 1;
    }
    return std::string_view(window_).substr(kept_bytes);
  }

  static la_ssize_t read_block(archive* /*archive*/, void* argument, const void** block) {
    auto& self = *static_cast<TarReader*>(argument);
    const Result<std::string_view> input =
        self.read_input(self.header_offset_ ? *self.header_offset_ : self.get_consumed_bytes());
    if (!input) {
      self.input_error_ = input.error();
      return -1;
    }
    *block = input->data();
    return std::ssize(*input);
  }

  int read_header(archive_entry*& member) {
    header_offset_ = get_consumed_bytes();
    const int status = archive_read_next_header(archive_.get(), &member);
    header_offset_.reset();
    return status;
  }

  // Must follow read_header(), before the member's data is read.
  Result<void> parse_headers() {
    const std::uint64_t offset = archive_read_header_position(archive_.get());
    Result<MemberHeaders> headers = parse_member_headers(
        std::string_view(window_).substr(offset - window_offset_, get_consumed_bytes() - offset));
    if (!headers) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the tar stream has an unsupported or damaged header at offset={}: {}",
                        offset, headers.error().message);
    }
    headers_ = std::move(*headers);
    if (headers_.global_records) {
      global_records_ = std::move(*headers_.global_records);
    }
    return {};
  }

  [[nodiscard]] std::uint64_t get_member_end_offset() const {
    return archive_read_header_position(archive_.get()) + headers_.total_bytes;
  }

  // libarchive takes the end of the input for the end of the stream, and so any header that was
  // overwritten with zeros.
  Result<void> check_end_marker() {
    const std::uint64_t offset = get_member_end_offset();
    for (bool has_input = true; has_input && nonzero_end_offset_ <= offset;) {
      const Result<std::string_view> input = read_input(window_offset_ + window_.size());
      RAMVOL_RETURN_IF_ERROR(input);
      has_input = !input->empty();
    }
    if (nonzero_end_offset_ > offset) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the tar stream has a damaged header at offset={}, or data after its end",
                        offset);
    }
    if (window_offset_ < offset + 2 * kTarBlockBytes) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the tar stream is truncated: it has no end marker at offset={}", offset);
    }
    return {};
  }

  [[nodiscard]] std::string_view get_archive_message() const {
    return get_member_text(archive_error_string(archive_.get()));
  }

  // In the C locale libarchive then keeps the bytes of the name. In a UTF-8 locale it would
  // normalize them.
  [[nodiscard]] bool is_encoding_warning(int status) const {
    return status == ARCHIVE_WARN &&
           get_archive_message().find("can't be converted from") != std::string_view::npos;
  }

  [[nodiscard]] tl::unexpected<Error> make_archive_error(std::string_view problem) const {
    return input_error_
               ? tl::unexpected(*input_error_)
               : make_error(ErrorCode::kInvalidArgument, "{} at offset={}: {}", problem,
                            archive_filter_bytes(archive_.get(), 0), get_archive_message());
  }

  // Returns null if `parent` is no directory, or has no such entry.
  [[nodiscard]] const Inode* find_child(const Inode* parent, std::string_view name) const {
    const Directory::Entry* entry =
        parent != nullptr && parent->directory ? parent->directory->find_entry(name) : nullptr;
    return entry != nullptr ? &builder_.get_tree().get_inode(entry->inode_id) : nullptr;
  }

  Result<const Inode*> create_directories(std::span<const std::string_view> names) {
    const Inode* directory = &builder_.get_tree().get_inode(kRootInodeId);
    for (const std::string_view name : names) {
      if (find_child(directory, name) == nullptr) {
        RAMVOL_RETURN_IF_ERROR(
            builder_.add_inode(default_directory_).and_then([&](InodeId inode_id) {
              return builder_.add_entry(directory->get_id(), name, inode_id);
            }));
      }
      directory = find_child(directory, name);
      if (!directory->directory) {
        return make_error(ErrorCode::kInvalidArgument,
                          "its path leads through {}, which is not a directory", quote_name(name));
      }
    }
    return directory;
  }

  Result<InodeId> find_link_target(archive_entry* member) {
    const std::string_view path = get_member_link(archive_entry_hardlink(member), headers_);
    const Result<std::vector<std::string_view>> names = split_member_path(path);
    RAMVOL_RETURN_IF_ERROR(names);
    const Inode* inode = &builder_.get_tree().get_inode(kRootInodeId);
    for (const std::string_view name : *names) {
      inode = find_child(inode, name);
    }
    if (inode == nullptr || inode->directory || archive_entry_size(member) != 0) {
      return make_error(ErrorCode::kInvalidArgument,
                        "a hard link must have no data, and its target={} must be an earlier "
                        "member that is no directory",
                        quote_name(path));
    }
    return inode->get_id();
  }

  // A sparse map is part of the untrusted input. Pages that two of its regions share are merged.
  // GNU tar expects each region at the start of a block, and libarchive right after the last one.
  Result<void> import_data(archive_entry* member, InodeId inode_id) {
    std::uint64_t data_bytes = 0;
    la_int64_t end_offset = 0;
    const void* block = nullptr;
    std::size_t length = 0;
    la_int64_t offset = 0;
    for (int status = 0; (status = archive_read_data_block(archive_.get(), &block, &length,
                                                           &offset)) != ARCHIVE_EOF;) {
      if (status != ARCHIVE_OK) {
        return make_archive_error("its data is truncated or damaged");
      }
      if (offset != end_offset &&
          (!headers_.is_sparse || offset < end_offset || data_bytes % kTarBlockBytes != 0)) {
        return make_error(ErrorCode::kInvalidArgument,
                          "its sparse map is unsupported or damaged at offset={}", offset);
      }
      RAMVOL_RETURN_IF_ERROR(builder_.write_data(
          inode_id, offset, Bytes(static_cast<const std::byte*>(block), length)));
      data_bytes += length;
      end_offset = offset + static_cast<la_int64_t>(length);
    }
    if (const std::uint64_t expected_bytes = headers_.is_sparse
                                                 ? count_sparse_data_bytes(member, data_bytes > 0)
                                                 : headers_.stored_bytes;
        data_bytes < expected_bytes) {
      return make_error(ErrorCode::kInvalidArgument, "it has {} of its {} bytes of data",
                        data_bytes, expected_bytes);
    }
    return {};
  }

  Result<InodeId> create_member_inode(archive_entry* member, const Inode* existing) {
    const Result<ImportedInode> inode = convert_member(member, headers_, global_records_,
                                                       default_directory_.attributes.change_time);
    RAMVOL_RETURN_IF_ERROR(inode);
    if (existing != nullptr && existing->directory && S_ISDIR(inode->attributes.mode)) {
      return builder_.update_inode(existing->get_id(), *inode).map([&] {
        return existing->get_id();
      });
    }
    return builder_.add_inode(*inode);
  }

  Result<void> import_member(archive_entry* member, std::string_view path) {
    const Result<std::vector<std::string_view>> names = split_member_path(path);
    RAMVOL_RETURN_IF_ERROR(names);
    const Result<const Inode*> parent =
        create_directories(std::span(*names).first(std::max<std::size_t>(names->size(), 1) - 1));
    RAMVOL_RETURN_IF_ERROR(parent);
    const Inode* existing = names->empty() ? *parent : find_child(*parent, names->back());
    const bool is_link = archive_entry_hardlink(member) != nullptr;
    const Result<InodeId> inode_id =
        is_link ? find_link_target(member) : create_member_inode(member, existing);
    RAMVOL_RETURN_IF_ERROR(inode_id);
    if (existing != nullptr) {
      if (existing->get_id() == *inode_id) {
        return {};
      }
      if (existing->directory) {
        return make_error(ErrorCode::kInvalidArgument, "it would replace a directory");
      }
      RAMVOL_RETURN_IF_ERROR(builder_.remove_entry((*parent)->get_id(), names->back()));
    }
    RAMVOL_RETURN_IF_ERROR(builder_.add_entry((*parent)->get_id(), names->back(), *inode_id));
    return !is_link && builder_.get_tree().get_inode(*inode_id).is_regular_file()
               ? import_data(member, *inode_id)
               : Result<void>();
  }

  const TarSource::InputReader& read_input_;
  ImportedInode default_directory_;
  VolumeBuilder& builder_;
  // The input from window_offset_ on. It has all that libarchive has not consumed, and the headers
  // of a member until its data is read.
  std::string window_;
  std::uint64_t window_offset_ = 0;
  std::optional<std::uint64_t> header_offset_ = 0;  // Set while headers are read.
  std::uint64_t nonzero_end_offset_ = 0;            // Only zeros have followed it.
  MemberHeaders headers_;                           // Of the current member.
  PaxRecords global_records_;
  std::optional<Error> input_error_;
  std::unique_ptr<archive, int (*)(archive*)> archive_{archive_read_new(), archive_read_free};
};

}  // namespace

Result<void> TarSource::read_tree(VolumeBuilder& builder) {
  return TarReader(read_input_, default_directory_, builder).read_members();
}

}  // namespace ramvol
