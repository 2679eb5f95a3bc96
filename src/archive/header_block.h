// The fields of a tar header block, in the layouts of POSIX and GNU tar.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.h"

namespace ramvol {

inline constexpr std::size_t kTarBlockBytes = 512;

struct TarField {
  std::size_t offset;
  std::size_t length;
};

namespace tar_field {

inline constexpr TarField kName{0, 100};
inline constexpr TarField kMode{100, 8};
inline constexpr TarField kUid{108, 8};
inline constexpr TarField kGid{116, 8};
inline constexpr TarField kSize{124, 12};
inline constexpr TarField kModificationTime{136, 12};
inline constexpr TarField kChecksum{148, 8};
inline constexpr TarField kType{156, 1};
inline constexpr TarField kLinkName{157, 100};
inline constexpr TarField kMagic{257, 8};
inline constexpr TarField kDeviceMajor{329, 8};
inline constexpr TarField kDeviceMinor{337, 8};
inline constexpr TarField kPrefix{345, 155};  // Only with kPosixTarMagic.
// Only with kGnuTarMagic. A nonzero byte after a map announces a block that continues it.
inline constexpr TarField kSparseMap{386, 96};
inline constexpr TarField kSparseFileSize{483, 12};
inline constexpr TarField kContinuedSparseMap{0, 504};  // In such a block.

}  // namespace tar_field

// The types that <tar.h> lacks.
inline constexpr char kPaxHeaderType = 'x';
inline constexpr char kSolarisPaxHeaderType = 'X';
inline constexpr char kGlobalHeaderType = 'g';
inline constexpr char kLongNameType = 'L';
inline constexpr char kLongLinkType = 'K';
inline constexpr char kLabelType = 'V';
inline constexpr char kSparseFileType = 'S';

inline constexpr std::string_view kPosixTarMagic{"ustar\00000", 8};
inline constexpr std::string_view kGnuTarMagic{"ustar  \0", 8};

inline std::uint64_t round_up_to_tar_blocks(std::uint64_t byte_count) {
  return divide_rounding_up(byte_count, kTarBlockBytes) * kTarBlockBytes;
}

inline std::string_view get_tar_field(std::string_view block, TarField field) {
  return block.substr(field.offset, field.length);
}

// Accepts octal digits and GNU tar's base 256.
std::optional<std::int64_t> parse_tar_number(std::string_view block, TarField field);

// Stores as much of `text` as fits.
void set_tar_text(std::string& block, TarField field, std::string_view text);
// Uses base 256 if octal digits cannot hold `value`.
void set_tar_number(std::string& block, TarField field, std::int64_t value);

// Replaces the checksum of the header block at the start of `headers`.
void update_header_checksum(std::string& headers);

}  // namespace ramvol
