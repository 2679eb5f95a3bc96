#include "job/staging/file_digest.h"

#include <fcntl.h>
#include <openssl/rand.h>

#include "base/check.h"
#include "fs/import/local_file.h"

namespace ramvol {
namespace {

// A part stays in the CPU's cache between its read and its digest.
constexpr std::size_t kDigestPartBytes = 256 * kKiB;

// The associated data of a part.
struct DigestPartHeader {
  decltype(FileDigest::tag) previous_tag;
  std::uint64_t file_size;
  std::uint64_t offset;
};

FileDescriptor open_file_handle(int root, const std::string& handle,
                                int flags = O_RDONLY | O_NONBLOCK) {
  alignas(file_handle) std::array<char, sizeof(file_handle) + MAX_HANDLE_SZ> buffer{};
  handle.copy(buffer.data(), buffer.size());
  return FileDescriptor(
      open_by_handle_at(root, reinterpret_cast<file_handle*>(buffer.data()), flags | O_CLOEXEC));
}

}  // namespace

DigestKey generate_digest_key() {
  DigestKey key{};
  RAMVOL_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(key.data()), key.size()) == 1,
               "RAND_bytes has failed");
  return key;
}

FileDigester::FileDigester(int root, const DigestKey& key)
    : root_(root),
      cipher_(net::create_aes_gcm(key)),
      buffer_(
          std::make_unique_for_overwrite<std::byte[]>(kDigestPartBytes + net::AesGcm::kTagBytes)) {}

std::optional<FileDigest> FileDigester::read_file(const std::string& handle,
                                                  const PartHandler& handle_part) {
  // Opening a FIFO for reading would wake a writer that waits for its real reader.
  struct stat status{};
  if (fstat(open_file_handle(root_, handle, O_PATH).get(), &status) != 0 ||
      !S_ISREG(status.st_mode)) {
    return std::nullopt;
  }
  FileDescriptor file;
  return compute_digest(handle, handle_part, file, status);
}

std::optional<ImportedInode> FileDigester::verify_file(const std::string& handle,
                                                       const FileDigest& digest) {
  FileDescriptor file;
  struct stat status{};
  if (compute_digest(handle, {}, file, status) != digest) {
    return std::nullopt;
  }
  Result<ImportedInode> inode = read_local_inode(file.get(), status);
  return inode ? std::optional(std::move(*inode)) : std::nullopt;
}

std::optional<FileDigest> FileDigester::compute_digest(const std::string& handle,
                                                       const PartHandler& handle_part,
                                                       FileDescriptor& file, struct stat& status) {
  file = open_file_handle(root_, handle);
  if (fstat(file.get(), &status) != 0) {
    return std::nullopt;
  }
  const Result<std::vector<Extent>> extents = list_data_extents(file.get(), status);
  if (!extents || extents->empty()) {
    return std::nullopt;
  }
  const std::uint64_t size = status.st_size;
  FileDigest digest{status.st_ino};
  for (const Extent& extent : *extents) {
    const std::uint64_t end = extent.offset + extent.length;
    for (std::uint64_t offset = extent.offset; offset < end; offset += kDigestPartBytes) {
      const MutableBytes part(buffer_.get(), std::min(end - offset, kDigestPartBytes));
      if (!file.is_valid()) {
        file = open_file_handle(root_, handle);
      }
      if (!read_local_bytes(file.get(), offset, part)) {
        return std::nullopt;
      }
      if (handle_part) {
        file.reset();
        if (!handle_part(size, offset, part)) {
          return std::nullopt;
        }
      }
      const DigestPartHeader header{digest.tag, size, offset};
      cipher_->encrypt_parts({}, get_record_bytes(header), {{part}}, part.data());
      copy_bytes({part.data() + part.size(), digest.tag.size()}, digest.tag.data());
    }
  }
  return digest;
}

}  // namespace ramvol
