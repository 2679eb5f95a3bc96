// The operator's calls that address single replicas: verification and salvage. The contracts are in
// data_client.h.
#pragma once

#include "client/dispatcher.h"

namespace ramvol {

void start_verification(Dispatcher& dispatcher, VolumeRoute route, Callback<VerifyResult> callback);

void start_salvage(Dispatcher& dispatcher, const VolumeRoute& source, bool needs_seal,
                   std::shared_ptr<VolumeIo> target, Callback<SalvageResult> callback);

}  // namespace ramvol
