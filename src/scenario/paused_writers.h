// Writers that pause for longer than their attachments last, and the successors that replace them.
#pragma once

#include "scenario/scenario.h"

namespace ramvol::scenario {

struct TakeoverResult {
  std::size_t writer_count = 0;
  Duration longest_takeover{};  // From the pause to a successor's first acknowledged write.
};

// The old writers have their own client, whose event loop does not run during the pause: it sends
// and reads nothing, and its connections stay open, as after SIGSTOP. That client skips its own
// deadline check, so only the daemons can refuse it. One thread at a time may use this object.
class PausedWriters {
 public:
  // Creates up to `writer_count` volumes, and attaches and writes each. They have their leaders on
  // `fault_nodes`, which must not be empty. A volume with its majority on them is left out. The
  // pause begins when this returns.
  static Result<std::unique_ptr<PausedWriters>> create(const ScenarioEnvironment& environment,
                                                       std::size_t writer_count,
                                                       const Nodes& fault_nodes);
  // Deletes the volumes.
  ~PausedWriters();

  // Attaches and writes a successor on each volume, and keeps it attached until `pause_duration`
  // has passed. Then resumes the old writers. Fails unless the write and the read of each are
  // refused as expired, and each successor still reads its own data.
  Result<TakeoverResult> run_takeover(Duration pause_duration);

 private:
  struct Volume {
    VolumeRoute route;
    std::shared_ptr<VolumeIo> old_writer;
    std::shared_ptr<VolumeIo> successor;
  };

  PausedWriters(std::unique_ptr<ClientStack> old_stack, std::unique_ptr<ClientStack> new_stack,
                const std::atomic<bool>& is_interrupted);

  Result<void> create_volumes(std::size_t volume_count, const Nodes& fault_nodes);
  Result<void> attach_and_write(bench::Worker& worker, std::shared_ptr<VolumeIo> Volume::* writer,
                                bench::Version version);
  Result<void> check_old_writers();
  Result<void> check_successors();

  bench::Worker old_worker_;
  bench::Worker new_worker_;
  const std::atomic<bool>& is_interrupted_;
  std::vector<std::string> created_names_;
  std::vector<Volume> volumes_;
  Time pause_time_;
};

}  // namespace ramvol::scenario
