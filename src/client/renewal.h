// The renewal of an attachment, by its Session or by a standby on another thread.
#pragma once

#include <memory>
#include <mutex>

#include "client/channel.h"
#include "wire/volume_state.h"

namespace ramvol {

class NodeRenewer;

struct Grant {
  [[nodiscard]] bool is_writer() const { return writer_term != WriterTerm{}; }
  [[nodiscard]] Duration get_renewal_interval() const {
    return is_writer() ? kWriterRenewalInterval : kRenewalInterval;
  }

  WriterTerm writer_term{};  // 0 for a read attachment.
  AttachmentId attachment_id;
  Time send_time{};  // The first transmission of the grant.
  bool has_readers = false;
  std::uint32_t feature_level = 0;  // Of the group at that time.
  LogIndex sealed_index = 0;        // An index at which the volume was sealed, or 0.
};

// Returns a renewal that counts from `now`, without a callback.
Call create_renewal(const Grant& grant, const GroupClock& group_clock, Time now);

// The latest successful renewal of one attachment. Thread-safe.
class RenewalRecord {
 public:
  struct State {
    Time submit_time{};  // Of the renewal, or of the grant.
    GroupClock group_clock;
    Configuration configuration;
    bool is_ended = false;      // The attachment must not be renewed again.
    Time attempt_time{};        // When the Session has last started a renewal.
    bool is_node_late = false;  // The node has left the latest poll of a NodeRenewer undecided.
  };

  void record_renewal(Time submit_time, const Channel& channel);
  void record_attempt(Time now, bool is_node_late = false);
  void record_end();
  [[nodiscard]] State get_state() const;

 private:
  mutable std::mutex mutex_;
  State state_;
};

// Renews an attachment whose Session is late, for example because its thread is in a system call.
// It opens no connection before that, and a slow group alone does not make a Session late. Create
// it with std::make_shared; its timer keeps it alive until the attachment ends.
class StandbyRenewer : public std::enable_shared_from_this<StandbyRenewer> {
 public:
  StandbyRenewer(Dispatcher& dispatcher, const VolumeRoute& route, const Grant& grant,
                 std::shared_ptr<RenewalRecord> record, bool may_use_node);

  void renew_if_overdue();

 private:
  void submit_renewal(const RenewalRecord::State& state, Time now);
  void start_node_renewer(const RenewalRecord::State& state);

  Dispatcher& dispatcher_;
  std::shared_ptr<Channel> channel_;
  Grant grant_;
  std::shared_ptr<RenewalRecord> record_;
  bool may_use_node_;
  std::shared_ptr<NodeRenewer> node_renewer_;  // Only while the Session is late.
};

}  // namespace ramvol
