// Digests of the size, the holes and the data of local files.
//
// The digest is a chain of AES-GCM tags, and so a polynomial in a random key. Neither leaves this
// process, so two different contents of n blocks have the same digest with a probability of about
// n / 2^128, whoever chose them.
#pragma once

#include <sys/types.h>

#include <array>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/file_descriptor.h"
#include "fs/import/volume_builder.h"
#include "net/aes_gcm.h"

namespace ramvol {

using DigestKey = net::AesGcm::CipherKey;
DigestKey generate_digest_key();

struct FileDigest {
  ino_t local_id = 0;
  std::array<std::byte, net::AesGcm::kTagBytes> tag{};

  bool operator==(const FileDigest&) const = default;
};

// Not thread-safe.
class FileDigester {
 public:
  // Gets each part of the data in order, and returns whether to continue.
  using PartHandler =
      std::function<bool(std::uint64_t file_size, std::uint64_t offset, Bytes data)>;

  // `root` is a descriptor in the file system of the files.
  FileDigester(int root, const DigestKey& key);

  // `handle` is a struct file_handle. Returns nothing unless it is a regular file that has data and
  // can be read to its end. The file is closed during `handle_part`, so a deletion can free its
  // space at once.
  std::optional<FileDigest> read_file(const std::string& handle, const PartHandler& handle_part);
  // Returns the attributes of the file, if it still has the `digest` from read_file().
  std::optional<ImportedInode> verify_file(const std::string& handle, const FileDigest& digest);

 private:
  // Opens `file` from `handle`, and sets `status`.
  std::optional<FileDigest> compute_digest(const std::string& handle,
                                           const PartHandler& handle_part, FileDescriptor& file,
                                           struct stat& status);

  int root_;
  std::unique_ptr<net::AesGcm> cipher_;
  std::unique_ptr<std::byte[]> buffer_;
};

}  // namespace ramvol
