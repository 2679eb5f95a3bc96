#include "archive/tar_writer.h"

#include <sys/sysmacros.h>
#include <tar.h>

#include "archive/header_block.h"
#include "archive/pax_records.h"
#include "base/error.h"

namespace ramvol {
namespace {

constexpr std::size_t kSparseNumberBytes = 12;

struct DataRegion {
  std::uint64_t offset;
  std::uint64_t length;
};

// A file that ends with a hole has a last region without data.
std::vector<DataRegion> list_data_regions(const Inode& inode) {
  const std::uint64_t size = inode.attributes.size;
  std::vector<DataRegion> regions;
  std::uint64_t end = 0;
  inode.pages.visit_ranges({0, count_pages(size)}, [&](const StoredRange& range) {
    if (regions.empty() || range.first * kPageSize != end) {
      regions.push_back({range.first * kPageSize, 0});
    }
    end = std::min(range.end * kPageSize, size);
    regions.back().length = end - regions.back().offset;
  });
  if (end < size) {
    regions.push_back({size, 0});
  }
  return regions;
}

char get_member_type(std::uint32_t mode) {
  switch (mode & S_IFMT) {
    case S_IFDIR:
      return DIRTYPE;
    case S_IFLNK:
      return SYMTYPE;
    case S_IFCHR:
      return CHRTYPE;
    case S_IFBLK:
      return BLKTYPE;
    case S_IFIFO:
      return FIFOTYPE;
    default:
      return REGTYPE;
  }
}

// The block still needs its checksum.
std::string make_header_block(char type, std::string_view name, std::uint64_t size,
                              const InodeAttributes& attributes) {
  std::string block(kTarBlockBytes, '\0');
  block[tar_field::kType.offset] = type;
  set_tar_text(block, tar_field::kName, name);
  set_tar_text(block, tar_field::kMagic, type == kSparseFileType ? kGnuTarMagic : kPosixTarMagic);
  set_tar_number(block, tar_field::kSize, static_cast<std::int64_t>(size));
  set_tar_number(block, tar_field::kMode, attributes.mode & ALLPERMS);
  set_tar_number(block, tar_field::kUid, attributes.uid);
  set_tar_number(block, tar_field::kGid, attributes.gid);
  set_tar_number(block, tar_field::kModificationTime, attributes.modification_time.seconds);
  set_tar_number(block, tar_field::kDeviceMajor, major(attributes.device_number));
  set_tar_number(block, tar_field::kDeviceMinor, minor(attributes.device_number));
  return block;
}

// Fills the map of a header block, and appends the blocks that continue it.
void add_sparse_map(std::string& blocks, const std::vector<DataRegion>& regions) {
  std::size_t offset = tar_field::kSparseMap.offset;
  std::size_t end = offset + tar_field::kSparseMap.length;
  for (const DataRegion& region : regions) {
    if (offset == end) {
      blocks[end] = 1;
      offset = blocks.size();
      end = offset + tar_field::kContinuedSparseMap.length;
      blocks.append(kTarBlockBytes, '\0');
    }
    for (const std::uint64_t number : {region.offset, region.length}) {
      set_tar_number(blocks, {offset, kSparseNumberBytes}, static_cast<std::int64_t>(number));
      offset += kSparseNumberBytes;
    }
  }
}

// Returns a header that describes the next member, with its data.
std::string format_extension(char type, std::string_view data) {
  std::string blocks = make_header_block(
      type, type == kPaxHeaderType ? "././@PaxHeader" : "././@LongLink", data.size(), {});
  update_header_checksum(blocks);
  blocks.append(data).resize(round_up_to_tar_blocks(blocks.size()));
  return blocks;
}

// It fills one block, because Python accepts a stream that ends within a record.
std::string format_padding_record() {
  constexpr std::size_t kValueBytes = kTarBlockBytes - std::string_view("512 comment=\n").size();
  return format_pax_record("comment", std::string(kValueBytes, ' '));
}

// `lengths` are the distances from `offset` to the next header, and from there to each further one.
bool has_header_at_truncation_unit(std::uint64_t offset, std::span<const std::uint64_t> lengths) {
  return std::ranges::any_of(lengths, [&offset](std::uint64_t length) {
    offset += length;
    return offset % kTarTruncationUnitBytes == 0;
  });
}

}  // namespace

void TarWriter::declare_member_count(std::uint64_t member_count) {
  added_records_ = format_member_count_record(member_count);
}

Result<void> TarWriter::write_header(const std::string& path, const Inode& inode,
                                     const std::string& link_path) {
  const InodeAttributes& attributes = inode.attributes;
  const char type = link_path.empty() ? get_member_type(attributes.mode) : LNKTYPE;
  const std::string name = type == DIRTYPE ? path + '/' : path;
  const std::string link_name(type == LNKTYPE ? link_path : inode.get_link_target());
  const auto regions = type == REGTYPE ? list_data_regions(inode) : std::vector<DataRegion>();
  for (const DataRegion& region : regions) {
    missing_data_bytes_ += region.length;
  }
  const bool is_sparse = type == REGTYPE && missing_data_bytes_ < attributes.size;

  std::string member =
      make_header_block(is_sparse ? kSparseFileType : type, name, missing_data_bytes_, attributes);
  set_tar_text(member, tar_field::kLinkName, link_name);
  if (is_sparse) {
    set_tar_number(member, tar_field::kSparseFileSize, static_cast<std::int64_t>(attributes.size));
    add_sparse_map(member, regions);
  }
  update_header_checksum(member);
  const std::string long_link = link_name.size() > tar_field::kLinkName.length
                                    ? format_extension(kLongLinkType, link_name + '\0')
                                    : "";
  const std::string long_name =
      name.size() > tar_field::kName.length ? format_extension(kLongNameType, name + '\0') : "";

  std::string records = std::exchange(added_records_, "") + format_inode_records(inode);
  while (has_header_at_truncation_unit(
      stream_bytes_,
      std::array<std::uint64_t, 4>{kTarBlockBytes + round_up_to_tar_blocks(records.size()),
                                   long_link.size(), long_name.size(),
                                   member.size() + round_up_to_tar_blocks(missing_data_bytes_)})) {
    records.insert(0, format_padding_record());
  }
  return write_bytes(
      to_bytes(format_extension(kPaxHeaderType, records) + long_link + long_name + member));
}

Result<void> TarWriter::write_bytes(Bytes bytes) {
  stream_bytes_ += bytes.size();
  return write_output_(bytes);
}

Result<void> TarWriter::write_data(Bytes data) {
  missing_data_bytes_ -= data.size();
  RAMVOL_RETURN_IF_ERROR(write_bytes(data));
  const std::uint64_t padding_bytes = round_up_to_tar_blocks(stream_bytes_) - stream_bytes_;
  return write_bytes(to_bytes(std::string(padding_bytes, '\0')));
}

Result<void> TarWriter::finish_stream() {
  return write_bytes(to_bytes(std::string(2 * kTarBlockBytes, '\0')));
}

// A member whose data is incomplete fails by itself. After a complete one follows an invalid
// header, which Python notices only after an extended one.
void TarWriter::abort_stream() {
  if (missing_data_bytes_ == 0) {
    std::ignore = write_bytes(to_bytes(format_extension(kPaxHeaderType, format_padding_record()) +
                                       std::string(kTarBlockBytes, '!')));
  }
}

}  // namespace ramvol
