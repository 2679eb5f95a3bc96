#include "controller/membership/node_directory.h"

#include "wire/node_cache.h"

namespace ramvol {

control::NodeDirectory make_node_directory(ClusterState& state, std::uint32_t known_digest) {
  std::string entries;
  for (const auto& [incarnation, node] : state.get_nodes()) {
    if (!node.is_gone()) {
      const NodeEntry entry{incarnation, node.address, node.is_available(), node.record.cell()};
      entries += to_string_view(get_record_bytes(entry));
    }
  }
  control::NodeDirectory directory;
  if (compute_crc32c(to_bytes(entries)) != known_digest) {
    directory.set_entries(std::move(entries));
  }
  return directory;
}

}  // namespace ramvol
