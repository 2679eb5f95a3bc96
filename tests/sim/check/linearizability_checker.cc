// The order of the writes is known, so the only choices are which batches of unknown outcome were
// applied, and between which writes each observation was made. The search takes the writes in order
// and keeps every candidate state that explains the results so far. Each candidate consumes the
// observations in log_index order, as early as they match; an earlier match never excludes a later
// one. check_fencing() shows that log_index order agrees with real time.
#include <fmt/format.h>

#include <algorithm>
#include <unordered_map>

#include "sim/check/history_checker.h"
#include "sim/check/volume_model.h"

namespace ramvol::sim {
namespace {

constexpr std::size_t kMaxCandidateCount = 10'000;

// Observations that claim to see the same state.
struct ObservationGroup {
  std::vector<Observation> observations;
  std::size_t min_write_count = 0;  // The state includes the outcome of this many writes.
  EventIndex min_completion = 0;    // Over this group and all later ones.
};

struct Candidate {
  std::size_t group_count = 0;       // Groups that have matched.
  bool is_term_ended = false;        // A batch of this term never reached the log.
  bool is_previous_refused = false;  // The previous batch of this term got kNoSpace.
  VolumeModel model;

  bool operator==(const Candidate&) const = default;
};

bool is_match(const VolumeModel& model, const Observation& observation) {
  const ReadRecord* read = observation.read;
  return model.get_used_bytes() == observation.used_bytes &&
         (read == nullptr || read->result.is_unchanged ||
          std::ranges::equal(read->request.extents, read->checksums, {},
                             [&](const Extent& extent) { return model.compute_checksum(extent); }));
}

class Search {
 public:
  explicit Search(const VolumeHistory& history) : history_(history) {
    for (const WriteRecord& write : history.writes) {
      if (get_writer_term(&write) != 0) {
        writes_.push_back(&write);
      }
    }
    std::ranges::stable_sort(writes_, {}, get_writer_term);
    build_groups();
  }

  CheckFailure find_execution() {
    std::vector<Candidate> candidates(1);
    const WriteOperation initial_write{{.length = history_.initial_page.size()},
                                       history_.initial_page};
    candidates.front().model.apply_operations({&initial_write, 1});
    for (write_count_ = 0; write_count_ < writes_.size(); ++write_count_) {
      const WriteRecord& write = *writes_[write_count_];
      const bool is_new_term =
          write_count_ == 0 || writes_[write_count_ - 1]->attachment != write.attachment;
      for (Candidate& candidate : candidates) {
        consume_groups(candidate);
        if (is_new_term) {
          candidate.is_term_ended = candidate.is_previous_refused = false;
        }
        add_successors(std::move(candidate), write);
      }
      candidates = std::exchange(successors_, {});
      if (candidates.empty()) {
        return failure_;
      }
      if (candidates.size() > kMaxCandidateCount) {
        return fmt::format("the search exceeds candidate_count={} at {}", kMaxCandidateCount,
                           format_write(write));
      }
    }
    for (Candidate& candidate : candidates) {
      consume_groups(candidate);
      if (candidate.group_count == groups_.size()) {
        return {};
      }
      record_failure(candidate, "no state matches the next observations");
    }
    return failure_;
  }

 private:
  static std::uint64_t get_writer_term(const WriteRecord* write) {
    return write->attachment->writer_term;
  }

  void build_groups() {
    std::unordered_map<const WriteRecord*, std::size_t> write_counts;
    for (const WriteRecord* write : writes_) {
      // An empty batch changes nothing, so a read may report "unchanged" across it.
      const std::size_t write_count = write_counts.size() + 1;
      write_counts.emplace(write, write->operations.empty() ? 0 : write_count);
    }
    std::uint64_t sealed_index = UINT64_MAX;  // The state never changes after it.
    for (const Observation& observation : list_observations(history_)) {
      const ReadRecord* read = observation.read;
      ObservationGroup group{.observations = {observation},
                             .min_write_count = read != nullptr ? count_fenced_writes(*read)
                                                                : write_counts[observation.write],
                             .min_completion = observation.interval.completion};
      if (read != nullptr && read->result.is_sealed) {
        sealed_index = std::min(sealed_index, observation.log_index);
      }
      std::uint64_t min_log_index = std::min(observation.log_index, sealed_index);
      if (read != nullptr && read->result.is_unchanged) {
        min_log_index = std::min(min_log_index, *read->request.unchanged_since_index);
      }
      while (!groups_.empty() && groups_.back().observations.back().log_index >= min_log_index) {
        ObservationGroup& earlier = groups_.back();
        std::ranges::copy(group.observations, std::back_inserter(earlier.observations));
        group = {std::move(earlier.observations),
                 std::max(earlier.min_write_count, group.min_write_count),
                 std::min(earlier.min_completion, group.min_completion)};
        groups_.pop_back();
      }
      groups_.push_back(std::move(group));
    }
    for (std::size_t index = groups_.size(); index-- > 1;) {
      groups_[index - 1].min_completion =
          std::min(groups_[index - 1].min_completion, groups_[index].min_completion);
    }
  }

