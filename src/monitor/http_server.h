// The HTTP endpoints of `ramvol monitor`. Its threads read only the latest published
// MonitorSnapshot, so no request reaches the cluster.
#pragma once

#include <memory>
#include <set>
#include <string>

#include "base/address.h"

namespace ramvol {

struct MonitorSnapshot {
  std::string metrics;
  std::string status_json;
  std::string error;  // Why the root group did not answer. Empty if it did.
  std::set<std::string> up_node_names;
};

class HttpServer {
 public:
  // Returns once the server accepts connections. Port 0 selects a free port.
  static Result<std::unique_ptr<HttpServer>> start(const Address& address,
                                                   MonitorSnapshot snapshot);
  virtual ~HttpServer() = default;

  [[nodiscard]] virtual Address get_address() const = 0;
  // Thread-safe.
  virtual void publish_snapshot(MonitorSnapshot snapshot) = 0;
};

}  // namespace ramvol
