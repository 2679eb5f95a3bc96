// Limits the uncommitted writes of all groups that one node leads. A grant, a release and a new
// leader's no-op commit behind the entries before them, so load that the links cannot carry must
// wait before the log.
#pragma once

#include <map>

#include "link/delay_window.h"
#include "link/flow_controller.h"
#include "raft/follower_set.h"
#include "volume/queue_limit.h"

namespace ramvol {

// Names a window of a WriteAdmissionSet. The node's own has neither field.
struct AdmissionKey {
  FollowerSet followers;
  std::optional<TenantId> tenant_id;

  auto operator<=>(const AdmissionKey&) const = default;
};

class WriteAdmission {
 public:
  struct Ticket {
    std::uint64_t payload_bytes = 0;
    std::uint64_t admitted_bytes = 0;  // Of the window, up to this write.
    AdmissionKey key;
  };

  WriteAdmission(Runtime& runtime, const FlowController& flow, const WindowTuning& tuning)
      : runtime_(runtime), flow_(flow), tuning_(tuning), limit_bytes_(tuning.initial_bytes) {}

  // Returns nothing if the write must wait. Then ask again in every poll. `spare_bytes` is the
  // memory that logs may still take.
  std::optional<Ticket> admit_write(Flow& flow, std::uint64_t payload_bytes,
                                    std::uint64_t spare_bytes) {
    spare_bytes_ = spare_bytes;
    if (!flows_.acquire_turn(flow, payload_bytes, has_space())) {
      return std::nullopt;
    }
    return issue_ticket(payload_bytes);
  }

  [[nodiscard]] WriteAdmission create_empty_copy(bool limits_queue) const {
    WriteAdmission copy(runtime_, flow_, tuning_);
    copy.limit_bytes_ = limit_bytes_;
    if (limits_queue) {
      copy.queue_limit_.emplace();
    }
    return copy;
  }

  Ticket issue_ticket(std::uint64_t payload_bytes) {
    return {payload_bytes, admitted_bytes_ += payload_bytes};
  }

  // `commit_time` is the time from the append until the commit, if there was one.
  void return_ticket(Ticket& ticket, std::optional<Duration> commit_time) {
    if (commit_time && ticket.payload_bytes > 0) {
      limit_bytes_ = adapt_window(tuning_, limit_bytes_, ticket.admitted_bytes, *commit_time);
      if (queue_limit_) {
        queue_limit_->record_commit(ticket.admitted_bytes - ticket.payload_bytes,
                                    ticket.payload_bytes, *commit_time, runtime_.get_time());
      }
    }
    admitted_bytes_ -= std::exchange(ticket.payload_bytes, 0);
  }

  // Returns whether any write is admitted or waits.
  bool finish_poll() {
    const bool is_waiting = flows_.finish_poll() != TrafficClass::kNone;
    if (is_waiting && has_space()) {
      runtime_.request_poll();
    }
    return is_waiting || admitted_bytes_ > 0;
  }

 private:
  // The budget notices a congested link long before a slow commit does. An entry that loses its
  // quorum keeps its pages for as long as the volume exists, so it must leave room for others.
  [[nodiscard]] bool has_space() const {
    return admitted_bytes_ < limit_bytes_ && admitted_bytes_ <= spare_bytes_ / 2 &&
           (!queue_limit_ || admitted_bytes_ < queue_limit_->get_limit_bytes()) &&
           (!flow_.is_congested() || admitted_bytes_ < 2 * flow_.get_limit_bytes());
  }

  Runtime& runtime_;
  const FlowController& flow_;
  const WindowTuning& tuning_;
  std::uint64_t limit_bytes_;
  std::uint64_t admitted_bytes_ = 0;
  std::uint64_t spare_bytes_ = 0;
  std::optional<QueueLimit> queue_limit_;
  FairQueue flows_{FlowTuning::kTurnSlackBytes};
};

// The groups that can commit only through one follower share a window of that follower, so that its
// slow link does not hold up the other groups. So do those with the same followers, from a slow
// commit until that window is idle. The others share the node's window, unless several tenants use
// the node: then each tenant has its own, with a QueueLimit.
class WriteAdmissionSet {
 public:
  using Ticket = WriteAdmission::Ticket;

