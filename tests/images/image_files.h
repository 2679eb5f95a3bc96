// The directories of stored images: one for each archive here, and one that this version writes.
// What an image contains is fixed once it is archived, so the tests may only be extended.
#pragma once

#include <gtest/gtest.h>

#include <filesystem>
#include <string>
#include <vector>

#include "base/small_file.h"

namespace ramvol {

inline void store_current_image(const std::string& name, const std::string& content) {
  const auto directory = std::filesystem::path(RAMVOL_IMAGE_DIRECTORY) / "current";
  std::filesystem::create_directories(directory);
  ASSERT_TRUE(write_small_file(directory / name, content, 0644, ExistingFile::kReplace));
}

inline std::string load_image(const std::filesystem::path& path) {
  return read_small_file(path, "image", std::size_t{1} << 28).value();
}

// An archive need not repeat the images whose format has not changed.
inline std::vector<std::filesystem::path> list_image_directories(const std::string& image_name) {
  const std::filesystem::directory_iterator entries(RAMVOL_IMAGE_DIRECTORY);
  std::vector<std::filesystem::path> directories(begin(entries), end(entries));
  std::erase_if(directories, [&](const auto& directory) {
    return !std::filesystem::exists(directory / image_name);
  });
  EXPECT_GE(directories.size(), 2) << "no archive was extracted";
  return directories;
}

// No two pages of the result are equal, and it compresses well.
inline std::string generate_text(const std::string& label, std::size_t length) {
  std::string text;
  while (text.size() < length) {
    text += label + std::to_string(text.size() / 1000);
  }
  return text.substr(0, length);
}

}  // namespace ramvol
