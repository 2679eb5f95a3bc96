// The records of a pax header that libarchive and GNU tar encode differently. This encoding is that
// of GNU tar and POSIX.
//
// libarchive escapes more bytes of an attribute's name than GNU tar restores, and restores none
// itself. It also takes the time -1.25 for -1 + 0.25 seconds.
#pragma once

#include <string>
#include <string_view>

#include "fs/import/volume_builder.h"

namespace ramvol {

inline constexpr std::size_t kTarBlockBytes = 512;

// In all functions, `headers` are the blocks of one member that precede its data.

// Sets the extended attributes of `inode`, and its times before 1970. Fails for a bad record.
Result<void> read_pax_records(std::string_view headers, ImportedInode& inode);

// `headers` come from libarchive, which was given no extended attribute. Returns them with those
// of `inode`, with its times before 1970, and with `added_records`.
std::string add_pax_records(std::string headers, const Inode& inode,
                            std::string added_records = "");

// Members whose blocks have all become zeros look like the padding after the end marker. So the
// first member of an export has a comment with the number of members, which other programs ignore.
std::string format_member_count_record(std::uint64_t member_count);
// Returns 0 without that record.
std::uint64_t read_member_count(std::string_view headers);

// Returns one record of a pax header, with its length.
std::string format_pax_record(std::string_view key, std::string_view value);

// Replaces the checksum of the header block at the start of `headers`.
void update_header_checksum(std::string& headers);

}  // namespace ramvol
