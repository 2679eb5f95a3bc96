// The directory of a local cluster: cluster.json, client.toml, secret, and NAME.log and NAME.pid
// for each node.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/file_descriptor.h"

namespace ramvol {

struct LocalNode {
  std::string name;
  std::string failure_domain;
  Address address;  // Has port 0 until the node's first anchor has started.
};

struct LocalClusterState {
  bool is_up = false;
  std::uint64_t segment_bytes = 0;
  std::size_t rack_count = 0;  // 0 if each node is its own failure domain.
  std::vector<LocalNode> nodes;
};

// Holds an exclusive lock, so the commands on one directory run one after another.
class LocalClusterDirectory {
 public:
  // Fails with kNotFound if `path` does not exist.
  static Result<LocalClusterDirectory> lock_directory(const std::filesystem::path& path);

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  [[nodiscard]] std::filesystem::path get_config_path() const { return path_ / "client.toml"; }
  [[nodiscard]] std::filesystem::path get_secret_path() const { return path_ / "secret"; }
  [[nodiscard]] std::filesystem::path get_log_path(const LocalNode& node) const;
  [[nodiscard]] std::filesystem::path get_pid_path(const LocalNode& node) const;

  // Fails with kNotFound if no cluster was ever started here.
  [[nodiscard]] Result<LocalClusterState> load_state() const;
  [[nodiscard]] Result<void> save_state(const LocalClusterState& state) const;

  // Lets other commands proceed. Only the path getters may be called afterwards.
  void unlock_directory() { lock_.reset(); }

 private:
  LocalClusterDirectory(std::filesystem::path path, FileDescriptor lock)
      : path_(std::move(path)), lock_(std::move(lock)) {}

  [[nodiscard]] std::filesystem::path get_state_path() const { return path_ / "cluster.json"; }

  std::filesystem::path path_;
  FileDescriptor lock_;
};

}  // namespace ramvol
