// Sends a channel's reads for the first time: in a batch, to any voter, and with a witness
// (read_witness.h). After any failure on that path a read is listed for the channel to send again
// to its target, which confirms the read itself.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <vector>

#include "client/call_queue.h"
#include "client/read_batch.h"
#include "client/replica_selector.h"
#include "client/target_tracker.h"

namespace ramvol {

class ReadBatcher {
 public:
  enum class ReplyAction : std::uint8_t {
    kNone,        // The reply is obsolete or held, or its read is sent again.
    kAccept,      // It ends its read.
    kLoseTarget,  // A witness has a later term than the leader that sent it.
  };

  ReadBatcher(Dispatcher& dispatcher, const Configuration& configuration, CallQueue& calls,
              RequestSender& sender, const TargetTracker& target);

  [[nodiscard]] ReplicaSelector& get_selector() { return selector_; }

  // From now on, every voter serves reads, not only the target.
  void spread_reads() { spreads_reads_ = true; }

  // Returns the voter that should serve a batch which starts at the next unsent call. Returns null
  // if that is no new read, or no voter is usable.
  const Member* select_server(Time now);
  void send_batch(const Member& server, Time now);

  // Returns whether the response with `tag` is for one of the next two functions.
  static bool is_batch_tag(const CallTag& tag);
  ReplyAction handle_server_reply(const Reply& reply);
  // Returns the replies that were waiting for the witness. Pass each to handle_server_reply().
  std::vector<HeldReply> handle_witness_response(const ClientResponse& response);

  // Call it before any call leaves the queue.
  void remove_from_batch(Call& call);

  // The reads that have left their batch, and wait for the target. The channel removes them, and
  // adds the calls other than writes that the target has refused.
  std::deque<std::uint64_t>& get_resent_ids() { return resent_ids_; }
  // Resends the reads that wait for `replica_id`, as their server or their witness.
  void resend_batches_of(ReplicaId replica_id);
  void check_timeouts(Duration now);
  // Call it before the queue is rewound, which resends every read.
  void cancel_batches();

 private:
  [[nodiscard]] ReadBatch* find_batch(std::uint64_t batch_id);
  [[nodiscard]] bool are_followers_behind() const;
  [[nodiscard]] Duration estimate_queue_time(ReplicaId replica_id) const;
  ReplyAction handle_unconfirmed_reply(const Call& call, const Reply& reply);
  ReplyAction handle_contradiction(const ClientResponse& response);
  void handle_refusal(const ClientResponse& response, ReplicaId server_id, const Call& call);
  void resend_read(std::uint64_t call_id);
  void resend_batches(absl::FunctionRef<bool(const ReadBatch&)> predicate);

  Dispatcher& dispatcher_;
  const Configuration& configuration_;
  CallQueue& calls_;
  RequestSender& sender_;
  const TargetTracker& target_;

  ReplicaSelector selector_;
  bool spreads_reads_ = false;
  std::deque<ReadBatch> batches_;  // The first has an open read.
  std::uint64_t first_batch_id_ = 1;
  std::deque<std::uint64_t> resent_ids_;
  Duration follower_lag_end_time_{};  // In running time.
};

}  // namespace ramvol
