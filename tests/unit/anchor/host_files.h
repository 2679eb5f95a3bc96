// A temporary directory that stands in for the root directory with /proc and /sys.
#pragma once

#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <string>
#include <string_view>

namespace ramvol {

class HostFiles : public testing::Test {
 protected:
  ~HostFiles() override { std::filesystem::remove_all(root_); }

  void write_file(const std::string& name, std::string_view text) const {
    std::filesystem::create_directories((root_ / name).parent_path());
    std::ofstream(root_ / name) << text << '\n';
  }

  const std::filesystem::path root_ = testing::TempDir() + "host-" + std::to_string(getpid());
};

}  // namespace ramvol
