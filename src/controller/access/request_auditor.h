// Records in the audit log the result of each request to the root leader that changes something,
// each lookup of a volume by a token, and each refusal of any other. Not thread-safe.
#pragma once

#include "auth/audit_log.h"
#include "control/encoding.h"
#include "controller/request_map.h"
#include "controller/state/cluster_state.h"

namespace ramvol {

class RequestAuditor {
 public:
  RequestAuditor(Runtime& runtime, ClusterState& state) : state_(state), log_(runtime) {}

  // Call it when the request starts, while the names of its subjects still exist.
  void start_request(const RequestOrigin& origin, const control::Request& request, bool is_refused);

  // Call it with every response.
  void finish_request(const RequestOrigin& origin, const Claims& claims,
                      const control::Response& response);

 private:
  ClusterState& state_;
  AuditLog log_;
  RequestMap<AuditEvent> open_events_;
};

}  // namespace ramvol
