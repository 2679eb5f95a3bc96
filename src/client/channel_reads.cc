// How a Channel sends a read for the first time: in a batch, to any voter, and with a witness.
// After any failure on that path, the read is sent again to the target, which confirms it itself.
#include <algorithm>

#include "base/coverage.h"
#include "client/channel.h"
#include "client/read_witness.h"

namespace ramvol {
namespace {

// In the attempt of a batch's reads and probe. The other bits are the id of the batch.
constexpr std::uint64_t kBatchAttemptBit = std::uint64_t{1} << 63;
constexpr Duration kWitnessTimeout = 25ms;  // From the server's answer.
// How long followers are assumed to stay behind the leader, once one was.
constexpr Duration kFollowerLagTime = 100ms;

std::size_t count_pages(const Call& call) {
  return std::max<std::size_t>(get_transfer_bytes(call) / kPageSize, 1);
}

}  // namespace

bool Channel::is_new_read(const Call* call) const {
  return call != nullptr && call->request.type == RequestType::kRead && !call->first_send_time &&
         !is_holding_calls_ && !is_pinned_;
}

bool Channel::is_batch_tag(const CallTag& tag) { return (tag.attempt & kBatchAttemptBit) != 0; }

ReadBatch* Channel::find_batch(std::uint64_t batch_id) {
  const std::uint64_t index = (batch_id & ~kBatchAttemptBit) - first_batch_id_;
  return index < batches_.size() && batches_[index].open_page_count > 0 ? &batches_[index]
                                                                        : nullptr;
}

bool Channel::are_followers_behind() const {
  return dispatcher_.get_running_time() < follower_lag_end_time_;
}

const Member* Channel::select_server() const {
  if (spreads_reads_) {
    return selector_.select_server(are_followers_behind() ? target_id_ : kNoReplica);
  }
  const Member* target = find_usable_target();
  return target != nullptr &&
                 dispatcher_.get_links().find_connection(target->incarnation) != kNoConnection
             ? target
             : nullptr;
}

bool Channel::send_read_batch(const Member& server_member, Time now) {
  const Member* server = &server_member;
  if (!start_transfer(*server, *find_call(next_unsent_id_))) {
    return false;
  }
  const bool is_large = count_pages(*find_call(next_unsent_id_)) > ReadBatch::kMaxWitnessedPages;
  const Member* witness = is_large || (are_followers_behind() && server->replica_id != target_id_)
                              ? nullptr
                              : selector_.select_witness(server->replica_id);
  const std::uint64_t batch_id = first_batch_id_ + batches_.size();
  ReadBatch& batch = batches_.emplace_back();
  batch.server_id = server->replica_id;
  batch.send_time = now;
  batch.progress_time = dispatcher_.get_running_time();
  LinkTable& links = dispatcher_.get_links();
  const std::uint8_t flags =
      ClientRequest::kSkipsPageCheck | (witness != nullptr ? ClientRequest::kIsWitnessed : 0);
  if (witness != nullptr) {
    batch.witness_id = witness->replica_id;
    send_call(links.acquire_connection(*witness), *witness,
              {id_, kProbeCallId, batch_id | kBatchAttemptBit},
              {.request = {.type = RequestType::kProbe}});
  }
  const ConnectionId connection_id = links.acquire_connection(*server);
  for (; batch.open_page_count < ReadBatch::kMaxPages; ++next_unsent_id_) {
    Call* call = find_call(next_unsent_id_);
    if (!is_new_read(call) ||
        (batch.open_page_count > 0 &&
         (count_pages(*call) > ReadBatch::kMaxWitnessedPages || !start_transfer(*server, *call)))) {
      break;
    }
    batch.open_page_count += count_pages(*call);
    call->batch_id = batch_id;
    call->first_send_time = now;
    send_call(connection_id, *server, {id_, next_unsent_id_, batch_id | kBatchAttemptBit}, *call,
              flags);
  }
  selector_.add_open_pages(batch.server_id, batch.open_page_count);
  return true;
}

void Channel::remove_from_batch(Call& call) {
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

void Channel::resend_read(std::uint64_t call_id) {
  Call& call = *find_call(call_id);
  remove_from_batch(call);
  call.transfer = {};
  resent_read_ids_.push_back(call_id);
  dispatcher_.activate_channel(id_);
}

void Channel::resend_batches(absl::FunctionRef<bool(const ReadBatch&)> predicate) {
  for (std::uint64_t call_id = first_call_id_; call_id < next_unsent_id_ && !batches_.empty();
       ++call_id) {
    const Call* call = find_call(call_id);
    const ReadBatch* batch = call != nullptr ? find_batch(call->batch_id) : nullptr;
    if (batch != nullptr && predicate(*batch)) {
      resend_read(call_id);
    }
  }
}

void Channel::resend_batches_of(ReplicaId replica_id) {
  resend_batches([&](const ReadBatch& batch) {
    return batch.server_id == replica_id ||
           (batch.witness_id == replica_id && !batch.witness_response);
  });
}

void Channel::handle_batch_response(const Reply& reply) {
  const ClientResponse& response = reply.response;
  if (response.tag.call_id == kProbeCallId) {
    handle_witness_response(response);
    return;
  }
  const Call* call = find_call(response.tag.call_id);
  ReadBatch* batch = find_batch(response.tag.attempt);
  if (call == nullptr) {
    return;
  }
  if (batch == nullptr || batch != find_batch(call->batch_id)) {  // The read has been resent.
    if (!needs_witness(response) && is_final(*call, reply)) {
      accept_reply(*call, reply);
    }
    return;
  }
  batch->progress_time = dispatcher_.get_running_time();
  selector_.record_answer(batch->server_id, batch->progress_time);
  if (needs_witness(response) && !batch->witness_response) {
    batch->held_replies.emplace_back(reply);
  } else if (needs_witness(response) && !is_confirmed_by(response, *batch->witness_response)) {
    handle_contradiction(response);
  } else if (!is_final(*call, reply)) {
    mark_rare_branch("client.server_refuses_read");
    const Member* server = route_.configuration.find_member(batch->server_id);
    if (response.verdict == Verdict::kOk && server != nullptr && server->replica_id != target_id_) {
      // The data has failed its checksum. This makes the server check its pages, and repair them.
      send_call(dispatcher_.get_links().acquire_connection(*server), *server, response.tag, *call);
    }
    selector_.record_failure(batch->server_id);
    resend_read(response.tag.call_id);
  } else {
    if (batch->witness_id != kNoReplica && !needs_witness(response) &&
        !response.has_flag(ClientResponse::kIsLeader)) {
      follower_lag_end_time_ = batch->progress_time + kFollowerLagTime;
    }
    accept_reply(*call, reply);
  }
}

void Channel::handle_witness_response(const ClientResponse& response) {
  ReadBatch* batch = find_batch(response.tag.attempt);
  if (batch == nullptr || batch->witness_response) {
    return;
  }
  if (response.verdict != Verdict::kOk) {
    selector_.record_failure(batch->witness_id);
    resend_batches_of(batch->witness_id);
    return;
  }
  selector_.record_round_trip(batch->witness_id,
                              dispatcher_.get_runtime().get_time() - batch->send_time);
  batch->witness_response = response;
  for (const HeldReply& held_reply : std::exchange(batch->held_replies, {})) {
    handle_batch_response(held_reply.get_reply());
  }
}

void Channel::handle_contradiction(const ClientResponse& response) {
  if (response.has_flag(ClientResponse::kIsLeader)) {
    mark_rare_branch("client.witness_has_later_term");
    selector_.record_failure(response.replica_id);
    lose_target();
  } else {
    mark_rare_branch("client.witness_has_longer_log");
    follower_lag_end_time_ = dispatcher_.get_running_time() + kFollowerLagTime;
    resend_read(response.tag.call_id);
  }
}

// The target would only get the same reads twice. If it is silent, tick() looks for another.
void Channel::check_batch_timeouts(Duration now) {
  const auto get_queue_time = [&](ReplicaId replica_id) {
    const Member* member = route_.configuration.find_member(replica_id);
    return member != nullptr ? 2 * dispatcher_.get_window(member->incarnation).get_latency()
                             : Duration::zero();
  };
  resend_batches([&](const ReadBatch& batch) {
    const Duration idle_time = now - batch.progress_time;
    if (!batch.held_replies.empty() &&
        idle_time >= kWitnessTimeout + get_queue_time(batch.witness_id)) {
      mark_rare_branch("client.witness_timeout");
      selector_.record_failure(batch.witness_id);
      return true;
    }
    if (std::min(idle_time, now - selector_.get_answer_time(batch.server_id)) <
        kStallTime + get_queue_time(batch.server_id)) {
      return false;
    }
    mark_rare_branch("client.server_timeout");
    selector_.record_failure(batch.server_id);
    return batch.server_id != target_id_;
  });
}

}  // namespace ramvol
