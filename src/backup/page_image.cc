#include "backup/page_image.h"

#include <array>
#include <optional>

#include "base/error.h"

namespace ramvol {
namespace {

struct ImagePageHeader {
  PageKey key;
  std::uint32_t length = 0;    // Of the data that follows, from 1 to kPageSize.
  std::uint32_t checksum = 0;  // CRC32C of the header with this field zero, and of the data.
};

std::uint32_t compute_page_checksum(ImagePageHeader header, Bytes data) {
  header.checksum = 0;
  return compute_crc32c(data, compute_crc32c(get_record_bytes(header)));
}

void add_to_summary(const ImagePageHeader& header, ImageSummary& summary) {
  constexpr std::uint64_t kMultiplier = 0x9e3779b97f4a7c15;  // Odd, so no checksum is ever lost.
  ++summary.page_count;
  summary.file_bytes += sizeof(header) + header.length;
  summary.digest = (summary.digest + header.checksum) * kMultiplier;
}

}  // namespace

Result<void> PageImageWriter::write_page(PageKey key, Bytes page) {
  const std::size_t length = to_string_view(page).find_last_not_of('\0') + 1;
  const Bytes data = page.first(std::max<std::size_t>(length, 1));
  ImagePageHeader header{key, static_cast<std::uint32_t>(data.size())};
  header.checksum = compute_page_checksum(header, data);
  add_to_summary(header, summary_);
  if (file_ != nullptr && (std::fwrite(&header, sizeof(header), 1, file_) != 1 ||
                           std::fwrite(data.data(), data.size(), 1, file_) != 1)) {
    return make_system_error("write the image");
  }
  return {};
}

Result<void> read_page_image(std::FILE* file, const ImageSummary& expected,
                             const PageVisitor& visit_page) {
  ImageSummary summary;
  const auto read_bytes = [&](void* destination, std::size_t length) -> Result<void> {
    if (std::fread(destination, length, 1, file) == 1) {
      return {};
    }
    return std::ferror(file) != 0
               ? make_system_error("read the image")
               : make_error(ErrorCode::kInvalidArgument,
                            "it is truncated in the page at offset={}, and should have {} bytes",
                            summary.file_bytes, expected.file_bytes);
  };
  std::array<std::byte, kPageSize> page{};
  for (std::optional<PageKey> previous_key; summary.page_count < expected.page_count;) {
    ImagePageHeader header;
    RAMVOL_RETURN_IF_ERROR(read_bytes(&header, sizeof(header)));
    const bool is_header_valid = header.length > 0 && header.length <= kPageSize &&
                                 header.key > previous_key &&
                                 header.key.page_number < kMaxStreamBytes / kPageSize;
    const Bytes data = Bytes(page).first(is_header_valid ? header.length : 0);
    if (is_header_valid) {
      RAMVOL_RETURN_IF_ERROR(read_bytes(page.data(), data.size()));
    }
    if (!is_header_valid || header.checksum != compute_page_checksum(header, data)) {
      return make_error(ErrorCode::kInvalidArgument, "the page at offset={} is damaged",
                        summary.file_bytes);
    }
    RAMVOL_RETURN_IF_ERROR(visit_page(header.key, data));
    add_to_summary(header, summary);
    previous_key = header.key;
  }
  if (summary != expected || std::fgetc(file) != EOF) {
    return make_error(ErrorCode::kInvalidArgument,
                      "its pages are not those that the manifest describes");
  }
  return {};
}

}  // namespace ramvol
