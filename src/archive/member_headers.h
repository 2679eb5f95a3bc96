// What GNU tar reads from the header blocks of a member, where libarchive can read something else.
#pragma once

#include "archive/pax_records.h"

namespace ramvol {

struct MemberHeaders {
  // Of the last global header. As in GNU tar, it replaces the earlier ones.
  std::optional<PaxRecords> global_records;
  PaxRecords records;
  std::uint32_t permissions = 0;
  bool is_sparse = false;
  // The length of the data in the stream, with a sparse map that precedes it.
  std::uint64_t stored_bytes = 0;
  // From the first block to the next member, or to the end marker if there is no member.
  std::uint64_t total_bytes = 0;
};

// `blocks` are those that libarchive has consumed for one header, so their checksums are right.
// Fails for headers that are invalid, or whose meaning depends on the program that reads them.
Result<MemberHeaders> parse_member_headers(std::string_view blocks);

}  // namespace ramvol
