#include "client/read_batcher.h"

#include <algorithm>

#include "base/coverage.h"
#include "base/tuning.h"
#include "client/read_witness.h"

namespace ramvol {
namespace {

// In the attempt of a batch's reads and probe. The other bits are the id of the batch.
constexpr std::uint64_t kBatchAttemptBit = std::uint64_t{1} << 63;

std::size_t count_pages(const Call& call) {
  return std::max<std::size_t>(get_transfer_bytes(call) / kPageSize, 1);
}

bool is_new_read(const Call* call) { return call != nullptr && !call->first_send_time; }

bool is_final_read_reply(const Call& call, const Reply& reply) {
  return !is_misdirected(reply.response) && !needs_retry(call, reply);
}

}  // namespace

ReadBatcher::ReadBatcher(Dispatcher& dispatcher, const Configuration& configuration,
                         CallQueue& calls, RequestSender& sender, const TargetTracker& target)
    : dispatcher_(dispatcher),
      configuration_(configuration),
      calls_(calls),
      sender_(sender),
      target_(target),
      selector_(dispatcher.get_runtime(), dispatcher.get_links(), configuration) {}

bool ReadBatcher::is_batch_tag(const CallTag& tag) { return (tag.attempt & kBatchAttemptBit) != 0; }

ReadBatch* ReadBatcher::find_batch(std::uint64_t batch_id) {
  const std::uint64_t index = (batch_id & ~kBatchAttemptBit) - first_batch_id_;
  return index < batches_.size() && batches_[index].open_page_count > 0 ? &batches_[index]
                                                                        : nullptr;
}

bool ReadBatcher::are_followers_behind() const {
  return dispatcher_.get_running_time() < follower_lag_end_time_;
}

const Member* ReadBatcher::select_server(Time now) {
  const Call* read = calls_.find_unsent_call(Lane::kRead);
  if (!is_new_read(read) || target_.is_pinned()) {
    return nullptr;
  }
  const bool can_use_other_voters =
      !read->min_log_index || (spreads_reads_ && !selector_.has_usable_local_voter());
  if (can_use_other_voters && selector_.check_survey(now)) {
    target_.send_probes();
  } else if (const Member* voter = spreads_reads_ ? selector_.check_local_probe(now) : nullptr) {
    target_.send_probe(*voter);
  }
  if (spreads_reads_) {
    return selector_.select_server(are_followers_behind() ? target_.get_target_id() : kNoReplica);
  }
  const Member* target = target_.find_usable_target();
  return target != nullptr &&
                 dispatcher_.get_links().find_connection(target->incarnation) != kNoConnection
             ? target
             : nullptr;
}

void ReadBatcher::send_batch(const Member& server, Time now) {
  Call* call = calls_.find_unsent_call(Lane::kRead);
  const auto is_large = [](const Call& read) {
    return count_pages(read) > ReadBatch::kMaxWitnessedPages;
  };
  const bool is_unconfirmed = call->min_log_index.has_value();
  const Member* witness =
      is_unconfirmed || is_large(*call) ||
              (are_followers_behind() && server.replica_id != target_.get_target_id())
          ? nullptr
          : selector_.select_witness(server.replica_id);
  const std::uint64_t batch_id = first_batch_id_ + batches_.size();
  ReadBatch& batch = batches_.emplace_back();
  batch.server_id = server.replica_id;
  batch.send_time = now;
  batch.progress_time = dispatcher_.get_running_time();
  LinkTable& links = dispatcher_.get_links();
  const std::uint8_t flags =
      ClientRequest::kSkipsPageCheck |
      (witness != nullptr || is_unconfirmed ? ClientRequest::kIsWitnessed : 0);
  if (witness != nullptr) {
    batch.witness_id = witness->replica_id;
    sender_.send_probe(links.acquire_connection(*witness), *witness, batch_id | kBatchAttemptBit);
  }
  const ConnectionId connection_id = links.acquire_connection(server);
  do {
    batch.open_page_count += count_pages(*call);
    call->batch_id = batch_id;
    calls_.record_send(*call, now);
    sender_.send_call(connection_id, server, calls_.get_unsent_id(Lane::kRead),
                      batch_id | kBatchAttemptBit, *call, flags);
    calls_.mark_sent(Lane::kRead);
    call = calls_.find_unsent_call(Lane::kRead);
  } while (batch.open_page_count < ReadBatch::kMaxPages && is_new_read(call) && !is_large(*call) &&
           call->min_log_index.has_value() == is_unconfirmed);
  selector_.add_open_pages(batch.server_id, batch.open_page_count);
}

void ReadBatcher::remove_from_batch(Call& call) {
  ReadBatch* batch = find_batch(std::exchange(call.batch_id, 0));
  if (batch == nullptr) {
    return;
  }
  const std::size_t page_count = count_pages(call);
  batch->open_page_count -= page_count;
  selector_.remove_open_pages(batch->server_id, page_count);
  while (!batches_.empty() && batches_.front().open_page_count == 0) {
    batches_.pop_front();
    ++first_batch_id_;
  }
}

void ReadBatcher::resend_read(std::uint64_t call_id) {
  Call& call = *calls_.find_call(call_id);
  remove_from_batch(call);
  resent_ids_.push_back(call_id);
  sender_.request_send();
}

void ReadBatcher::resend_batches(absl::FunctionRef<bool(const ReadBatch&)> predicate) {
  for (std::uint64_t call_id = calls_.get_first_id();
       call_id < calls_.get_unsent_id(Lane::kRead) && !batches_.empty(); ++call_id) {
    const Call* call = calls_.find_call(call_id);
    const ReadBatch* batch = call != nullptr ? find_batch(call->batch_id) : nullptr;
    if (batch != nullptr && predicate(*batch)) {
      resend_read(call_id);
    }
  }
}

void ReadBatcher::resend_batches_of(ReplicaId replica_id) {
  resend_batches([&](const ReadBatch& batch) {
    return batch.server_id == replica_id ||
           (batch.witness_id == replica_id && !batch.witness_response);
  });
}

void ReadBatcher::cancel_batches() {
  resend_batches([](const ReadBatch&) { return true; });
  resent_ids_.clear();
}

ReadBatcher::ReplyAction ReadBatcher::handle_server_reply(const Reply& reply) {
  const ClientResponse& response = reply.response;
  const Call* call = calls_.find_call(response.tag.call_id);
  ReadBatch* batch = find_batch(response.tag.attempt);
  if (call == nullptr) {
    return ReplyAction::kNone;
  }
  if (batch == nullptr || batch != find_batch(call->batch_id)) {  // The read has been resent.
    return !needs_witness(response) && is_final_read_reply(*call, reply) ? ReplyAction::kAccept
                                                                         : ReplyAction::kNone;
  }
  batch->progress_time = dispatcher_.get_running_time();
  selector_.record_answer(batch->server_id, batch->progress_time);
  if (needs_witness(response) && call->min_log_index) {
    return handle_unconfirmed_reply(*call, reply);
  }
  if (needs_witness(response) && !batch->witness_response) {
    batch->held_replies.emplace_back(reply);
    return ReplyAction::kNone;
  }
  if (needs_witness(response) && !is_confirmed_by(response, *batch->witness_response)) {
    return handle_contradiction(response);
  }
  if (!is_final_read_reply(*call, reply)) {
    handle_refusal(response, batch->server_id, *call);
    return ReplyAction::kNone;
  }
  if (batch->witness_id != kNoReplica && !needs_witness(response) &&
      !response.has_flag(ClientResponse::kIsLeader)) {
    follower_lag_end_time_ = batch->progress_time + client_tuning::kFollowerLagTime;
  }
  return ReplyAction::kAccept;
}

std::vector<HeldReply> ReadBatcher::handle_witness_response(const ClientResponse& response) {
  ReadBatch* batch = find_batch(response.tag.attempt);
  if (batch == nullptr || batch->witness_response) {
    return {};
  }
  if (response.verdict != Verdict::kOk) {
    selector_.record_failure(batch->witness_id);
    resend_batches_of(batch->witness_id);
    return {};
  }
  selector_.record_round_trip(batch->witness_id,
                              dispatcher_.get_runtime().get_time() - batch->send_time);
  batch->witness_response = response;
  return std::exchange(batch->held_replies, {});
}

// A deposed leader can lack the latest writes, or even the grant, so its refusal is not final.
ReadBatcher::ReplyAction ReadBatcher::handle_unconfirmed_reply(const Call& call,
                                                               const Reply& reply) {
  const ClientResponse& response = reply.response;
  if (response.verdict == Verdict::kOk && response.log_index >= call.min_log_index &&
      is_final_read_reply(call, reply)) {
    return ReplyAction::kAccept;
  }
  mark_rare_branch("client.unconfirmed_read_is_stale");
  resend_read(response.tag.call_id);
  return ReplyAction::kNone;
}

ReadBatcher::ReplyAction ReadBatcher::handle_contradiction(const ClientResponse& response) {
  if (response.has_flag(ClientResponse::kIsLeader)) {
    mark_rare_branch("client.witness_has_later_term");
    selector_.record_failure(response.replica_id);
    return ReplyAction::kLoseTarget;
  }
  mark_rare_branch("client.witness_has_longer_log");
  follower_lag_end_time_ = dispatcher_.get_running_time() + client_tuning::kFollowerLagTime;
  resend_read(response.tag.call_id);
  return ReplyAction::kNone;
}

void ReadBatcher::handle_refusal(const ClientResponse& response, ReplicaId server_id,
                                 const Call& call) {
  mark_rare_branch("client.server_refuses_read");
  const Member* server = configuration_.find_member(server_id);
  if (response.verdict == Verdict::kOk && server != nullptr &&
      server_id != target_.get_target_id()) {
    // The data has failed its checksum. This makes the server check its pages, and repair them.
    sender_.send_call(dispatcher_.get_links().acquire_connection(*server), *server,
                      response.tag.call_id, response.tag.attempt, call);
  }
  selector_.record_failure(server_id);
  resend_read(response.tag.call_id);
}

// On a saturated link, a resent read would only add to the load that has delayed it.
Duration ReadBatcher::estimate_queue_time(ReplicaId replica_id) const {
  const Member* member = configuration_.find_member(replica_id);
  if (member == nullptr) {
    return {};
  }
  const LinkTable& links = dispatcher_.get_links();
  const auto state = dispatcher_.get_flow().get_state(links.find_connection(member->incarnation));
  return links.is_backlog_moving(member->incarnation) && state.ping_age < client_tuning::kStallTime
             ? dispatcher_.get_options().operation_timeout
             : 2 * state.round_trip_time;
}

// The target would only get the same reads twice. If it is silent, the channel looks for another.
void ReadBatcher::check_timeouts(Duration now) {
  resend_batches([&](const ReadBatch& batch) {
    const Duration idle_time = now - batch.progress_time;
    if (!batch.held_replies.empty() &&
        idle_time >= client_tuning::kWitnessTimeout + estimate_queue_time(batch.witness_id)) {
      mark_rare_branch("client.witness_timeout");
      selector_.record_failure(batch.witness_id);
      return true;
    }
    if (std::min(idle_time, now - selector_.get_answer_time(batch.server_id)) <
        client_tuning::kStallTime + estimate_queue_time(batch.server_id)) {
      return false;
    }
    mark_rare_branch("client.server_timeout");
    selector_.record_failure(batch.server_id);
    return batch.server_id != target_.get_target_id();
  });
}

}  // namespace ramvol
