#include "job/volume_attacher.h"

#include <algorithm>

#include "api/cancellable_attach.h"
#include "api/temporary_volume.h"
#include "root_client/root_client.h"

namespace ramvol {

VolumeAttacher::VolumeAttacher(ClientStack& stack, RenewalThread& renewal_thread,
                               const MountRequest& request, RouteFinder find_route)
    : stack_(stack),
      renewal_thread_(renewal_thread),
      request_(request),
      find_route_(std::move(find_route)),
      timers_(stack.get_loop()) {}

template <typename T>
Callback<T> VolumeAttacher::bind_handler(void (VolumeAttacher::*handler)(Result<T>)) {
  return [weak_self = weak_from_this(), handler](Result<T> result) {
    if (const auto self = weak_self.lock(); self && !self->is_done()) {
      if (!result) {
        self->stack_.add_connection_warning(result.error());
      }
      std::invoke(handler, *self, std::move(result));
    }
  };
}

void VolumeAttacher::start_attaching() {
  start_time_ = get_running_time();
  start_lookup();
}

void VolumeAttacher::cancel_attaching(bool awaits_creation) {
  if (is_done() || std::exchange(is_cancelled_, true)) {
    return;
  }
  const bool is_temporary = !request_.cache && request_.release_action == ReleaseAction::kRetire;
  const bool may_abandon =
      step_ != Step::kAttach || (request_.cache && !request_.cache->is_required);
  if (!may_abandon) {
    return;
  }
  if (request_.creation && lookup_count_ > 0 && step_ != Step::kBackoff &&
      (is_temporary || awaits_creation)) {
    cancellation_timer_ = timers_.schedule(kCancellationDelay, [this] { finish_attaching({}); });
  } else {
    finish_attaching({});
  }
}

Time VolumeAttacher::get_running_time() const {
  return stack_.get_root_client().get_running_time();
}

Duration VolumeAttacher::get_busy_time_left() const {
  return std::max(request_.busy_timeout - (get_running_time() - start_time_), Duration::zero());
}

void VolumeAttacher::start_lookup() {
  step_ = Step::kLookup;
  ++lookup_count_;
  lookup_time_ = get_running_time();
  find_route_(bind_handler(&VolumeAttacher::handle_route));
}

void VolumeAttacher::handle_route(Result<VolumeRoute> route) {
  if (!route) {
    return handle_error(std::move(route.error()), /*has_route=*/false);
  }
  attach_request_ = make_attach_request(
      std::move(*route), !request_.is_read_only,
      std::max(request_.busy_timeout - (lookup_time_ - start_time_), Duration::zero()),
      get_running_time() - lookup_time_);
  attach_request_.leases_reads = request_.is_read_only && request_.options.has_read_lease;
  if (const Result<void> check = stack_.check_owner(attach_request_); !check) {
    return handle_error(check.error(), /*has_route=*/true);
  }
  if (!request_.cache || request_.cache->is_required) {
    timers_.cancel(cancellation_timer_);
  }
  start_attach();
}

void VolumeAttacher::start_attach() {
  step_ = Step::kAttach;
  attach_request_.busy_timeout = std::min(get_busy_time_left(), kAttachAttemptTimeout);
  stack_.get_data_client().attach(attach_request_,
                                  bind_handler(&VolumeAttacher::handle_attachment));
}

void VolumeAttacher::handle_attachment(Result<std::shared_ptr<VolumeIo>> attachment) {
  if (attachment) {
    attachment_ = std::move(*attachment);
    renewal_thread_.add_attachment(*attachment_);
    finish_attaching({});
  } else if (attachment.error().code == ErrorCode::kBusy && !is_cancelled_ &&
             attach_request_.busy_timeout == kAttachAttemptTimeout) {
    start_attach();
  } else {
    handle_error(std::move(attachment.error()), /*has_route=*/true);
  }
}

// A volume can be deleted between its lookup and the attachment, and is then created again. The
// root frees its name a moment after its replicas refuse, so that is retried also without --wait.
void VolumeAttacher::handle_error(Error error, bool has_route) {
  constexpr int kMinLookupCount = 3;
  if (is_cancelled_) {
    return finish_attaching({});
  }
  const bool is_missing = error.code == ErrorCode::kNotFound;
  if (has_route && is_missing && !request_.creation) {
    step_ = Step::kLookup;
    lookup_time_ = get_running_time();
    return stack_.find_replacement(attach_request_.route, std::move(error),
                                   bind_handler(&VolumeAttacher::handle_route));
  }
  // The ttl of a new output can end before an overloaded root's answer arrives. But with
  // `replace`, a second volume could replace a later one than the first.
  const bool can_create = has_route && is_missing && request_.creation &&
                          !(request_.output && request_.output->replaces_existing);
  const bool may_be_published = is_missing && request_.is_read_only && !stack_.has_volume_token();
  const bool should_retry =
      get_busy_time_left() > 0s
          ? can_create || may_be_published || (error.code == ErrorCode::kBusy && !request_.output)
          : can_create && lookup_count_ < kMinLookupCount;
  if (!should_retry) {
    return finish_attaching(tl::unexpected(std::move(error)));
  }
  step_ = Step::kBackoff;
  timers_.schedule(kVolumeLookupInterval, [this] { start_lookup(); });
}

void VolumeAttacher::finish_attaching(Result<void> result) {
  step_ = Step::kDone;
  result_ = std::move(result);
  timers_.cancel_all();
}

}  // namespace ramvol
