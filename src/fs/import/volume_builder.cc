#include "fs/import/volume_builder.h"

#include <absl/strings/escaping.h>

#include "base/check.h"
#include "base/error.h"
#include "base/units.h"
#include "fs/format/checkpoint_encoder.h"
#include "fs/index/index_encoder.h"
#include "fs/writer/space_budget.h"

namespace ramvol {
namespace {

Result<void> validate_imported_inode(const InodeAttributes& attributes,
                                     std::string_view link_target) {
  if (attributes.size > kMaxFileBytes) {
    return make_error(ErrorCode::kInvalidArgument, "size={} exceeds the limit of {}",
                      attributes.size, format_size(kMaxFileBytes));
  }
  if (S_ISLNK(attributes.mode) == link_target.empty() || link_target.size() > kMaxLinkTargetBytes ||
      link_target.find('\0') != std::string_view::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a link target has {} bytes, but must have 1 to {}, and no zero byte",
                      link_target.size(), kMaxLinkTargetBytes);
  }
  if (!are_attributes_valid(attributes)) {
    return make_error(ErrorCode::kInvalidArgument, "mode={:#o} or one of the times is invalid",
                      attributes.mode);
  }
  return {};
}

VolumeBuilder::DataReader make_memory_reader(std::uint64_t offset, const Bytes& bytes) {
  return [offset, &bytes](std::uint64_t part_offset, MutableBytes part) -> Result<void> {
    copy_bytes(bytes.subspan(part_offset - offset, part.size()), part.data());
    return {};
  };
}

}  // namespace

std::string quote_name(std::string_view name) {
  const std::string_view end = name.substr(name.size() - std::min(name.size(), kMaxNameBytes));
  return fmt::format("\"{}{}\"", end.size() < name.size() ? "..." : "",
                     absl::CHexEscape({end.data(), end.size()}));
}

bool is_stored_attribute_name(std::string_view name) {
  return name.starts_with("user.") || name.starts_with("trusted.") || name == "security.capability";
}

template <Record Body>
bool VolumeBuilder::apply_record(RecordType type, const Body& body, std::string_view text) {
  const RecordHeader header{type, static_cast<std::uint16_t>(sizeof(Body) + text.size())};
  record_.resize(get_record_size<Body>(text.size()));
  copy_bytes(to_bytes(text), copy_bytes(get_record_bytes(body),
                                        copy_bytes(get_record_bytes(header), record_.data())));
  return tree_.apply_records(record_, {});
}

Result<void> VolumeBuilder::check_quota() const {
  const SpaceBudget budget{total_pages_, tree_.get_page_count(), tree_.get_metadata_bytes()};
  if (budget.metadata_bytes > kMaxMetadataBytes) {
    return make_error(ErrorCode::kNoSpace, "the metadata of inode_count={} exceeds the limit of {}",
                      tree_.get_inodes().size(), format_size(kMaxMetadataBytes));
  }
  if (quota_ == ImportQuota::kGuaranteedByCaller || budget.is_within_quota(/*adds_data=*/false)) {
    return {};
  }
  return make_error(ErrorCode::kNoSpace, "the files so far need {}, which exceeds size={}",
                    format_size(budget.get_charged_pages() * kPageSize),
                    format_size(total_pages_ * kPageSize));
}

