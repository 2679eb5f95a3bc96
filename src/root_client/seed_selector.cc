#include "root_client/seed_selector.h"

#include "control/control_tuning.h"

namespace ramvol {

SeedSelector::SeedSelector(Runtime& runtime, RpcChannel& channel, std::vector<Seed> seeds,
                           Duration timeout, Callback<std::vector<Address>> callback)
    : runtime_(runtime),
      channel_(channel),
      seeds_(std::move(seeds)),
      deadline_(runtime.get_time() + timeout),
      callback_(std::move(callback)),
      timers_(runtime) {
  timers_.schedule(0s, [this] { select_next_address(0); });
}

void SeedSelector::select_next_address(std::size_t attempt_count) {
  while (addresses_.size() < seeds_.size()) {
    const Seed& seed = seeds_[addresses_.size()];
    if (seed.error) {
      callback_(tl::unexpected(*seed.error));
      return;
    }
    const Address address = seed.addresses[attempt_count % seed.addresses.size()];
    if (seed.addresses.size() == 1 || runtime_.get_time() >= deadline_) {
      addresses_.push_back(address);
      continue;
    }
    control::Request request;
    request.mutable_probe();
    channel_.send_request({address}, std::move(request), ControlTuning::kProbeTimeout,
                          [=, this](const RpcResult& result) {
                            if (result) {
                              addresses_.push_back(address);
                            }
                            // The next seed starts with the same address family.
                            const std::size_t count = attempt_count + (result ? 0 : 1);
                            timers_.schedule(result ? 0s : ControlTuning::kBootstrapRetryDelay,
                                             [=, this] { select_next_address(count); });
                          });
    return;
  }
  callback_(addresses_);
}

}  // namespace ramvol
