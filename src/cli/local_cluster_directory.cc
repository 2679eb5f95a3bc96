#include "cli/local_cluster_directory.h"

#include <fcntl.h>
#include <sys/file.h>

#include <nlohmann/json.hpp>

#include "base/bytes.h"
#include "base/error.h"
#include "base/small_file.h"

namespace ramvol {
namespace {

// Throws nlohmann::json::exception for malformed text.
Result<LocalClusterState> parse_state(const std::string& text) {
  const nlohmann::json json = nlohmann::json::parse(text);
  LocalClusterState state{.is_up = json.at("is_up"),
                          .segment_bytes = json.at("segment_bytes"),
                          .rack_count = json.at("rack_count")};
  for (const nlohmann::json& node : json.at("nodes")) {
    const Result<Address> address = resolve_address(node.at("address").get<std::string>());
    RAMVOL_RETURN_IF_ERROR(address);
    state.nodes.push_back({node.at("name"), node.at("failure_domain"), *address});
  }
  return state;
}

}  // namespace

Result<LocalClusterDirectory> LocalClusterDirectory::lock_directory(
    const std::filesystem::path& path) {
  FileDescriptor lock(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock.is_valid() && errno == ENOENT) {
    return make_error(ErrorCode::kNotFound, "dir=\"{}\" does not exist", path.string());
  }
  if (!lock.is_valid() || flock(lock.get(), LOCK_EX) != 0) {
    return make_system_error(fmt::format("cannot lock dir=\"{}\"", path.string()));
  }
  return LocalClusterDirectory(std::filesystem::canonical(path), std::move(lock));
}

std::filesystem::path LocalClusterDirectory::get_log_path(const LocalNode& node) const {
  return path_ / (node.name + ".log");
}

std::filesystem::path LocalClusterDirectory::get_pid_path(const LocalNode& node) const {
  return path_ / (node.name + ".pid");
}

Result<LocalClusterState> LocalClusterDirectory::load_state() const {
  if (access(get_state_path().c_str(), F_OK) != 0 && errno == ENOENT) {
    return make_error(ErrorCode::kNotFound,
                      "dir=\"{}\" holds no cluster; `ramvol cluster up` starts one",
                      path_.string());
  }
  try {
    return read_small_file(get_state_path(), "state", 1 * kMiB).and_then(parse_state);
  } catch (const nlohmann::json::exception& error) {
    return make_error(ErrorCode::kInvalidArgument, "\"{}\" is not the state of a local cluster: {}",
                      get_state_path().string(), error.what());
  }
}

Result<void> LocalClusterDirectory::save_state(const LocalClusterState& state) const {
  nlohmann::json nodes = nlohmann::json::array();
  for (const LocalNode& node : state.nodes) {
    nodes.push_back({{"name", node.name},
                     {"failure_domain", node.failure_domain},
                     {"address", format_address(node.address)}});
  }
  const nlohmann::json json = {{"is_up", state.is_up},
                               {"segment_bytes", state.segment_bytes},
                               {"rack_count", state.rack_count},
                               {"nodes", nodes}};
  return write_small_file(get_state_path(), json.dump(2) + "\n", 0644, ExistingFile::kReplace);
}

}  // namespace ramvol
