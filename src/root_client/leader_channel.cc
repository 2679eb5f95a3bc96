#include "root_client/leader_channel.h"

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "control/attempt_number.h"
#include "control/control_tuning.h"
#include "control/encoding.h"

namespace ramvol {
namespace {

constexpr Duration kMinPauseTime = 250ms;

bool is_mutation(const control::Request& request) {
  return request.has_create_volume() || request.has_delete_volume_id() ||
         request.has_drain_node() || request.has_remove_node_name() ||
         request.has_start_upgrade() || request.has_cancel_upgrade() ||
         request.has_clone_volume() || request.has_update_volume() || request.has_publish_cache() ||
         request.has_delete_cache() || request.has_finalize_upgrade() ||
         request.has_remove_unknown_nodes() || request.has_release_names() ||
         request.has_create_tenant() || request.has_update_tenant() ||
         request.has_delete_tenant_id() || request.has_revoke_token_id() ||
         request.has_rotate_secret() || request.has_create_output() ||
         request.has_publish_output() || request.has_mark_full_version();
}

// Returns whether every root recognizes a retry, so that it cannot undo a later change.
bool may_retry_late(const control::Request& request) {
  return !is_mutation(request) || request.has_create_volume() || request.has_clone_volume() ||
         request.has_create_output() || request.has_publish_cache() ||
         request.has_publish_output() || request.has_delete_volume_id() ||
         request.has_delete_cache();
}

// Tells the leader that an earlier attempt may have taken effect, after `first_sequence`.
void mark_as_retry(control::Request& request, std::uint64_t first_sequence) {
  if (request.has_create_volume()) {
    request.mutable_create_volume()->set_min_created_id(first_sequence);
  } else if (request.has_clone_volume()) {
    request.mutable_clone_volume()->set_min_created_id(first_sequence);
  } else if (request.has_update_volume()) {
    request.mutable_update_volume()->set_min_update_sequence(first_sequence);
  } else if (request.has_publish_cache()) {
    request.mutable_publish_cache()->set_is_retry(true);
  } else if (request.has_publish_output()) {
    request.mutable_publish_output()->set_is_retry(true);
  }
}

}  // namespace

LeaderChannel::LeaderChannel(Runtime& runtime, Duration timeout)
    : runtime_(runtime),
      timeout_(timeout),
      timers_(runtime),
      channel_(runtime),
      finder_(runtime, channel_,
              {.handle_leader = std::bind_front(&LeaderChannel::handle_leader, this)}) {}

void LeaderChannel::send_request(control::Request request, Time start_time,
                                 Callback<control::Response> callback,
                                 std::function<bool()> is_cancelled) {
  exclude_pause();
  const std::uint64_t operation_id = ++operation_count_;
  Operation& operation = operations_[operation_id];
  request.set_accepts_gateway(true);
  operation = {.request = std::move(request),
               .start_time = start_time,
               .timeout_start_time = std::max(start_time, pause_end_time_),
               .callback = std::move(callback),
               .is_cancelled = std::move(is_cancelled)};
  operation.deadline_timer = timers_.schedule(
      get_time_left(operation), [this, operation_id] { check_deadline(operation_id); });
  if (!timers_.is_pending(progress_timer_)) {
    schedule_progress_check();
  } else if (operations_.size() == 1) {  // The event loop need not run between requests.
    progress_time_ = std::max(progress_time_, runtime_.get_time());
  }
  if (is_leader_confirmed() || (leader_path_ && !is_mutation(operation.request))) {
    send_attempt(operation_id, operation);
  } else {
    finder_.start_search();
  }
}

void LeaderChannel::confirm_leader() {
  if (!is_leader_confirmed()) {
    finder_.start_search();
  }
}

bool LeaderChannel::is_leader_confirmed() const {
  return leader_path_ && runtime_.get_time() - get_leader_contact_time() <
                             ControlTuning::kLeaderConfirmationTimeout;
}

Duration LeaderChannel::get_time_left(const Operation& operation) const {
  const Time overload_time =
      std::min(finder_.get_overload_time(), operation.start_time + ControlTuning::kMaxOverloadWait);
  return std::max({operation.timeout_start_time, channel_.get_queue_notice_time(), overload_time}) +
         timeout_ - runtime_.get_time();
}

Time LeaderChannel::get_leader_contact_time() const {
  return std::max(leader_answer_time_, channel_.get_queue_notice_time());
}

Time LeaderChannel::get_running_time() {
  exclude_pause();
  return runtime_.get_time() - total_pause_time_;
}

// A pause shows as a late progress timer. No node could get an attempt or be heard meanwhile.
void LeaderChannel::exclude_pause() {
  const Time now = runtime_.get_time();
  if (operations_.empty() || now - progress_time_ < kMinPauseTime) {
    return;
  }
  const Duration pause_time = now - std::exchange(progress_time_, now);
  total_pause_time_ += pause_time;
  pause_end_time_ = now;
  finder_.exclude_pause(pause_time);
  for (auto& [operation_id, operation] : operations_) {
    if (operation.unresolved_count > 0 && !may_retry_late(operation.request)) {
      continue;
    }
    const Duration time_left = get_time_left(operation);
    operation.timeout_start_time =
        std::max(operation.timeout_start_time,
                 now + std::min(time_left + pause_time - timeout_, Duration::zero()));
  }
}

void LeaderChannel::schedule_progress_check() {
  progress_time_ = runtime_.get_time() + ControlTuning::kProgressInterval;
  progress_timer_ = timers_.schedule_at(progress_time_, [this] { check_progress(); });
}

void LeaderChannel::check_deadline(std::uint64_t operation_id) {
  exclude_pause();
  Operation& operation = operations_.at(operation_id);
  if (const Duration time_left = get_time_left(operation); time_left > 0s) {
    operation.deadline_timer =
        timers_.schedule(time_left, [this, operation_id] { check_deadline(operation_id); });
  } else {
    fail_operation(operation_id, finder_.describe_failure());
  }
}

void LeaderChannel::send_attempt(std::uint64_t operation_id, Operation& operation) {
  exclude_pause();
  operation.receiver = leader_path_;
  if (operation.unresolved_count == 0 && operation.is_cancelled && operation.is_cancelled()) {
    return timers_.reschedule(operation.deadline_timer, 0s, [this, operation_id] {
      complete_operation(operation_id, make_error(ErrorCode::kBusy, "the request was cancelled"));
    });
  }
  operation.send_time = runtime_.get_time();
  control::Request request = operation.request;
  request.set_call_age_ns((operation.send_time - operation.start_time).count());
  if (operation.unresolved_count == 0) {
    operation.first_sequence = leader_clock_ ? leader_clock_->next_sequence() : 0;
  } else if (operation.first_sequence != 0) {
    mark_as_retry(request, operation.first_sequence);
  }
  operation.fence_number = get_next_attempt_number(
      operation.fence_number, operation.unresolved_count == 0 && !may_retry_late(request));
  ++operation.unresolved_count;
  ++operation.attempt_count;
  if (is_mutation(request) && leader_clock_) {
    if (!operation.random_id) {
      operation.random_id = runtime_.generate_random();
    }
    control::Attempt& attempt = *request.mutable_attempt();
    attempt.set_operation_id(*operation.random_id);
    attempt.set_number(operation.fence_number);
    // The clock was read before leader_answer_time_, so this deadline is not later than the call's.
    *attempt.mutable_deadline() = *leader_clock_;
    attempt.mutable_deadline()->set_next_sequence(operation.first_sequence);
    attempt.mutable_deadline()->set_time_ns(
        leader_clock_->time_ns() +
        (operation.send_time - leader_answer_time_ + get_time_left(operation)).count());
  }
  channel_.send_request(*leader_path_, std::move(request), get_time_left(operation),
                        [this, operation_id, attempt_number = operation.attempt_count,
                         receiver = *leader_path_](RpcResult result) {
                          handle_result(operation_id, attempt_number, receiver, std::move(result));
                        });
}

void LeaderChannel::handle_result(std::uint64_t operation_id, std::uint32_t attempt_number,
                                  const Path& receiver, RpcResult result) {
  const auto entry = operations_.find(operation_id);
  if (entry == operations_.end()) {
    return;
  }
  Operation& operation = entry->second;
  const bool is_latest_attempt = attempt_number == operation.attempt_count;
  if (result && result->has_deferred()) {
    --operation.unresolved_count;
    if (is_latest_attempt) {
      repeat_deferred_attempt(operation_id, operation, *result);
    }
    return;
  }
  if (result && !result->has_redirect() && !result->has_interrupted()) {
    if (receiver == leader_path_) {
      record_leader_answer(*result);
    }
    // A later attempt may be in transit, and must not start after the call has returned.
    if (!is_latest_attempt && is_mutation(operation.request)) {
      return;
    }
    --operation.unresolved_count;
    if (!result->has_error()) {
      complete_operation(operation_id, std::move(*result));
    } else if (Error error = decode_error(result->error()); error.code != ErrorCode::kNoQuorum) {
      complete_operation(operation_id, tl::unexpected(std::move(error)));
    } else if (result->has_leader_clock() || operation.unresolved_count == 0 ||
               !operation.random_id) {
      fail_operation(operation_id, std::move(error));  // An earlier attempt may have taken effect.
    } else {
      // A gateway's refusal has not superseded the earlier attempts at the leader.
      operation.receiver.reset();
    }
    return;
  }
  if (result ? result->has_redirect() : result.error() != RpcFailure::kUnanswered) {
    --operation.unresolved_count;
  }
  if (result && result->has_redirect()) {
    finder_.add_view(result->redirect());
  }
  if (is_latest_attempt) {
    operation.receiver.reset();
    leader_path_.reset();
    finder_.start_search();
  }
}

void LeaderChannel::repeat_deferred_attempt(std::uint64_t operation_id, Operation& operation,
                                            const control::Response& deferral) {
  // The next attempt may wait as long again, and would be wasted if it expired in the leader's
  // queue.
  operation.timeout_start_time = runtime_.get_time() + timeout_;
  if (operation.receiver == leader_path_) {
    record_leader_answer(deferral);
    send_attempt(operation_id, operation);
  } else {
    operation.receiver.reset();  // The search that is running will send it.
  }
}

void LeaderChannel::record_leader_answer(const control::Response& response) {
  if (response.has_leader_clock()) {  // The node's own refusal of a credential has none.
    leader_answer_time_ = runtime_.get_time();
    leader_clock_ = response.leader_clock();
  }
}

void LeaderChannel::handle_leader(const Path& path, const control::Response& response) {
  leader_path_ = path;
  record_leader_answer(response);
  for (auto& [operation_id, operation] : operations_) {
    if (operation.receiver != path) {
      send_attempt(operation_id, operation);
    }
  }
}

void LeaderChannel::check_progress() {
  exclude_pause();
  if (operations_.empty()) {
    return;
  }
  schedule_progress_check();
  if (finder_.has_failed()) {
    const Error error = finder_.describe_failure();
    // An attempt that may be in transit stays valid until its deadline.
    std::vector<std::uint64_t> failed_ids;
    for (const auto& [operation_id, operation] : operations_) {
      if (operation.unresolved_count == 0 || !operation.random_id) {
        failed_ids.push_back(operation_id);
      }
    }
    for (const std::uint64_t operation_id : failed_ids) {
      fail_operation(operation_id, error);
    }
    return;
  }
  // A paused leader neither answers nor closes its connections, so look for a successor.
  const Time last_activity =
      std::max(operations_.begin()->second.send_time, get_leader_contact_time());
  if (runtime_.get_time() - last_activity >= ControlTuning::kLeaderConfirmationTimeout) {
    finder_.start_search();
  }
}

void LeaderChannel::fail_operation(std::uint64_t operation_id, Error error) {
  const Operation& operation = operations_.at(operation_id);
  if (operation.unresolved_count > 0 && is_mutation(operation.request)) {
    error = {
        ErrorCode::kUnknownOutcome,
        "the request was sent to the root leader and may have taken effect, but " + error.message};
  }
  complete_operation(operation_id, tl::unexpected(std::move(error)));
}

void LeaderChannel::complete_operation(std::uint64_t operation_id,
                                       Result<control::Response> result) {
  exclude_pause();
  const Operation operation = std::move(operations_.extract(operation_id).mapped());
  timers_.cancel(operation.deadline_timer);
  if (operations_.empty()) {
    finder_.stop_search();
  }
  operation.callback(std::move(result));
}

}  // namespace ramvol
