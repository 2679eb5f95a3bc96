#include "client/write_watcher.h"

#include <algorithm>

#include "base/tuning.h"
#include "wire/frame_type.h"

namespace ramvol {

void WriteWatcher::watch_writes(const VolumeRoute& route, LogIndex log_index,
                                std::function<void()> callback) {
  Watch& watch = watches_
                     .try_emplace(route.volume_id,
                                  Watch{route.volume_id, {}, route.leader_hint, route.volume_key})
                     .first->second;
  if (route.configuration.version >= watch.configuration.version) {
    watch.configuration = route.configuration;
  }
  watch.callbacks.push_back(std::move(callback));
  if (watch.callbacks.size() == 1) {
    watch.log_index = log_index;
    watch.start_time = dispatcher_.get_runtime().get_time();
    start_timer(watch, watch.resume_time, &WriteWatcher::start_attempt);
  } else if (log_index < watch.log_index) {
    watch.log_index = log_index;
    send_requests(watch);
  }
}

// A watch has one timer, and only that erases it.
void WriteWatcher::start_timer(Watch& watch, Time time, void (WriteWatcher::*handler)(Watch&)) {
  dispatcher_.cancel_timer(watch.timer_id);
  watch.timer_id =
      dispatcher_.start_timer(time, [this, &watch, handler] { (this->*handler)(watch); });
}

void WriteWatcher::start_attempt(Watch& watch) {
  watch.attempt = ++attempt_count_;
  send_requests(watch);
  start_timer(watch, dispatcher_.get_runtime().get_time() + kMaxWatchDelay,
              &WriteWatcher::handle_timeout);
}

void WriteWatcher::send_requests(const Watch& watch) {
  if (watch.attempt == 0) {
    return;
  }
  const Member* leader = watch.configuration.find_member(watch.leader_id);
  for (const Member& member :
       leader != nullptr ? std::span(leader, 1) : watch.configuration.get_members()) {
    const ClientRequest request{.tag = {kChannelId, get_value(watch.volume_id), watch.attempt},
                                .volume_id = watch.volume_id,
                                .configuration_version = watch.configuration.version,
                                .argument = watch.log_index,
                                .replica_id = member.replica_id,
                                .type = RequestType::kWatch};
    dispatcher_.get_runtime().send(
        dispatcher_.get_links().acquire_connection(member), FrameType::kClientRequest,
        {get_record_bytes(request), get_key_bytes(watch.volume_key)}, {});
  }
}

void WriteWatcher::handle_response(const ClientResponse& response, Bytes trailer) {
  const auto entry = watches_.find(VolumeId{response.tag.call_id});
  if (entry == watches_.end()) {
    return;
  }
  Watch& watch = entry->second;
  if (response.has_flag(ClientResponse::kHasConfiguration)) {
    const auto configuration = consume_configuration(trailer);
    if (configuration && configuration->version > watch.configuration.version) {
      watch.configuration = *configuration;
    }
  }
  const bool is_notice = response.tag.attempt == watch.attempt && watch.attempt != 0 &&
                         response.verdict == Verdict::kOk &&
                         !response.has_flag(ClientResponse::kIsUnchanged);
  if (is_notice) {
    watch.attempt = 0;
  }
  track_leader(watch, response);
  if (is_notice) {
    const Duration delay = consume_record<Duration>(trailer).value_or(kMaxWatchDelay);
    watch.resume_time = dispatcher_.get_runtime().get_time() +
                        std::clamp(delay, client_tuning::kMinWatchDelay, kMaxWatchDelay);
    complete_watch(watch);
  }
}

void WriteWatcher::track_leader(Watch& watch, const ClientResponse& response) {
  if (response.verdict == Verdict::kOk && response.has_flag(ClientResponse::kIsLeader) &&
      response.raft_term >= watch.leader_term) {
    watch.leader_id = response.replica_id;
    watch.leader_term = response.raft_term;
    if (watch.attempt != 0 && response.tag.attempt == watch.attempt) {
      watch.is_held_by_leader = true;
      start_timer(watch, watch.start_time + kMaxWatchTime, &WriteWatcher::handle_timeout);
    }
  } else if (response.replica_id == watch.leader_id) {
    lose_leader(watch);
  }
}

void WriteWatcher::lose_leader(Watch& watch) {
  watch.leader_id = kNoReplica;
  send_requests(watch);
  if (watch.attempt != 0 && std::exchange(watch.is_held_by_leader, false)) {
    const Time time = dispatcher_.get_runtime().get_time() + kMaxWatchDelay;
    start_timer(watch, std::min(time, watch.timer_id.first), &WriteWatcher::handle_timeout);
  }
}

// After any event, the request on that link may be lost.
void WriteWatcher::handle_link_event(Incarnation node) {
  for (auto& [volume_id, watch] : watches_) {
    const Member* leader = watch.configuration.find_member(watch.leader_id);
    const auto members = watch.configuration.get_members();
    if (leader != nullptr ? leader->incarnation == node
                          : std::ranges::count(members, node, &Member::incarnation) > 0) {
      lose_leader(watch);
    }
  }
}

void WriteWatcher::handle_timeout(Watch& watch) {
  if (!watch.is_held_by_leader) {
    watch.leader_id = kNoReplica;
  }
  complete_watch(watch);
}

void WriteWatcher::complete_watch(Watch& watch) {
  watch.attempt = 0;
  watch.is_held_by_leader = false;
  start_timer(watch, dispatcher_.get_runtime().get_time() + kMaxWatchTime,
              &WriteWatcher::erase_watch);
  for (const auto& callback : std::exchange(watch.callbacks, {})) {
    callback();
  }
}

void WriteWatcher::erase_watch(Watch& watch) { watches_.erase(VolumeId{watch.volume_id}); }

}  // namespace ramvol
