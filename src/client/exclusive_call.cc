#include "client/exclusive_call.h"

#include <algorithm>

#include "base/tuning.h"
#include "client/verdict_error.h"
#include "wire/entry.h"

namespace ramvol {

namespace {

// Each round has a new attachment id, so that the grant which succeeds cannot be older than the
// call from which the client counts its deadline.
void submit_round(Dispatcher& dispatcher, const std::shared_ptr<Channel>& channel,
                  ClientRequest request, Time busy_deadline, int unanswered_count,
                  const decltype(Call::callback)& callback, Duration spent_time = {}) {
  request.attachment_id = generate_random_id<AttachmentId>(dispatcher.get_runtime());
  if (request.writer_term == WriterTerm{}) {  // All rounds have the operation id of the first.
    request.writer_term = WriterTerm{request.attachment_id.low};
  }
  Call call{.request = request, .spent_time = spent_time, .unanswered_count = unanswered_count};
  if (request.type == RequestType::kGrant) {
    call.request.argument = get_value(channel->find_only_local_voter());
    const std::string_view holder_name = dispatcher.get_options().holder_name;
    append_bytes(call.trailer, to_bytes(holder_name.substr(0, kMaxHolderNameBytes)));
  }
  call.callback = [=, &dispatcher](Call& finished_call, const Result<Reply>& reply) {
    const Time now = dispatcher.get_runtime().get_time();
    if (!reply || reply->response.verdict != Verdict::kBusy || now >= busy_deadline) {
      callback(finished_call, check_verdict(channel->get_route(), reply));
      return;
    }
    const Duration time_left = reply->response.expiry_time - reply->response.group_time;
    const Time retry_time =
        now + std::clamp(time_left, client_tuning::kMinBusyDelay, client_tuning::kMaxBusyDelay);
    dispatcher.start_timer(std::min(retry_time, busy_deadline),
                           [=, &dispatcher, count = finished_call.unanswered_count] {
                             submit_round(dispatcher, channel, request, busy_deadline, count,
                                          callback);
                           });
  };
  channel->submit_call(std::move(call));
}

}  // namespace

void submit_exclusive_call(Dispatcher& dispatcher, const std::shared_ptr<Channel>& channel,
                           ClientRequest request, Time busy_deadline,
                           const decltype(Call::callback)& callback, Duration spent_time) {
  submit_round(dispatcher, channel, request, busy_deadline, /*unanswered_count=*/0, callback,
               spent_time);
}

}  // namespace ramvol
