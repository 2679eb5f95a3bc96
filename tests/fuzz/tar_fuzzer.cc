// Imports a tar stream that the input describes. A refused stream leaves an empty file system. An
// accepted one can be mounted by a writer, and its export imports as the same tree.
#include "fuzz/fuzz_input.h"
#include "unit/archive/test_archive.h"
#include "unit/fs/test_mount.h"

namespace ramvol {
namespace {

constexpr std::uint64_t kVolumeBytes = 512 * kKiB;

std::string read_path(FuzzReader& reader) {
  constexpr std::array kParts = {"a", "b", "/", "/", ".", "..", "\xff", "\xc3\xa9"};
  std::string path;
  for (int count = reader.read_byte() % 8; count > 0; --count) {
    path += kParts[reader.read_byte() % kParts.size()];
  }
  return path;
}

std::string read_decimal(FuzzReader& reader) {
  return std::to_string(static_cast<std::int64_t>(
      reader.read_number({4, 512, kPageSize, UINT32_MAX, kMaxFileBytes, INT64_MAX})));
}

std::string read_pax_value(FuzzReader& reader) {
  switch (reader.read_byte() % 6) {
    case 0:
      return read_path(reader);
    case 1:
      return read_decimal(reader);
    case 2: {
      std::string text = read_decimal(reader);
      const char separator = ",.\n"[reader.read_byte() % 3];
      for (int count = reader.read_byte() % 6; count > 0; --count) {
        text += separator + read_decimal(reader);
      }
      return text;
    }
    case 3:
      return std::string(reader.read_number({0, 255, 4095, 16 * kKiB, 64 * kKiB}) % (128 * kKiB),
                         'v');
    default:
      return std::string(to_string_view(reader.read_bytes(reader.read_byte() % 32)));
  }
}

// The header has a valid checksum, which the fuzzer could not guess.
std::string read_member(FuzzReader& reader) {
  constexpr std::array kKeys = {"path",
                                "linkpath",
                                "size",
                                "uid",
                                "mtime",
                                "ctime",
                                "hdrcharset",
                                "GNU.sparse.size",
                                "GNU.sparse.map",
                                "GNU.sparse.major",
                                "GNU.sparse.minor",
                                "GNU.sparse.realsize",
                                "GNU.sparse.name",
                                "GNU.sparse.offset",
                                "GNU.sparse.numbytes",
                                "SCHILY.xattr.user.a",
                                "SCHILY.xattr.trusted.%25 %3D\xff",
                                "LIBARCHIVE.xattr.user.%20%",
                                "SCHILY.acl.access",
                                "SCHILY.devmajor",
                                "SCHILY.realsize"};
  constexpr std::string_view kTypes = "0001234567xxxxgLKSDVMA";
  const char type = kTypes[reader.read_byte() % kTypes.size()];
  if (type == 'x') {
    std::vector<std::pair<std::string, std::string>> fields(1 + reader.read_byte() % 4);
    for (auto& [key, value] : fields) {
      key = kKeys[reader.read_byte() % kKeys.size()];
      value = read_pax_value(reader);
    }
    return make_pax_header(fields);
  }
  const std::string path = read_path(reader);
  const std::string link = read_path(reader);
  std::string member = make_member(type, path, read_pax_value(reader), link);
  for (int count = reader.read_byte() / 64; count > 0; --count) {
    const std::size_t offset = reader.read_record<std::uint16_t>() % kTarBlockBytes;
    member[offset] = static_cast<char>(reader.read_byte());
  }
  update_header_checksum(member);
  return member;
}

std::string describe_tree(TestMount& mount, InodeId directory_id) {
  std::map<std::string, std::string> descriptions;
  for (const auto& [name, status, cookie] : mount.list(directory_id)) {
    if (S_ISSOCK(status.mode)) {
      continue;
    }
    std::string& text = descriptions[name] =
        fmt::format("{:o} {} {} {} {} {} {} {} {} {}", status.mode, status.uid, status.gid,
                    status.size, status.link_count, status.page_count, status.device_number,
                    status.modification_time.seconds, status.modification_time.nanoseconds,
                    mount.file_system.get_tree().get_inode(status.inode_id).get_link_target());
    for (const auto& [key, value] : mount.read_extended_attributes(status.inode_id)) {
      text += fmt::format("{}={}", key, value);
    }
    if (S_ISDIR(status.mode)) {
      text += describe_tree(mount, status.inode_id);
    } else if (S_ISREG(status.mode)) {
      text +=
          mount.read(status.inode_id, status.size - std::min(status.size, 4 * kPageSize)).value();
    }
  }
  std::string description;
  for (const auto& [name, text] : descriptions) {
    description += fmt::format("{}({})", name, text);
  }
  return description;
}

}  // namespace

void fuzz_input(Bytes input) {
  FuzzReader reader(input);
  const std::string_view suffix = to_string_view(reader.read_bytes(reader.read_byte() / 128 * 600));
  std::string stream;
  for (int count = 0; count < 50 && !reader.is_empty(); ++count) {
    stream += read_member(reader);
  }
  MemoryVolume volume(kVolumeBytes);
  const Result<void> result = import_stream(volume, stream.append(suffix) + get_end_marker());
  TestMount writer(volume, /*is_writer=*/true);
  RAMVOL_CHECK(writer.load_result);
  const std::string description = describe_tree(writer, kRootInodeId);
  RAMVOL_CHECK(result || description.empty());
  volume.run_until_idle();
  if (result) {
    std::string exported_stream;
    RAMVOL_CHECK(export_stream(volume, exported_stream));
    MemoryVolume copy(2 * kVolumeBytes);
    const Result<void> copy_result = import_stream(copy, exported_stream);
    RAMVOL_CHECK(copy_result, "{}", copy_result.error().message);
    TestMount copy_reader(copy, /*is_writer=*/false);
    const std::string copy_description = describe_tree(copy_reader, kRootInodeId);
    RAMVOL_CHECK(copy_description == description, "{} differs from {}",
                 quote_name(copy_description), quote_name(description));
  }
}

}  // namespace ramvol
