// Chooses one address for each seed of `cluster init`, which needs an answer from every address.
#pragma once

#include "base/seed_addresses.h"
#include "control/rpc_channel.h"
#include "ramvol/volume_io.h"

namespace ramvol {

// Probes the addresses of a seed that has several, until one answers. After `timeout` it takes any.
// Fails if a seed has no address. `channel` must not call back after this object is destroyed.
class SeedSelector {
 public:
  SeedSelector(Runtime& runtime, RpcChannel& channel, std::vector<Seed> seeds, Duration timeout,
               Callback<std::vector<Address>> callback);

 private:
  void select_next_address(std::size_t attempt_count);

  Runtime& runtime_;
  RpcChannel& channel_;
  std::vector<Seed> seeds_;
  Time deadline_;
  Callback<std::vector<Address>> callback_;
  TimerQueue timers_;
  std::vector<Address> addresses_;  // One for each of the first seeds.
};

}  // namespace ramvol
