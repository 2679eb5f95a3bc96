// Whole-file reads and atomic writes of configuration and secret files.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <string_view>

#include "ramvol/error.h"

namespace ramvol {

// `description` names the file in errors, such as "secret_file". A file that is missing or longer
// than `max_bytes` is kInvalidArgument, and one that this user may not read is kPermissionDenied.
Result<std::string> read_small_file(const std::filesystem::path& path, std::string_view description,
                                    std::size_t max_bytes);

enum class ExistingFile : bool { kKeep, kReplace };

// A reader sees all of `content` or none of it. With kKeep, an existing file is kAlreadyExists.
Result<void> write_small_file(const std::filesystem::path& path, std::string_view content,
                              mode_t mode, ExistingFile existing_file);

}  // namespace ramvol
