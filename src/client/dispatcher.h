// The client's share of the event loop: its links, its timers, and the channels that use them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <set>
#include <vector>

#include "base/timer_queue.h"
#include "client/data_client.h"
#include "client/node_cache_client.h"
#include "client/read_cache.h"
#include "link/link_table.h"
#include "wire/client_messages.h"

namespace ramvol {

class Channel;

class Dispatcher final : private Poller, private LinkListener {
 public:
  Dispatcher(Runtime& runtime, VolumeLocator& locator, DataClientOptions options);
  // Drops every pending task, timer and callback.
  ~Dispatcher() override;

  [[nodiscard]] Runtime& get_runtime() const { return runtime_; }
  [[nodiscard]] VolumeLocator& get_locator() const { return locator_; }
  [[nodiscard]] const DataClientOptions& get_options() const { return options_; }
  LinkTable& get_links() { return links_; }
  FlowController& get_flow() { return flow_; }
  ReadCache& get_read_cache() { return read_cache_; }
  NodeCacheClient& get_node_cache() { return *node_cache_; }

  // Timeouts use this time, so that a client that was paused reads its sockets before it times out.
  [[nodiscard]] Duration get_running_time() const { return running_clock_.get_elapsed(); }

  // Runs `task` in the next poll.
  void post_task(std::function<void()> task);
  TimerId start_timer(Time time, std::function<void()> task) {
    return timers_.schedule_at(time, std::move(task));
  }
  void cancel_timer(const TimerId& timer_id) { timers_.cancel(timer_id); }

  // Returns the id that the channel's responses carry.
  std::uint64_t add_channel(Channel& channel);
  void remove_channel(std::uint64_t channel_id, VolumeId volume_id);
  [[nodiscard]] std::size_t get_channel_count() const { return channels_.size(); }

  // Returns the channel that all read attachments of the volume share, and so their batches.
  std::shared_ptr<Channel> acquire_reader_channel(VolumeRoute route);

  // Returns a few members of volumes other than that of `route`, which can be its proxies.
  [[nodiscard]] std::vector<Member> list_proxies(const VolumeRoute& route) const;
  // Opens links to those.
  // A channel otherwise connects only to its target, which may be on this machine.
  void connect_to_proxies(const VolumeRoute& route);

  // Calls the channel's send_calls() in the next poll. Until the channel is idle again, it also
  // gets link events and ticks.
  void activate_channel(std::uint64_t channel_id);

 private:
  Time poll() override;
  void handle_link_frame(Incarnation node, const Frame& frame) override;
  void handle_link_event(Incarnation node, LinkEvent event) override;

  Channel* find_channel(std::uint64_t channel_id) const;
  void run_tasks(Time now);
  void tick_channels(Time now);

  Runtime& runtime_;
  VolumeLocator& locator_;
  DataClientOptions options_;
  FlowController flow_;
  LinkTable links_;
  RunningClock running_clock_;
  ReadCache read_cache_;

  absl::flat_hash_map<std::uint64_t, Channel*> channels_;
  absl::flat_hash_map<VolumeId, std::weak_ptr<Channel>> reader_channels_;
  std::uint64_t channel_count_ = 0;
  std::vector<std::uint64_t> sending_channel_ids_;
  std::vector<std::uint64_t> busy_channel_ids_;  // May hold channels that have since become idle.
  Time tick_time_ = kNever;

  std::vector<std::function<void()>> tasks_;
  TimerSet timers_{runtime_};
  std::unique_ptr<NodeCacheClient> node_cache_ = std::make_unique<NodeCacheClient>(*this);
};

}  // namespace ramvol