  WriteAdmissionSet(Runtime& runtime, const FlowController& flow, const WindowTuning& tuning)
      : flow_(flow), tuning_(tuning), node_window_(runtime, flow, tuning) {}

  // Call it for each request of a client. `now` is the running time.
  void record_request(TenantId tenant_id, Duration now) {
    constexpr Duration kContentionTime = 1min;
    if (std::exchange(last_tenant_id_, tenant_id).value_or(tenant_id) != tenant_id) {
      contention_end_time_ = last_request_time_ + kContentionTime;
    }
    last_request_time_ = now;
  }

  // Only the node's window applies while the node's own link is full.
  std::optional<Ticket> admit_write(Flow& flow, FollowerSet followers, std::uint64_t payload_bytes,
                                    std::uint64_t spare_bytes) {
    AdmissionKey key;
    if (!flow_.is_congested()) {
      if (followers.node_count != 1 && last_request_time_ < contention_end_time_) {
        key.tenant_id = flow.tenant_id;
      }
      if (followers.node_count == 1 || other_windows_.contains({followers, key.tenant_id})) {
        key.followers = followers;
      }
    }
    auto ticket = get_window(key).admit_write(flow, payload_bytes, spare_bytes);
    if (ticket) {
      ticket->key = key;
    }
    return ticket;
  }

  void return_ticket(Ticket& ticket, std::optional<Duration> commit_time) {
    if (ticket.payload_bytes > 0) {
      get_window(ticket.key).return_ticket(ticket, commit_time);
    }
  }

  // Moves a write to the window of its followers, if its group has lost one since the admission, or
  // if it or another write to them is slow. It has been uncommitted for `age`.
  void move_stalled_ticket(Ticket& ticket, FollowerSet followers, Duration age) {
    const bool has_one_follower = followers.node_count == 1;
    const AdmissionKey key{followers, has_one_follower ? std::nullopt : ticket.key.tenant_id};
    if (const std::uint64_t payload_bytes = ticket.payload_bytes;
        payload_bytes > 0 && ticket.key != key && !flow_.is_congested() &&
        (has_one_follower || other_windows_.contains(key) || is_ticket_slow(ticket, age))) {
      return_ticket(ticket, std::nullopt);
      ticket = get_window(key).issue_ticket(payload_bytes);
      ticket.key = key;
    }
  }

  void finish_poll() {
    node_window_.finish_poll();
    for (auto window = other_windows_.begin(); window != other_windows_.end();) {
      window = window->second.finish_poll() ? std::next(window) : other_windows_.erase(window);
    }
  }

 private:
  // A full window keeps the age near its target at any rate, so below twice that the rate decides.
  [[nodiscard]] bool is_ticket_slow(const Ticket& ticket, Duration age) const {
    constexpr double kMinBytesPerSecond = 32 * kMiB;
    return age >= 2 * tuning_.target_latency ||
           (age >= tuning_.target_latency / 2 &&
            static_cast<double>(ticket.admitted_bytes) < kMinBytesPerSecond * to_seconds(age));
  }

  WriteAdmission& get_window(const AdmissionKey& key) {
    return key == AdmissionKey{}
               ? node_window_
               : other_windows_
                     .try_emplace(key, node_window_.create_empty_copy(key.tenant_id.has_value()))
                     .first->second;
  }

  const FlowController& flow_;
  const WindowTuning& tuning_;
  WriteAdmission node_window_;
  std::map<AdmissionKey, WriteAdmission> other_windows_;  // Only while they are in use.
  std::optional<TenantId> last_tenant_id_;
  Duration last_request_time_{};
  Duration contention_end_time_{};
};

}  // namespace ramvol
