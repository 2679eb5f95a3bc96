// The cluster secret and its file: 64 hexadecimal digits and an optional line ending.
#pragma once

#include <filesystem>

#include "base/key_ring.h"
#include "ramvol/error.h"

namespace ramvol {

Key generate_key();

// Writes a new secret with mode 0600. Fails with kAlreadyExists, and changes nothing, if `path`
// exists.
Result<Key> create_secret_file(const std::filesystem::path& path);

// Fails with kPermissionDenied if every user may read or write the file.
Result<Key> load_secret_file(const std::filesystem::path& path);

}  // namespace ramvol
