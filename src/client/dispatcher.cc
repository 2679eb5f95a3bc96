#include "client/dispatcher.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "base/tuning.h"
#include "client/channel.h"
#include "wire/volume_state.h"

namespace ramvol {

Dispatcher::Dispatcher(Runtime& runtime, VolumeLocator& locator, DataClientOptions options)
    : runtime_(runtime),
      locator_(locator),
      options_(std::move(options)),
      flow_(runtime, options_.flow_tuning),
      links_(runtime, flow_, *this, {}, Hello::Role::kClient),
      running_clock_(client_tuning::kMaxRunningStep),
      read_cache_(options_.read_cache_bytes) {
  links_.set_idle_timeout(2 * kRenewalInterval);
  runtime_.add_poller(*this);
}

// The closures own channels, whose destructors call back into this object.
Dispatcher::~Dispatcher() {
  runtime_.remove_poller(*this);
  node_cache_.reset();
  for (const std::uint64_t channel_id : std::exchange(busy_channel_ids_, {})) {
    if (Channel* channel = find_channel(channel_id); channel != nullptr) {
      channel->drop_calls();
    }
  }
  while (!tasks_.empty() || timers_.get_next_time() != kNever) {
    std::exchange(tasks_, {});
    timers_.cancel_all();
  }
}

void Dispatcher::post_task(std::function<void()> task) {
  tasks_.push_back(std::move(task));
  runtime_.request_poll();
}

std::uint64_t Dispatcher::add_channel(Channel& channel) {
  channels_[++channel_count_] = &channel;
  return channel_count_;
}

void Dispatcher::remove_channel(std::uint64_t channel_id, VolumeId volume_id) {
  channels_.erase(channel_id);
  if (const auto entry = reader_channels_.find(volume_id);
      entry != reader_channels_.end() && entry->second.expired()) {
    reader_channels_.erase(entry);
  }
}

std::shared_ptr<Channel> Dispatcher::acquire_reader_channel(VolumeRoute route) {
  std::weak_ptr<Channel>& entry = reader_channels_[route.volume_id];
  std::shared_ptr<Channel> channel = entry.lock();
  if (channel) {
    channel->update_route(route.configuration);
  } else {
    entry = channel = std::make_shared<Channel>(*this, std::move(route));
    channel->spread_reads();
  }
  return channel;
}

Channel* Dispatcher::find_channel(std::uint64_t channel_id) const {
  const auto channel = channels_.find(channel_id);
  return channel == channels_.end() ? nullptr : channel->second;
}

std::vector<Member> Dispatcher::list_proxies(const VolumeRoute& route) const {
  std::map<Incarnation, Member> proxies;  // Ordered, so that a simulation is deterministic.
  for (const auto& [channel_id, channel] : channels_) {
    const VolumeRoute& other = channel->get_route();
    for (const Member& member : other.configuration.get_members()) {
      if (!other.is_layer() && !runtime_.is_local_address(member.address)) {
        proxies.emplace(member.incarnation, member);
      }
    }
  }
  for (const Member& member : route.configuration.get_members()) {
    proxies.erase(member.incarnation);
  }
  const auto members =
      proxies | std::views::values | std::views::take(link_tuning::kProbedProxyCount);
  std::vector<Member> result;
  std::ranges::copy(members, std::back_inserter(result));
  return result;
}

void Dispatcher::connect_to_proxies(const VolumeRoute& route) {
  for (const Member& member : list_proxies(route)) {
    if (links_.find_connection(member.incarnation) == kNoConnection) {
      links_.acquire_connection(member);
    }
  }
}

void Dispatcher::activate_channel(std::uint64_t channel_id) {
  Channel::Listing& listing = channels_.at(channel_id)->listing;
  if (!std::exchange(listing.is_sending, true)) {
    sending_channel_ids_.push_back(channel_id);
  }
  runtime_.request_poll();
  if (!std::exchange(listing.is_busy, true)) {
    busy_channel_ids_.push_back(channel_id);
  }
}

void Dispatcher::handle_link_frame(Incarnation /*node*/, const Frame& frame) {
  Bytes trailer = frame.body;
  const auto response = consume_record<ClientResponse>(trailer);
  if (frame.type != FrameType::kClientResponse || !response) {
    return;
  }
  if (Channel* channel = find_channel(response->tag.channel_id); channel != nullptr) {
    channel->handle_response({*response, trailer, frame.payload});
  }
}

// Callbacks may add and destroy channels, so the loops here go by index and by id.
void Dispatcher::handle_link_event(Incarnation node, LinkEvent event) {
  for (std::size_t index = 0; index < busy_channel_ids_.size(); ++index) {  // NOLINT(*-convert)
    if (Channel* channel = find_channel(busy_channel_ids_[index]); channel != nullptr) {
      channel->handle_link_event(node, event);
    }
  }
}

void Dispatcher::tick_channels(Time now) {
  for (const std::uint64_t channel_id : std::exchange(busy_channel_ids_, {})) {
    Channel* channel = find_channel(channel_id);
    if (channel == nullptr) {
      continue;
    }
    channel->listing.is_busy = !channel->is_idle();
    if (channel->listing.is_busy) {
      busy_channel_ids_.push_back(channel_id);
      channel->tick();
    }
  }
  tick_time_ = busy_channel_ids_.empty() ? kNever : now + client_tuning::kTickInterval;
}

void Dispatcher::run_tasks(Time now) {
  timers_.run_due_timers(now);
  if (!tasks_.empty()) {
    for (const auto& task : std::exchange(tasks_, {})) {
      task();
    }
  }
}

// Payloads are borrowed from their callers, so no callback runs between a send and the flush.
Time Dispatcher::poll() {
  const Time now = runtime_.get_time();
  running_clock_.advance(now);
  run_tasks(now);
  if (now >= tick_time_) {
    tick_channels(now);
  }
  if (!sending_channel_ids_.empty()) {
    // A channel that is still listed does not list itself again while it sends.
    std::erase_if(sending_channel_ids_, [&](std::uint64_t channel_id) {
      Channel* channel = find_channel(channel_id);
      return channel == nullptr || !(channel->listing.is_sending = !channel->send_calls(now));
    });
    tick_time_ = std::min(tick_time_, now + client_tuning::kTickInterval);
  }
  const Time flow_time = flow_.poll(now);
  runtime_.flush();
  const Time link_time = std::min(flow_time, links_.poll(now));
  return std::min({link_time, tick_time_, timers_.get_next_time()});
}

}  // namespace ramvol
