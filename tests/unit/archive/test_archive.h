// Tar streams in memory: their headers, their import and their export.
#pragma once

#include "archive/header_block.h"
#include "archive/pax_records.h"
#include "archive/tar_export.h"
#include "archive/tar_source.h"
#include "base/check.h"
#include "unit/fs/test_import.h"

namespace ramvol {

// Returns a ustar member. `type` is its typeflag.
inline std::string make_member(char type, std::string_view path, std::string_view data = {},
                               std::string_view link = {}) {
  std::string member(kTarBlockBytes, '\0');
  const auto set_field = [&](std::size_t offset, std::string_view text) {
    member.replace(offset, text.size(), text);
  };
  set_field(0, path.substr(0, 100));
  set_field(100, "0000644");
  set_field(124, fmt::format("{:011o}", data.size()));
  set_field(156, {&type, 1});
  set_field(157, link.substr(0, 100));
  set_field(257, "ustar");
  set_field(263, "00");
  update_header_checksum(member);
  member += data;
  member.resize(divide_rounding_up(member.size(), kTarBlockBytes) * kTarBlockBytes);
  return member;
}

// Returns the extended header that applies to the next member.
inline std::string make_pax_header(const std::vector<std::pair<std::string, std::string>>& fields) {
  std::string records;
  for (const auto& [key, value] : fields) {
    records += format_pax_record(key, value);
  }
  return make_member('x', "header", records);
}

inline std::string get_end_marker() { return std::string(2 * kTarBlockBytes, '\0'); }

// The input arrives in parts that are not aligned with its blocks.
inline Result<void> import_stream(MemoryVolume& volume, std::string_view stream) {
  const auto read_input = [&](MutableBytes buffer) {
    const std::string_view part = stream.substr(0, std::min<std::size_t>(buffer.size(), 10'000));
    copy_bytes(to_bytes(part), buffer.data());
    stream.remove_prefix(part.size());
    return part.size();
  };
  TarSource source(read_input, {.mode = S_IFDIR | 0755});
  return TestImport(volume).import_tree(source);
}

// Calls `handle_output` before each write to `stream`.
inline Result<ExportProgress> export_stream(
    MemoryVolume& volume, std::string& stream, const std::function<void()>& handle_output = [] {}) {
  return export_volume(volume.attach(/*is_writer=*/false),
                       {.get_time = [] { return Time(); },
                        .write_output = [&](Bytes bytes) -> Result<void> {
                          handle_output();
                          stream += to_string_view(bytes);
                          return {};
                        },
                        .wait_until =
                            [&](const std::function<bool()>& condition) {
                              while (!condition()) {
                                RAMVOL_CHECK(volume.run_step(), "the export never completes");
                              }
                            },
                        .report_progress = [](const ExportProgress&) {}});
}

}  // namespace ramvol
