// The records of a pax header, in the encoding of GNU tar and POSIX.
//
// libarchive restores no escaped byte of an attribute's name, takes the time -1.25 for -1 + 0.25
// seconds, reads a damaged number as 0, and ignores global headers.
#pragma once

#include <string>
#include <string_view>

#include "fs/import/volume_builder.h"

namespace ramvol {

// Keys and values. Of two records with one key, the later counts.
using PaxRecords = std::vector<std::pair<std::string, std::string>>;

std::optional<PaxRecords> parse_pax_records(std::string_view text);
std::optional<std::string_view> find_pax_value(const PaxRecords& records, std::string_view key);

// Sets the owners, times and extended attributes that `records` have. Fails for a bad value.
Result<void> apply_pax_records(const PaxRecords& records, ImportedInode& inode);

// Returns one record of a pax header, with its length.
std::string format_pax_record(std::string_view key, std::string_view value);
// Returns the records of the times and extended attributes of `inode`.
std::string format_inode_records(const Inode& inode);

// Members whose blocks have all become zeros look like the padding after the end marker. So the
// first member of an export has a comment with the number of members, which other programs ignore.
std::string format_member_count_record(std::uint64_t member_count);
// Returns 0 without that record.
std::uint64_t read_member_count(const PaxRecords& records);

}  // namespace ramvol
