// The gRPC services of the driver: CSI's Identity and Node, and the kubelet's plugin registration.
#pragma once

#include <functional>

#include "csi/volume_manager.h"

namespace ramvol {

// Serves all of them on one Unix socket, until `wait_for_stop` returns and the calls have ended.
Result<void> serve_grpc(const std::string& socket_path, const std::string& node_name,
                        VolumeManager& volumes, const std::function<void()>& wait_for_stop);

}  // namespace ramvol