Result<void> VolumeBuilder::set_inode(RecordType type, InodeId inode_id,
                                      const ImportedInode& inode) {
  InodeAttributes attributes = inode.attributes;
  attributes.inode_id = inode_id;
  if (!S_ISREG(attributes.mode)) {
    attributes.size = inode.link_target.size();
  }
  if (!S_ISCHR(attributes.mode) && !S_ISBLK(attributes.mode)) {
    attributes.device_number = 0;
  }
  RAMVOL_RETURN_IF_ERROR(validate_imported_inode(attributes, inode.link_target));
  RAMVOL_CHECK(apply_record(type, attributes, inode.link_target), "inode_id={}", inode_id);
  for (const auto& [name, value] : inode.extended_attributes) {
    if (!is_stored_attribute_name(name)) {
      continue;
    }
    if (!ExtendedAttributes::is_valid_name(name) ||
        value.size() > kMaxExtendedAttributeValueBytes ||
        !apply_record(RecordType::kSetExtendedAttribute, inode_id,
                      encode_extended_attribute(name, value))) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the extended attribute {} of {} bytes exceeds a limit: {} bytes for a "
                        "name, {} for a value, and {} for all of one file",
                        quote_name(name), value.size(), kMaxNameBytes,
                        format_size(kMaxExtendedAttributeValueBytes),
                        format_size(kMaxExtendedAttributeBytes));
    }
    format_version_ = kExtendedAttributeFormatVersion;
  }
  return check_quota();
}

Result<InodeId> VolumeBuilder::add_inode(const ImportedInode& inode) {
  const InodeId inode_id = tree_.get_next_inode_id();
  return set_inode(RecordType::kCreateInode, inode_id, inode).map([inode_id] { return inode_id; });
}

Result<void> VolumeBuilder::update_inode(InodeId inode_id, const ImportedInode& inode) {
  return set_inode(RecordType::kUpdateInode, inode_id, inode);
}

Result<void> VolumeBuilder::add_entry(InodeId parent_id, std::string_view name, InodeId inode_id) {
  if (!is_valid_name(name)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a name of {} bytes is invalid; the limit is {} bytes", name.size(),
                      kMaxNameBytes);
  }
  if (tree_.get_inode(inode_id).parent_ids.size() >= kMaxLinkCount) {
    return make_error(ErrorCode::kInvalidArgument, "a file has more than {} hard links",
                      kMaxLinkCount);
  }
  const std::uint64_t cookie = tree_.get_next_cookie(*tree_.get_inode(parent_id).directory);
  if (!apply_record(RecordType::kAddEntry, EntryRecord{parent_id, inode_id, cookie}, name)) {
    return make_error(ErrorCode::kInvalidArgument, "name={} occurs twice in one directory",
                      quote_name(name));
  }
  return check_quota();
}

Result<void> VolumeBuilder::remove_entry(InodeId parent_id, std::string_view name) {
  const InodeId inode_id = tree_.get_inode(parent_id).directory->find_entry(name)->inode_id;
  RAMVOL_CHECK(apply_record(RecordType::kRemoveEntry, parent_id, name), "inode_id={}", inode_id);
  return tree_.get_inode(inode_id).is_orphan() ? delete_inode(inode_id) : Result<void>();
}

Result<void> VolumeBuilder::delete_inode(InodeId inode_id) {
  if (const std::uint64_t end_page = tree_.get_inode(inode_id).pages.get_end_page(); end_page > 0) {
    RAMVOL_RETURN_IF_ERROR(prepare_batch());
    batch_.operations.add_discard(inode_id, 0, end_page * kPageSize);
  }
  RAMVOL_CHECK(apply_record(RecordType::kDeleteInode, inode_id), "inode_id={}", inode_id);
  return {};
}

Result<void> VolumeBuilder::write_data(InodeId inode_id, std::uint64_t offset, std::uint64_t length,
                                       const DataReader& read_data) {
  const std::uint64_t size = tree_.get_inode(inode_id).attributes.size;
  if (offset > size || length > size - offset) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the data at offset={} with length={} is not within size={}", offset, length,
                      size);
  }
  if (length == 0) {
    return {};
  }
  const PageRange pages = get_touched_pages(offset, length);
  RAMVOL_CHECK(apply_record(RecordType::kAddPages, PageRecord{inode_id, pages.first, pages.end}),
               "inode_id={}", inode_id);
  RAMVOL_RETURN_IF_ERROR(check_quota());
  return write_stream({inode_id, offset, length}, read_data);
}

Result<void> VolumeBuilder::write_data(InodeId inode_id, std::uint64_t offset, Bytes data) {
  return write_data(inode_id, offset, data.size(), make_memory_reader(offset, data));
}

