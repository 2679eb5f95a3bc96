#include "sim/random/actor.h"

namespace ramvol::sim {

Actor::Actor(const ActorContext& context, bool is_writer)
    : workload_(context.workload),
      volume_(context.volume),
      client_(context.client),
      random_(context.random),
      is_writer_(is_writer) {}

void Actor::start_actor() {
  drop_attachment();
  is_running_ = true;
  schedule_step([this] { attach_volume(); });
}

void Actor::schedule_step(std::function<void()> step) {
  // An actor that has shown progress only adds cost to the rest of that check.
  const bool is_idle =
      workload_.is_cooperative() && last_success_time_ > workload_.get_cooperation_time();
  const Duration max_delay =
      is_idle ? std::max<Duration>(volume_.max_think_time, 1s) : volume_.max_think_time;
  run_after_delay(std::move(step), random_.draw_duration(max_delay / 300, max_delay));
}

void Actor::run_after_delay(std::function<void()> step, Duration delay) {
  // Short, so that a check of progress does not wait for a think time that began before it.
  static constexpr Duration kMaxSleep = 200ms;
  if (workload_.is_stopping()) {
    return client_.post_task([this] {
      drop_attachment();
      is_running_ = false;
    });
  }
  client_.post_task(
      [this, step = std::move(step), delay] {
        if (delay <= kMaxSleep || workload_.is_cooperative()) {
          return step();
        }
        run_after_delay(step, delay - kMaxSleep);
      },
      std::min(delay, kMaxSleep));
}

void Actor::end_attachment() {
  const std::shared_ptr<RecordingVolumeIo> volume_io = volume_io_;
  drop_attachment();
  if (!workload_.is_cooperative() && random_.draw_boolean(volume_.abandon_probability)) {
    return schedule_step([this] { attach_volume(); });
  }
  volume_io->release_async([this](const Result<void>& result) {
    check_result(result);
    schedule_step([this] { attach_volume(); });
  });
}

void Actor::attach_volume() {
  const Duration busy_timeout =
      workload_.is_cooperative() ? 12s : random_.draw_choice<Duration>({0s, 2s, 12s});
  client_.attach_async(volume_.volume_id, is_writer_, busy_timeout,
                       [this](const Result<Attachment>& attachment) {
                         if (check_result(attachment)) {
                           volume_io_ = attachment->get_volume_io();
                           return start_work();
                         }
                         const ErrorCode code = attachment.error().code;
                         if (code == ErrorCode::kNotFound || code == ErrorCode::kReadOnly) {
                           is_running_ = false;
                           return;
                         }
                         schedule_step([this] { attach_volume(); });
                       });
}

void Actor::drop_attachment() {
  reset_work();
  volume_io_.reset();
}

}  // namespace ramvol::sim
