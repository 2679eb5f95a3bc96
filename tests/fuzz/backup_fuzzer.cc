// The manifest and the images of a backup. A valid one is built from the input, and then damaged.
#include <set>

#include "backup/manifest.h"
#include "base/check.h"
#include "control/limits.h"
#include "fuzz/fuzz_input.h"

namespace ramvol {
namespace {

void damage_text(FuzzReader& reader, std::string& text) {
  for (int count = reader.read_byte() % 4; count > 0; --count) {
    const std::size_t offset = reader.read_record<std::uint16_t>() % (text.size() + 1);
    const std::size_t length = reader.read_byte() % 32;
    text.replace(offset, length, to_string_view(reader.read_bytes(reader.read_byte() % 32)));
  }
}

BackupTenant read_tenant(FuzzReader& reader) {
  BackupTenant tenant{std::string(1 + reader.read_byte() % 3, 't')};
  for (int count = reader.read_byte() % 5; count > 0; --count) {
    const std::uint8_t flags = reader.read_byte();
    BackupVolume& volume = tenant.volumes.emplace_back(BackupVolume{
        .id = reader.read_byte() % 8U,
        .name = std::string(flags >> 5U, 'v'),
        .is_block = (flags & 1U) != 0,
        .is_sealed = (flags & 2U) == 0,
        .size_bytes = reader.read_number({2 * kMiB, kMinFilesVolumeBytes, kMaxVolumeBytes}),
        .ttl_ns = static_cast<std::int64_t>(reader.read_number({0, 1'000'000'000})),
        .image = {reader.read_number({0, 512})}});
    for (int layer_count = reader.read_byte() % 40; layer_count > 0; --layer_count) {
      volume.layer_ids.push_back(reader.read_byte() % 8U);
    }
  }
  for (int count = reader.read_byte() % 3; count > 0; --count) {
    tenant.keys.push_back({std::string(reader.read_byte() % 3, 'k'),
                           reader.read_byte() % 8U,
                           1'000'000'000,
                           false,
                           {std::string(reader.read_byte(), '*')}});
  }
  return tenant;
}

void fuzz_manifest(FuzzReader& reader) {
  const bool keeps_checksum_valid = reader.read_byte() % 4 != 0;
  BackupManifest original;
  for (int count = reader.read_byte() % 3; count > 0; --count) {
    original.tenants.push_back(read_tenant(reader));
  }
  const std::string encoded = encode_manifest(original);
  std::string text = keeps_checksum_valid ? encoded.substr(encoded.find('\n') + 1) : encoded;
  damage_text(reader, text);
  const Result<BackupManifest> manifest =
      decode_manifest(keeps_checksum_valid ? add_manifest_header(text) : text);
  if (!manifest) {
    RAMVOL_CHECK(manifest.error().code == ErrorCode::kInvalidArgument);
    return;
  }
  RAMVOL_CHECK(decode_manifest(encode_manifest(*manifest)));
  for (const BackupTenant& tenant : manifest->tenants) {
    std::set<std::uint64_t> volume_ids;
    const auto is_known = [&](std::uint64_t volume_id) { return volume_ids.contains(volume_id); };
    for (const BackupVolume& volume : tenant.volumes) {
      RAMVOL_CHECK(std::ranges::all_of(volume.layer_ids, is_known));
      RAMVOL_CHECK(volume_ids.insert(volume.id).second);
    }
    RAMVOL_CHECK(std::ranges::all_of(tenant.keys, is_known, &BackupKey::volume_id));
  }
}

// The fuzzer could forge one checksum, but hardly also the digest.
void fuzz_image(FuzzReader& reader) {
  char* buffer = nullptr;
  std::size_t length = 0;
  std::FILE* output = open_memstream(&buffer, &length);
  PageImageWriter writer(output);
  PageKey key;
  for (int count = reader.read_byte() % 4; count >= 0; --count) {
    key = {key.stream_id + reader.read_byte() % 2, key.page_number + 1};
    std::array<std::byte, kPageSize> page{};
    const std::size_t offset = reader.read_byte() % 2 * (kPageSize - 16);
    std::ranges::copy(reader.read_bytes(16), page.begin() + offset);
    RAMVOL_CHECK(writer.write_page(key, page));
  }
  std::fclose(output);
  const std::string original(std::unique_ptr<char, void (*)(void*)>(buffer, free).get(), length);
  std::string text = original;
  damage_text(reader, text);
  std::FILE* input = fmemopen(text.data(), text.size(), "r");
  const Result<void> result = read_page_image(input, writer.get_summary(), [](PageKey, Bytes data) {
    RAMVOL_CHECK(!data.empty() && data.size() <= kPageSize);
    return Result<void>();
  });
  std::fclose(input);
  RAMVOL_CHECK(result.has_value() == (text == original));
}

}  // namespace

void fuzz_input(Bytes input) {
  FuzzReader reader(input);
  reader.read_byte() % 2 == 0 ? fuzz_manifest(reader) : fuzz_image(reader);
}

}  // namespace ramvol
