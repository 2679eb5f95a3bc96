// Sends requests to the root leader until they are answered, through a gateway if there is one. Not
// thread-safe.
#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "control/leader_finder.h"
#include "ramvol/volume_io.h"

namespace ramvol {

class LeaderChannel {
 public:
  LeaderChannel(Runtime& runtime, Duration timeout);

  // `request` may be executed more than once, so it must be idempotent, but no execution starts
  // after the call has completed (controller/attempt_fence.h). An error response becomes
  // an Error. The call fails with the errors that root_client.h lists at `timeout` after
  // `start_time`, or after the latest notice of the leader's overload. A deferral gives it twice
  // that time, and a pause of this process counts only if a retry could undo a later change. It
  // fails with kBusy if the optional is_cancelled() is true before an attempt, and no earlier one
  // can have had an effect.
  void send_request(control::Request request, Time start_time, Callback<control::Response> callback,
                    std::function<bool()> is_cancelled = {});

  // Starts the probe that the next request would otherwise have to wait for, if it needs one.
  void confirm_leader();
  [[nodiscard]] Time get_leader_contact_time() const;

  // Returns the time without the pauses of this process during requests.
  [[nodiscard]] Time get_running_time();

  RpcChannel& get_rpc_channel() { return channel_; }
  LeaderFinder& get_finder() { return finder_; }

 private:
  struct Operation {
    control::Request request;
    Time start_time;
    Time timeout_start_time;  // The start, or one timeout after the request was last deferred.
    Callback<control::Response> callback;
    std::function<bool()> is_cancelled;
    std::optional<Path> receiver;  // Of the latest attempt, until that one fails.
    Time send_time{};
    std::optional<std::uint64_t> random_id;  // Once an attempt has carried it.
    std::uint32_t attempt_count = 0;
    std::uint32_t fence_number = 0;      // The latest Attempt.number.
    std::uint32_t unresolved_count = 0;  // Attempts that may have taken effect.
    // The leader's next sequence before the first of those. 0 if unknown.
    std::uint64_t first_sequence = 0;
    TimerId deadline_timer;
  };

  [[nodiscard]] Duration get_time_left(const Operation& operation) const;
  [[nodiscard]] bool is_leader_confirmed() const;
  void exclude_pause();
  void schedule_progress_check();
  void check_deadline(std::uint64_t operation_id);
  void send_attempt(std::uint64_t operation_id, Operation& operation);
  void handle_result(std::uint64_t operation_id, std::uint32_t attempt_number, const Path& receiver,
                     RpcResult result);
  void repeat_deferred_attempt(std::uint64_t operation_id, Operation& operation,
                               const control::Response& deferral);
  void record_leader_answer(const control::Response& response);
  void handle_leader(const Path& path, const control::Response& response);
  void check_progress();
  void fail_operation(std::uint64_t operation_id, Error error);
  void complete_operation(std::uint64_t operation_id, Result<control::Response> result);

  Runtime& runtime_;
  Duration timeout_;
  TimerQueue timers_;
  TimerId progress_timer_;
  Time progress_time_{};  // From which a delay of that timer counts as a pause.
  Time pause_end_time_{};
  Duration total_pause_time_{};
  RpcChannel channel_;
  LeaderFinder finder_;
  std::map<std::uint64_t, Operation> operations_;
  std::uint64_t operation_count_ = 0;
  std::optional<Path> leader_path_;  // To the leader itself, or to a gateway.
  Time leader_answer_time_{};
  std::optional<control::LeaderClock> leader_clock_;  // From the answer at that time.
};

}  // namespace ramvol