Result<void> VolumeBuilder::prepare_batch() {
  if (batch_.operations.get_operations().size() == kMaxBatchExtents ||
      batch_.operations.get_payload_bytes() + kPageSize > ImportBatch::kBufferBytes) {
    RAMVOL_RETURN_IF_ERROR(flush_batch());
  }
  if (batch_.buffer) {
    return {};
  }
  return sink_.acquire_batch().map([this](ImportBatch batch) { batch_ = std::move(batch); });
}

Result<void> VolumeBuilder::flush_batch() {
  return batch_.buffer ? sink_.submit_batch(std::exchange(batch_, {})) : Result<void>();
}

// An extent is split only between pages, so that no replica has to merge two parts of one.
Result<void> VolumeBuilder::write_stream(const Extent& extent, const DataReader& read_data) {
  const std::uint64_t end = extent.offset + extent.length;
  for (std::uint64_t offset = extent.offset; offset < end;) {
    RAMVOL_RETURN_IF_ERROR(prepare_batch());
    const std::size_t used_bytes = batch_.operations.get_payload_bytes();
    const std::uint64_t max_end = offset + ImportBatch::kBufferBytes - used_bytes;
    const std::uint64_t part_end = end <= max_end ? end : max_end / kPageSize * kPageSize;
    const MutableBytes part(batch_.buffer.get() + used_bytes, part_end - offset);
    RAMVOL_RETURN_IF_ERROR(read_data(offset, part));
    batch_.operations.add_borrowed_write(extent.stream_id, offset, part);
    offset = part_end;
  }
  return {};
}

Result<void> VolumeBuilder::write_bytes(std::uint64_t stream_id, std::uint64_t offset,
                                        Bytes bytes) {
  return write_stream({stream_id, offset, bytes.size()}, make_memory_reader(offset, bytes));
}

Result<void> VolumeBuilder::finish_volume() {
  RAMVOL_CHECK(tree_.get_orphan_ids().empty(), "orphan_count={}", tree_.get_orphan_ids().size());
  FrameEncoder frames;
  CheckpointEncoder encoder(tree_, frames);
  std::uint64_t checkpoint_bytes = 0;
  for (bool is_complete = false; !is_complete; frames = {}) {
    is_complete = encoder.encode_slice(ImportBatch::kBufferBytes);
    const Bytes slice = frames.finish_frames();
    RAMVOL_RETURN_IF_ERROR(
        write_bytes(get_journal_stream_id(kImportEpoch), checkpoint_bytes, slice));
    checkpoint_bytes += slice.size();
  }
  const Superblock superblock = make_superblock(format_version_, kImportEpoch, checkpoint_bytes);
  RAMVOL_RETURN_IF_ERROR(write_bytes(kSuperblockStreamId, 0, get_record_bytes(superblock)));
  RAMVOL_RETURN_IF_ERROR(write_index(superblock));
  return flush_batch();
}

// It must follow the superblock, since an empty file system has its journal in the same stream.
Result<void> VolumeBuilder::write_index(const Superblock& superblock) {
  if (tree_.get_metadata_bytes() < kMinIndexedMetadataBytes) {
    return {};
  }
  const std::vector<std::byte> index = encode_index(
      tree_, {.epoch = superblock.epoch, .journal_bytes = superblock.checkpoint_bytes});
  const SpaceBudget budget{total_pages_, tree_.get_page_count(), index.size()};
  if (index.empty() || budget.count_spare_pages(superblock.checkpoint_bytes) < 0) {
    return {};
  }
  const std::uint64_t stream_id = get_index_stream_id(superblock.epoch);
  RAMVOL_RETURN_IF_ERROR(
      write_bytes(stream_id, sizeof(IndexHeader), Bytes(index).subspan(sizeof(IndexHeader))));
  return write_bytes(stream_id, 0, Bytes(index).first(sizeof(IndexHeader)));
}

}  // namespace ramvol
