// The way to a node: direct, or through another daemon if the direct one is broken.
#pragma once

#include <optional>

#include "base/runtime.h"
#include "wire/frame_type.h"

namespace ramvol {

// A direct path, or one through the daemon at `proxy_address` (daemon/frame_proxy.h).
struct Path {
  Address node_address;
  std::optional<Address> proxy_address;

  auto operator<=>(const Path&) const = default;
};

inline ConnectionId open_path(Runtime& runtime, const Path& path, ConnectionHandler& handler) {
  const ConnectionId connection_id =
      runtime.connect(path.proxy_address.value_or(path.node_address), handler);
  if (path.proxy_address) {
    runtime.send(connection_id, FrameType::kProxyRequest, {get_record_bytes(path.node_address)},
                 {});
  }
  return connection_id;
}

}  // namespace ramvol
