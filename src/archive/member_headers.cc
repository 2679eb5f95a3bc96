#include "archive/member_headers.h"

#include <absl/strings/numbers.h>
#include <tar.h>

#include "archive/header_block.h"
#include "base/error.h"

namespace ramvol {
namespace {

constexpr char kMultiVolumeType = 'M';
constexpr char kSolarisAclType = 'A';

bool has_data_in_stream(char type) { return type < LNKTYPE || type > FIFOTYPE; }

bool is_sparse_record(const PaxRecords::value_type& record) {
  return record.first.starts_with("GNU.sparse.");
}

// Only owners and times can have a default.
Result<void> check_global_records(const PaxRecords& records) {
  for (const auto& record : records) {
    const std::string& key = record.first;
    if (key == "path" || key == "linkpath" || key == "size" || is_sparse_record(record) ||
        key.find(".xattr.") != std::string::npos || key.starts_with("SCHILY.acl.")) {
      return make_error(ErrorCode::kInvalidArgument, "a global pax header cannot set {}",
                        quote_name(key));
    }
  }
  return {};
}

Result<void> check_member_block(std::string_view block) {
  for (const TarField field :
       {tar_field::kMode, tar_field::kUid, tar_field::kGid, tar_field::kModificationTime}) {
    if (!parse_tar_number(block, field)) {
      return make_error(ErrorCode::kInvalidArgument, "its field {} is no number",
                        quote_name(get_tar_field(block, field)));
    }
  }
  const char type = block[tar_field::kType.offset];
  const std::string_view magic = get_tar_field(block, tar_field::kMagic);
  const bool is_gnu = magic == kGnuTarMagic;
  const bool has_ambiguous_prefix = magic.starts_with(TMAGIC) && magic[TMAGLEN - 1] != '\0' &&
                                    !is_gnu && block[tar_field::kPrefix.offset] != '\0';
  if (type == kMultiVolumeType || type == kSolarisAclType || (type == kSparseFileType && !is_gnu) ||
      has_ambiguous_prefix) {
    return make_error(ErrorCode::kInvalidArgument, "typeflag={} with magic={} is not supported",
                      quote_name({&type, 1}), quote_name(magic));
  }
  return {};
}

// `blocks` start with the member's own block, whose size field has `size`.
Result<void> read_member_block(std::string_view blocks, std::uint64_t size,
                               MemberHeaders& headers) {
  RAMVOL_RETURN_IF_ERROR(check_member_block(blocks));
  if (const auto text = find_pax_value(headers.records, "size");
      text && !absl::SimpleAtoi(std::string(*text), &size)) {
    return make_error(ErrorCode::kInvalidArgument, "its pax record size={} is invalid",
                      quote_name(*text));
  }
  const char type = blocks[tar_field::kType.offset];
  headers.permissions = parse_tar_number(blocks, tar_field::kMode).value_or(0) & ALLPERMS;
  headers.is_sparse =
      type == kSparseFileType || std::ranges::any_of(headers.records, is_sparse_record);
  headers.stored_bytes = has_data_in_stream(type) ? size : 0;
  headers.total_bytes += (type == kSparseFileType ? blocks.size() : kTarBlockBytes) +
                         round_up_to_tar_blocks(headers.stored_bytes);
  return {};
}

Result<void> read_extension(char type, std::string_view data, MemberHeaders& headers) {
  if (type != kPaxHeaderType && type != kGlobalHeaderType) {
    return {};
  }
  std::optional<PaxRecords> records = parse_pax_records(data);
  if (!records) {
    return make_error(ErrorCode::kInvalidArgument, "a pax record is invalid");
  }
  if (type == kGlobalHeaderType) {
    return check_global_records(headers.global_records.emplace(std::move(*records)));
  }
  headers.records = std::move(*records);
  return {};
}

}  // namespace

Result<MemberHeaders> parse_member_headers(std::string_view blocks) {
  MemberHeaders headers;
  std::string member_types;  // Of the extensions that apply only to this member.
  while (blocks.size() >= kTarBlockBytes && blocks.find_first_not_of('\0') < kTarBlockBytes) {
    const char stored_type = blocks[tar_field::kType.offset];
    const char type = stored_type == kSolarisPaxHeaderType ? kPaxHeaderType : stored_type;
    const std::int64_t size = parse_tar_number(blocks, tar_field::kSize).value_or(-1);
    if (size < 0 || (type == kLabelType && size > 0)) {
      return make_error(ErrorCode::kInvalidArgument, "its size field {} is invalid",
                        quote_name(get_tar_field(blocks, tar_field::kSize)));
    }
    if (type == kPaxHeaderType || type == kLongNameType || type == kLongLinkType) {
      if (member_types.find(type) != std::string::npos) {
        return make_error(ErrorCode::kInvalidArgument, "it has two blocks with typeflag={}", type);
      }
      member_types += type;
    } else if (type == kLabelType && !member_types.empty()) {
      return make_error(ErrorCode::kInvalidArgument, "a label has an extended header");
    } else if (type != kGlobalHeaderType && type != kLabelType) {
      return read_member_block(blocks, size, headers).map([&] { return std::move(headers); });
    }
    RAMVOL_RETURN_IF_ERROR(read_extension(type, blocks.substr(kTarBlockBytes, size), headers));
    const std::uint64_t length = kTarBlockBytes + round_up_to_tar_blocks(size);
    blocks.remove_prefix(std::min(blocks.size(), length));
    headers.total_bytes += length;
  }
  if (!member_types.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "no member follows its extended header");
  }
  return headers;
}

}  // namespace ramvol