  // Returns how many writes belong to terms that were replaced before `read` began.
  [[nodiscard]] std::size_t count_fenced_writes(const ReadRecord& read) const {
    std::uint64_t granted_term = 0;
    for (const AttachmentRecord& attachment : history_.attachments) {
      if (attachment.interval.completion < read.interval.invocation) {
        granted_term = std::max(granted_term, attachment.writer_term);
      }
    }
    return std::ranges::lower_bound(writes_, granted_term, {}, get_writer_term) - writes_.begin();
  }

  void consume_groups(Candidate& candidate) const {
    const auto is_model_match = [&](const Observation& observation) {
      return is_match(candidate.model, observation);
    };
    for (; candidate.group_count < groups_.size(); ++candidate.group_count) {
      const ObservationGroup& group = groups_[candidate.group_count];
      if (group.min_write_count > write_count_ ||
          !std::ranges::all_of(group.observations, is_model_match)) {
        return;
      }
    }
  }

  void add_successors(Candidate candidate, const WriteRecord& write) {
    const WriteOutcome outcome = write.get_outcome();
    if (outcome == WriteOutcome::kRefused) {
      candidate.is_previous_refused = false;
      return add_successor(std::move(candidate));
    }
    Candidate applied = candidate;
    applied.model.apply_operations(write.operations);
    applied.is_previous_refused = false;
    const std::uint64_t used_bytes = applied.model.get_used_bytes();
    const bool has_space =
        !(write.is_dependent && candidate.is_previous_refused) &&
        (used_bytes <= candidate.model.get_used_bytes() || used_bytes <= history_.size_bytes);
    if (outcome == WriteOutcome::kNoSpace && has_space) {
      return record_failure(candidate, "the next write was refused although it fits");
    }
    if (outcome != WriteOutcome::kNoSpace) {
      const std::string_view conflict =
          has_space ? find_conflict(candidate, write) : "the next write exceeds the quota";
      if (conflict.empty()) {
        add_successor(std::move(applied));
      } else if (outcome == WriteOutcome::kAcknowledged) {
        record_failure(candidate, conflict);
      }
    }
    if (outcome != WriteOutcome::kAcknowledged) {
      candidate.is_previous_refused = !has_space;
      candidate.is_term_ended |= has_space;
      add_successor(std::move(candidate));
    }
  }

  void add_successor(Candidate successor) {
    if (std::ranges::find(successors_, successor) == successors_.end()) {
      successors_.push_back(std::move(successor));
    }
  }

  // Returns why `write` cannot apply to `candidate`, or nothing if it can.
  [[nodiscard]] std::string_view find_conflict(const Candidate& candidate,
                                               const WriteRecord& write) const {
    if (write.operations.empty()) {
      return {};
    }
    if (candidate.group_count < groups_.size() &&
        groups_[candidate.group_count].min_completion < write.interval.invocation) {
      return "no state before the next write matches the next observations";
    }
    if (candidate.is_term_ended) {
      return "the next write applied although an earlier one of its term did not";
    }
    if (write.interval.invocation > write.attachment->lapse) {
      return "the next write applied after a lapse";
    }
    return {};
  }

  // Keeps the failure of the candidate that explained the most.
  void record_failure(const Candidate& candidate, std::string_view cause) {
    const std::pair progress(candidate.group_count, write_count_);
    if (progress < failure_progress_) {
      return;
    }
    failure_progress_ = progress;
    failure_ = fmt::format("{}\n  model: used_bytes={} size_bytes={}", cause,
                           candidate.model.get_used_bytes(), history_.size_bytes);
    for (std::size_t index = write_count_ - std::min<std::size_t>(write_count_, 3);
         index < std::min(write_count_ + 1, writes_.size()); ++index) {
      failure_ += fmt::format("\n  {} write: {}", index < write_count_ ? "previous" : "next",
                              format_write(*writes_[index]));
    }
    if (candidate.group_count < groups_.size()) {
      for (const Observation& observation : groups_[candidate.group_count].observations) {
        failure_ +=
            fmt::format("\n  next observation: is_match={} {}",
                        is_match(candidate.model, observation), format_observation(observation));
      }
    }
  }

  const VolumeHistory& history_;
  std::vector<const WriteRecord*> writes_;
  std::vector<ObservationGroup> groups_;
  std::size_t write_count_ = 0;  // The writes that every candidate has decided.
  std::vector<Candidate> successors_;
  std::pair<std::size_t, std::size_t> failure_progress_;
  std::string failure_;
};

}  // namespace

CheckFailure check_linearizability(const VolumeHistory& history) {
  return Search(history).find_execution();
}

}  // namespace ramvol::sim
