// Selects the voter that serves a read and the voter that witnesses it, from their load and their
// round-trip times. No promise depends on the selection.
#pragma once

#include <vector>

#include "link/link_table.h"

namespace ramvol {

class ReplicaSelector {
 public:
  ReplicaSelector(Runtime& runtime, const LinkTable& links, const Configuration& configuration);

  // Call it after each change of the configuration.
  void load_members();

  // Returns the voter on this machine, or kNoReplica if there is none or more than one.
  [[nodiscard]] ReplicaId get_only_local_id() const { return only_local_id_; }
  [[nodiscard]] bool has_local_voter() const { return has_local_voter_; }

  // Returns the only local voter, or else the near voter with the fewest open pages. Clients break
  // ties differently. Unless `preferred_id` is kNoReplica, others serve only its excess load.
  // Returns null if no voter is usable.
  [[nodiscard]] const Member* select_server(ReplicaId preferred_id) const;

  // Returns the nearest usable voter that is a quorum with `server_id`, or null.
  [[nodiscard]] const Member* select_witness(ReplicaId server_id) const;

  void add_open_pages(ReplicaId replica_id, std::size_t page_count);
  void remove_open_pages(ReplicaId replica_id, std::size_t page_count);

  // In running time. A server that answers earlier batches is slow, but not silent.
  void record_answer(ReplicaId replica_id, Duration now);
  [[nodiscard]] Duration get_answer_time(ReplicaId replica_id);

  // A replica is not selected from a failure until its next round trip.
  void record_failure(ReplicaId replica_id);
  void record_round_trip(ReplicaId replica_id, Duration round_trip_time);

  // Call it for each batch of reads that could use a witness or another server. Returns whether all
  // members should now be probed, which opens their links and measures their round-trip times.
  bool check_survey(Time now);
  [[nodiscard]] bool has_usable_local_voter() const;
  // Returns the only local voter if it should now be probed, because it is not usable, or null.
  const Member* check_local_probe(Time now);

 private:
  struct Voter {
    ReplicaId replica_id;
    const Member* member = nullptr;  // In configuration_.
    Duration round_trip_time{};      // Zero until it is measured.
    std::size_t open_page_count = 0;
    Duration answer_time{};
    bool has_failed = false;
  };

  [[nodiscard]] bool is_usable(const Voter& voter) const;
  [[nodiscard]] Voter* find_voter(ReplicaId replica_id);

  Runtime& runtime_;
  const LinkTable& links_;
  const Configuration& configuration_;
  std::vector<Voter> voters_;  // In a random order.
  ReplicaId only_local_id_ = kNoReplica;
  bool has_local_voter_ = false;
  Time survey_time_{};
  Time local_probe_time_{};
  std::size_t unsurveyed_batch_count_ = 0;
};

}  // namespace ramvol
