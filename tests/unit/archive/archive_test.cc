#include <gmock/gmock.h>

#include "unit/archive/test_archive.h"
#include "unit/fs/test_mount.h"

namespace ramvol {
namespace {

using testing::HasSubstr;

constexpr std::uint64_t kVolumeBytes = 16 * kMiB;

TreeContents import_and_read(const std::string& members) {
  MemoryVolume volume(kVolumeBytes);
  const Result<void> result = import_stream(volume, members + get_end_marker());
  EXPECT_TRUE(result) << result.error().message;
  return TestMount(volume, /*is_writer=*/false).read_tree();
}

void expect_refusal(const std::string& stream, const std::string& expected_text,
                    ErrorCode expected_code = ErrorCode::kInvalidArgument) {
  MemoryVolume volume(kVolumeBytes);
  const Result<void> result = import_stream(volume, stream);
  ASSERT_FALSE(result) << expected_text;
  EXPECT_EQ(result.error().code, expected_code) << result.error().message;
  EXPECT_THAT(result.error().message, HasSubstr(expected_text));
  EXPECT_EQ(TestMount(volume, /*is_writer=*/false).read_tree(), TreeContents());
}

TEST(TarSource, CreatesMissingDirectoriesAndLetsALaterMemberWin) {
  EXPECT_EQ(import_and_read(make_member('0', "./a//b/file", "first") +
                            make_member('1', "link", "", "a/b/file") +
                            make_member('1', "link", "", "link") + make_member('5', "a/") +
                            make_member('0', "a/b/file", "second") +
                            make_member('2', "c", "", "/etc") + make_member('5', "c")),
            (TreeContents{{"/a", "<directory>"},
                          {"/a/b", "<directory>"},
                          {"/a/b/file", "second"},
                          {"/c", "<directory>"},
                          {"/link", "first"}}));
}

TEST(TarSource, FreesThePagesOfAReplacedMember) {
  std::string members;
  for (char byte = 'a'; byte <= 'z'; ++byte) {
    members += make_member('0', "file", std::string(kMiB, byte));
  }
  EXPECT_EQ(import_and_read(members), (TreeContents{{"/file", std::string(kMiB, 'z')}}));
}

TEST(TarSource, KeepsTheBytesOfNames) {
  for (const std::string name : {"e\xcc\x81", "\xc3\xa9", "\xff\xfe"}) {
    EXPECT_EQ(import_and_read(make_pax_header({{"path", name}}) + make_member('0', "other", "x")),
              (TreeContents{{"/" + name, "x"}}));
  }
}

TEST(TarSource, RefusesHostileMembers) {
  const std::string file = make_member('0', "file", "data");
  const std::vector<std::pair<std::string, std::string>> cases = {
      {make_member('0', "../file"), "contains \"..\""},
      {make_member('0', "/file"), "absolute"},
      {make_member('0', "/\xe6"), "/\\xe6"},
      {make_member('2', "link", "", ".") + make_member('0', "link/file"), "not a directory"},
      {make_member('1', "link", "", "missing"), "earlier member"},
      {make_member('1', "link", "", "../file"), "contains \"..\""},
      {make_member('5', "a") + make_member('1', "a/link", "", "a"), "no directory"},
      {make_member('5', "a") + make_member('0', "a"), "replace a directory"},
      {make_member('2', ".", "", "/"), "replace a directory"},
      {make_member('2', "link"), "link target"},
      {make_pax_header({{"path", std::string(256, 'n')}}) + file, "255 bytes"},
      {make_pax_header({{"uid", "4294967296"}}) + file, "uid=4294967296"},
      {make_pax_header({{"size", "9000000000000"}}) + file, "size=9000000000000"},
      {make_pax_header({{"SCHILY.xattr.user.a", std::string(70'000, 'v')}}) + file, "user.a"},
      {make_pax_header({{"GNU.sparse.size", "4"}, {"GNU.sparse.map", "8,4"}}) + file, "size=4"},
      {make_member('x', "header", "not a record") + file, "damaged header"},
  };
  for (const auto& [members, expected_text] : cases) {
    expect_refusal(file + members + get_end_marker(), expected_text);
  }
}

TEST(TarSource, RefusesEveryTruncation) {
  const std::string stream = make_pax_header({{"path", "a/file"}}) +
                             make_member('0', "file", std::string(700, 'x')) +
                             make_member('5', "b") + get_end_marker();
  for (std::size_t length = 0; length < stream.size(); length += 128) {
    SCOPED_TRACE(length);
    expect_refusal(stream.substr(0, length), "");
  }
}

TEST(TarSource, RefusesAHeaderThatWasOverwritten) {
  const std::string file = make_member('0', "file", std::string(700, 'x'));
  for (const char byte : {'\0', 'x'}) {
    expect_refusal(
        file + std::string(kTarBlockBytes, byte) + file.substr(kTarBlockBytes) + get_end_marker(),
        "damaged header");
  }
}

TEST(TarSource, RefusesAZeroedHeaderOfAMemberWithoutData) {
  const std::string zeros(kTarBlockBytes, '\0');
  const std::string file = make_member('0', "file", "data");
  const std::string long_name = make_member('L', "././@LongLink", "name");
  const std::vector<std::string> cases = {zeros + file, zeros + zeros + file,
                                          long_name + zeros + file, long_name + zeros};
  for (const std::string& members : cases) {
    expect_refusal(file + members + get_end_marker(), "damaged header");
  }
}

TEST(TarSource, RefusesAnExportWhoseEndIsZeroedFromAnyHeaderOn) {
  MemoryVolume volume(kVolumeBytes);
  ASSERT_TRUE(import_stream(volume, make_member('0', "empty") + make_member('5', "directory") +
                                        make_member('0', "last") + get_end_marker()));
  std::string stream;
  ASSERT_TRUE(export_stream(volume, stream));
  const std::size_t end_offset = stream.size() - get_end_marker().size();
  for (std::size_t offset = 3 * kTarBlockBytes; offset < end_offset; offset += kTarBlockBytes) {
    MemoryVolume copy(kVolumeBytes);
    EXPECT_FALSE(
        import_stream(copy, stream.substr(0, offset) + std::string(stream.size() - offset, 0)))
        << "offset=" << offset;
  }
}

TEST(TarSource, PrefersTheExactAttributeNamesOfBsdtar) {
  MemoryVolume volume(kVolumeBytes);
  ASSERT_TRUE(import_stream(volume, make_pax_header({{"LIBARCHIVE.xattr.user.a%20%25", "dg"},
                                                     {"SCHILY.xattr.user.a%20%25", "v"}}) +
                                        make_member('0', "file") + get_end_marker()));
  TestMount reader(volume, /*is_writer=*/false);
  EXPECT_EQ(reader.read_extended_attributes(reader.look_up("file")->inode_id),
            (ExtendedAttributes::Values{{"user.a %", "v"}}));
}

TEST(TarSource, RefusesWhatAWriterCouldNotHaveStored) {
  expect_refusal(
      make_member('0', "file", std::string(kVolumeBytes - kPageSize, 'x')) + get_end_marker(),
      "exceeds size=16", ErrorCode::kNoSpace);
}

TEST(TarSource, ImportsAVeryDeepPath) {
  std::string path;
  for (int depth = 0; depth < 50'000; ++depth) {
    path += "d/";
  }
  MemoryVolume volume(kVolumeBytes);
  ASSERT_TRUE(import_stream(volume, make_pax_header({{"path", path + "file"}}) +
                                        make_member('0', "file") + get_end_marker()));
  TestMount reader(volume, /*is_writer=*/false);
  EXPECT_EQ(reader.file_system.get_tree().get_named_size().inode_count, 50'002);
}

std::string replace_field(std::string member, std::size_t offset, std::string_view text) {
  update_header_checksum(member.replace(offset, text.size(), text));
  return member;
}

std::string make_global_header(std::string_view key, std::string_view value) {
  return make_member('g', "global", format_pax_record(key, value));
}

TEST(TarSource, AppliesTheLastGlobalHeaderUnlessAMemberOverridesIt) {
  MemoryVolume volume(kVolumeBytes);
  ASSERT_TRUE(import_stream(volume, make_global_header("uid", "7") + make_member('0', "a") +
                                        make_pax_header({{"uid", "8"}}) + make_member('0', "b") +
                                        make_member('0', "c") + make_global_header("mtime", "9.5") +
                                        make_member('0', "d") + get_end_marker()));
  TestMount reader(volume, /*is_writer=*/false);
  for (const auto& [name, expected_uid] : {std::pair{"a", 7}, {"b", 8}, {"c", 7}, {"d", 0}}) {
    EXPECT_EQ(reader.look_up(name)->uid, expected_uid) << name;
  }
  EXPECT_EQ(reader.look_up("d")->modification_time, (Timestamp{9, 500'000'000}));
}

TEST(TarSource, AcceptsALabelOrAGlobalHeaderWithoutAMember) {
  for (const std::string& header : {make_member('V', "label"), make_global_header("comment", "")}) {
    EXPECT_EQ(import_and_read(header), TreeContents());
    EXPECT_EQ(import_and_read(make_member('0', "a") + header), (TreeContents{{"/a", ""}}));
    expect_refusal(header, "no end marker");
  }
}

TEST(TarSource, ReadsNamesAndSizesAsGnuTarDoes) {
  const std::string file = make_member('0', "file", "data");
  const std::string gnu_file = replace_field(file, tar_field::kMagic.offset, kGnuTarMagic);
  for (const std::string& members :
       {replace_field(gnu_file, tar_field::kSparseFileSize.offset, "7777"),
        make_pax_header({{"SCHILY.realsize", "99"}}) + file,
        make_pax_header({{"GNU.sparse.size", "4"}, {"GNU.sparse.map", "0,4"}}) + file,
        make_member('L', "long", "other") + make_pax_header({{"path", "file"}}) + file}) {
    EXPECT_EQ(import_and_read(members), (TreeContents{{"/file", "data"}}));
  }
  EXPECT_EQ(import_and_read(make_pax_header({{"path", "\xc3\xa9/"}}) + make_member('0', "other")),
            (TreeContents{{"/\xc3\xa9", "<directory>"}}));
}

TEST(TarSource, RefusesHeadersThatProgramsReadDifferently) {
  const std::string file = make_member('0', "file", "data");
  const std::string gnu_file = replace_field(file, tar_field::kMagic.offset, kGnuTarMagic);
  const auto make_sparse_header = [](const char* map) {
    return make_pax_header({{"GNU.sparse.size", "99"}, {"GNU.sparse.map", map}});
  };
  const std::vector<std::pair<std::string, std::string>> cases = {
      {make_global_header("path", "other") + file, "global pax header"},
      {make_pax_header({{"path", "a"}}) + make_pax_header({{"path", "b"}}) + file, "header"},
      {make_member('L', "long", "a") + make_member('L', "long", "b") + file, "two blocks"},
      {make_pax_header({{"uid", "x"}}) + file, "\"uid\"=\"x\""},
      {make_pax_header({{"mtime", "1e9"}}) + file, "\"mtime\"=\"1e9\""},
      {make_pax_header({{"size", "512"}}) + make_member('5', "a") + make_member('0', "b"), "type"},
      {replace_field(file, tar_field::kUid.offset + 1, "000007"), "no number"},
      {make_member('S', "file", "data"), "typeflag"},
      {replace_field(make_member('M', "file", "data"), tar_field::kMode.offset, "01"), "typeflag"},
      {replace_field(gnu_file, tar_field::kSparseMap.offset, "000000000001000000000003"), "map"},
      {make_sparse_header("0,2,8,2") + file, "sparse map"},
      {make_sparse_header("0,8") + file, "4 of its 8 bytes"},
      {make_sparse_header("0,99") + file, "4 of its 99 bytes"},
      {make_sparse_header("0,0") + make_member('0', "a", make_member('0', "b")), "sparse map"},
  };
  for (const auto& [members, expected_text] : cases) {
    expect_refusal(file + members + get_end_marker(), expected_text);
  }
}

TEST(TarExport, KeepsHolesAndTheLayersOfAClone) {
  const auto parent = std::make_shared<MemoryVolume>(kVolumeBytes);
  ASSERT_TRUE(import_stream(
      *parent, make_member('0', "file", std::string(3 * kPageSize, 'p')) + get_end_marker()));
  const std::shared_ptr<MemoryVolume> clone = MemoryVolume::create_clone(parent);
  TestMount writer(*clone, /*is_writer=*/true);
  const InodeId file_id = writer.look_up("file")->inode_id;
  ASSERT_TRUE(writer.write(file_id, kPageSize, std::string(kPageSize, 'c')));
  ASSERT_TRUE(writer.write(file_id, 100 * kPageSize, "end"));
  ASSERT_TRUE(writer.call(&FileSystem::change_attributes, writer.create("hole")->inode_id,
                          AttributeChange{.size = 10'000}));

  std::string stream;
  ASSERT_TRUE(export_stream(*clone, stream));
  MemoryVolume copy(kVolumeBytes);
  ASSERT_TRUE(import_stream(copy, stream));

  TestMount reader(copy, /*is_writer=*/false);
  EXPECT_EQ(reader.read_tree(), writer.read_tree());
  EXPECT_EQ(reader.look_up("file")->page_count, 4);
  EXPECT_EQ(reader.look_up("hole")->page_count, 0);
}

TEST(TarExport, FailsAndInvalidatesTheStreamIfTheVolumeIsWritten) {
  MemoryVolume volume(kVolumeBytes);
  TestMount writer(volume, /*is_writer=*/true);
  const InodeId file_id = writer.create("file")->inode_id;
  ASSERT_TRUE(writer.write(file_id, 0, "old"));

  std::string stream;
  const Result<ExportProgress> result = export_stream(volume, stream, [&] {
    if (stream.empty()) {
      ASSERT_TRUE(writer.write(file_id, 0, "new"));
    }
  });

  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kBusy);
  expect_refusal(stream + get_end_marker(), "damaged header");
}

}  // namespace
}  // namespace ramvol
