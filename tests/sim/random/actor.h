// One application thread in a simulated client. It attaches, works, and attaches again whenever its
// attachment has ended.
#pragma once

#include <functional>
#include <memory>

#include "sim/random/workload.h"

namespace ramvol::sim {

struct ActorContext {
  Workload& workload;
  VolumeWorkload& volume;
  SimulatedClient& client;
  Random random;
};

class Actor {
 public:
  Actor(const ActorContext& context, bool is_writer);
  virtual ~Actor() = default;

  // Call it again after the client has restarted.
  void start_actor();

  // Called on every actor of a volume when one of them has had a write acknowledged.
  virtual void notify_write() {}

  [[nodiscard]] SimulatedClient& get_client() const { return client_; }
  [[nodiscard]] bool is_writer() const { return is_writer_; }
  [[nodiscard]] bool is_running() const { return is_running_; }
  // When the latest read, or for a writer the latest write, was decided by a majority.
  [[nodiscard]] SimulatedTime get_last_success_time() const { return last_success_time_; }

 protected:
  // Called with a new attachment. The work must end in schedule_step() or end_attachment().
  virtual void start_work() = 0;
  // Forgets everything that belongs to the attachment.
  virtual void reset_work() {}

  // Runs `step` after a random think time, or ends the actor if the workload is stopping.
  void schedule_step(std::function<void()> step);
  // Releases or abandons the attachment, and then attaches again.
  void end_attachment();

  // Returns whether `result` is a success. Checks the error otherwise.
  template <typename T>
  bool check_result(const Result<T>& result) const {
    if (!result) {
      workload_.check_error(volume_, result.error());
    }
    return result.has_value();
  }

  void record_success() { last_success_time_ = client_.get_scheduler().get_time(); }

  Workload& workload_;
  VolumeWorkload& volume_;
  SimulatedClient& client_;
  Random random_;
  std::shared_ptr<RecordingVolumeIo> volume_io_;

 private:
  void run_after_delay(std::function<void()> step, Duration delay);
  void attach_volume();
  void drop_attachment();

  bool is_writer_;
  bool is_running_ = false;
  SimulatedTime last_success_time_ = SimulatedTime::min();
};

// Pipelined batches, and reads through the write attachment.
std::unique_ptr<Actor> create_block_writer(const ActorContext& context);
// Reads at random times and right after acknowledgements.
std::unique_ptr<Actor> create_block_reader(const ActorContext& context);
// The same through the file system.
std::unique_ptr<Actor> create_file_writer(const ActorContext& context);
std::unique_ptr<Actor> create_file_reader(const ActorContext& context);

}  // namespace ramvol::sim
