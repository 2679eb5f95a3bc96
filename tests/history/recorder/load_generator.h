// Sends random operations to a target and records them.
#pragma once

#include <random>

#include "format/history_file.h"
#include "recorder/target.h"

namespace ramvol::history {

struct LoadOptions {
  // The write frequency of a slot relative to the previous slot. Frequently written slots expose
  // stale reads; rarely written slots keep a lost write visible for long.
  double slot_decay = 0.85;
  double write_share = 0.8;  // Of a writer's operations.
  double discard_share = 0.05;
};

class LoadGenerator {
 public:
  LoadGenerator(Target& target, HistoryWriter& history, const LoadOptions& options);

  // Sends a random number of concurrent operations and waits for them. Returns their records.
  std::vector<const Record*> run_burst(bool is_writer);

  // Reads every slot once, stopping at the first error.
  void read_all_slots();

 private:
  bool draw_boolean(double probability);
  std::size_t draw_count(std::size_t maximum);
  Record draw_slots(bool is_uniform);
  const Record& submit_write();
  const Record& submit_read(Record record);

  Target& target_;
  HistoryWriter& history_;
  LoadOptions options_;
  TargetLimits limits_;
  std::mt19937_64 random_{std::random_device{}()};
  std::discrete_distribution<std::size_t> slot_distribution_;
  Record previous_read_;
};

}  // namespace ramvol::history
