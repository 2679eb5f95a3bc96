// Implements ClockedVolumeIo::watch_writes(), with one open watch for each volume of the client.
//
// The leader applies a write first, so a watch goes to it alone. While no leader answers, a watch
// goes to every member, and completes after kMaxWatchDelay at the latest. That also covers daemons
// that refuse the request. See journal/design/pushed-changes.md.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "client/dispatcher.h"

namespace ramvol {

class WriteWatcher {
 public:
  // In the tags of watches, whose call_id is the volume's id. No channel has this id.
  static constexpr std::uint64_t kChannelId = 0;

  explicit WriteWatcher(Dispatcher& dispatcher) : dispatcher_(dispatcher) {}

  void watch_writes(const VolumeRoute& route, LogIndex log_index, std::function<void()> callback);

  void handle_response(const ClientResponse& response, Bytes trailer);
  void handle_link_event(Incarnation node);

 private:
  // Outlives its callbacks for a while, so that the next watch knows the leader and its delay.
  struct Watch {
    VolumeId volume_id{};
    Configuration configuration;
    ReplicaId leader_id = kNoReplica;
    VolumeKey volume_key;
    RaftTerm leader_term{};
    Time resume_time{};  // The earliest next request.
    TimerId timer_id;

    std::vector<std::function<void()>> callbacks;
    LogIndex log_index = 0;  // The lowest of the callbacks.
    Time start_time{};
    std::uint64_t attempt = 0;  // 0 while no request is open.
    bool is_held_by_leader = false;
  };

  void start_timer(Watch& watch, Time time, void (WriteWatcher::*handler)(Watch&));
  void start_attempt(Watch& watch);
  void send_requests(const Watch& watch);
  void track_leader(Watch& watch, const ClientResponse& response);
  void lose_leader(Watch& watch);
  void handle_timeout(Watch& watch);
  void complete_watch(Watch& watch);
  void erase_watch(Watch& watch);

  Dispatcher& dispatcher_;
  std::map<VolumeId, Watch> watches_;  // Ordered, so that a simulation is deterministic.
  std::uint64_t attempt_count_ = 0;
};

}  // namespace ramvol
