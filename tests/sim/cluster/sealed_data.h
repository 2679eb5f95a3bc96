// Sealed volumes whose contents are a function of the position, and jobs that read and check them.
// Neither is recorded in a history, so they suit large volumes and many readers.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "sim/cluster/simulated_client.h"

namespace ramvol::sim {

// Returns the expected bytes of a written extent.
using ContentFunction = std::function<std::string(const Extent&)>;

// Returns contents in which no two pages are equal, also between different `salt` values.
ContentFunction make_distinct_contents(std::uint64_t salt);

// Writes `extents`, each of at most 1 MiB, and seals the volume. Runs the simulation.
Result<void> write_and_seal(SimulatedClient& client, const VolumeRoute& route,
                            const std::vector<Extent>& extents,
                            const ContentFunction& get_contents);

struct ReadPlan {
  VolumeRoute route;
  std::vector<std::vector<Extent>> reads;
  ContentFunction get_contents;
  std::size_t max_open_read_count = 8;  // With more than one, the reads are prefetches.
  bool reads_parent = false;            // Reads the last layer of `route`.
};

// Attaches as a reader, and makes the reads of a plan. Wrong bytes are a violation. Destroy it
// before the cluster.
class ReadJob {
 public:
  ReadJob(SimulatedClient& client, std::shared_ptr<const ReadPlan> plan, Duration delay = {});
  ReadJob(const ReadJob&) = delete;
  ReadJob& operator=(const ReadJob&) = delete;

  // Makes all reads once more, with the same attachment. The job must be finished.
  void repeat_reads();

  [[nodiscard]] bool is_finished() const {
    return open_count_ == 0 && (error || completed_count == plan_->reads.size());
  }

  std::optional<Error> error;  // Of the first operation that has failed.
  std::size_t completed_count = 0;
  Duration duration{};  // From the first read to the last answer.

 private:
  void start_reads();
  void handle_result(std::size_t read_index, const Result<ReadResult>& result);

  SimulatedClient& client_;
  std::shared_ptr<const ReadPlan> plan_;
  std::shared_ptr<ClockedVolumeIo> volume_;
  LogIndex sealed_index_ = 0;  // From one confirmed read, as in a mount.
  std::size_t open_count_ = 0;
  SimulatedTime start_time_{};
};

}  // namespace ramvol::sim
