#include "client/node_cache_client.h"

#include "base/coverage.h"
#include "client/channel.h"

namespace ramvol {
namespace {

// The node sends progress notices while it works, so this much silence means that it is paused.
constexpr Duration kCacheSilenceTimeout = 5 * kCacheNoticeInterval;
// The node gives up on its own sources sooner. The rest of a read's timeout is for the replicas.
constexpr Duration kCacheAnswerTimeout = 5s;
constexpr Duration kCacheBypassAfterTimeout = 10s;
// A node refuses reads while it lacks a permit or a directory, as just after its restart.
constexpr Duration kCacheBypassAfterRefusal = 250ms;

}  // namespace

NodeCacheClient::~NodeCacheClient() { dispatcher_.get_runtime().close(connection_id_); }

bool NodeCacheClient::is_usable(Channel& channel) const {
  return !dispatcher_.get_options().local_node_addresses.empty() && !channel.has_local_voter() &&
         dispatcher_.get_runtime().get_time() >= bypass_end_time_;
}

void NodeCacheClient::submit_read(const std::shared_ptr<Channel>& channel, Call read) {
  if (!is_usable(*channel)) {
    return channel->submit_call(std::move(read));
  }
  const Duration now = dispatcher_.get_running_time();
  if (reads_.empty()) {
    contact_time_ = answer_time_ = now;
  }
  const auto entry =
      reads_.emplace_hint(reads_.end(), ++last_call_id_, OpenRead{channel, std::move(read), now});
  if (is_open_) {
    send_read(entry->first, entry->second);
  } else if (connection_id_ == kNoConnection) {
    start_connection();
  }
  schedule_check();
  dispatcher_.get_runtime().request_poll();
}

void NodeCacheClient::poll_renewal(const VolumeRoute& route, PollCallback callback,
                                   std::uint8_t flags) {
  const auto entry = polls_.emplace_hint(
      polls_.end(), ++last_call_id_,
      OpenPoll{route.volume_id, route.volume_key, list_replica_nodes(route.configuration),
               std::move(callback), flags});
  if (is_open_) {
    send_poll(entry->first, entry->second);
  } else if (connection_id_ == kNoConnection) {
    start_connection();
  }
}

void NodeCacheClient::start_connection() {
  const std::vector<Address>& addresses = dispatcher_.get_options().local_node_addresses;
  connection_id_ =
      dispatcher_.get_runtime().connect(addresses[address_index_ % addresses.size()], *this);
  send_hello({});
}

// The client knows only the node's address. The answer to a first Hello has the incarnation that a
// second one must name.
void NodeCacheClient::send_hello(Incarnation receiver) const {
  dispatcher_.get_runtime().send(
      connection_id_, FrameType::kHello,
      {get_record_bytes(Hello{.receiver = receiver}), get_record_bytes(FlowOptions{.is_local = 1})},
      {});
}

void NodeCacheClient::handle_hello(Bytes body) {
  const auto hello = consume_record<Hello>(body);
  if (!hello || std::exchange(is_open_, true)) {
    return;
  }
  send_hello(hello->sender);
  dispatcher_.get_flow().add_connection(connection_id_, {.is_local = 1});
  for (const auto& [read_id, read] : reads_) {
    send_read(read_id, read);
  }
  for (const auto& [call_id, poll] : polls_) {
    send_poll(call_id, poll);
  }
}

void NodeCacheClient::send_poll(std::uint64_t call_id, const OpenPoll& poll) const {
  const ClientRequest request{.tag = {.call_id = call_id},
                              .volume_id = poll.volume_id,
                              .type = RequestType::kPollNodeRenewal,
                              .flags = poll.flags};
  dispatcher_.get_runtime().send(connection_id_, FrameType::kClientRequest,
                                 {get_record_bytes(request), get_record_bytes(poll.replica_nodes),
                                  get_key_bytes(poll.volume_key)},
                                 {});
}

void NodeCacheClient::send_read(std::uint64_t read_id, const OpenRead& read) const {
  const VolumeRoute& route = read.channel->get_route();
  const ClientRequest request{
      .tag = {.call_id = read_id},
      .volume_id = route.volume_id,
      .attachment_id = route.layer_key,
      .type = RequestType::kCachedRead,
      .flags = static_cast<std::uint8_t>((route.is_layer() ? ClientRequest::kIsLayerRead : 0) |
                                         (read.call.is_bulk ? ClientRequest::kIsBulk : 0)),
      .extent_count = read.call.request.extent_count};
  dispatcher_.get_runtime().send(
      connection_id_, FrameType::kClientRequest,
      {get_record_bytes(request), get_record_bytes(list_replica_nodes(route.configuration)),
       read.call.trailer, get_key_bytes(route.volume_key)},
      {});
}

void NodeCacheClient::handle_frame(ConnectionId connection_id, const Frame& frame) {
  contact_time_ = dispatcher_.get_running_time();
  const std::optional<Frame> whole_frame =
      dispatcher_.get_flow().receive_frame(connection_id, frame);
  Bytes trailer = frame.body;
  if (frame.type == FrameType::kHello) {
    handle_hello(frame.body);
  } else if (whole_frame && frame.type == FrameType::kClientResponse) {
    if (const auto response = consume_record<ClientResponse>(trailer)) {
      handle_reply({*response, trailer, whole_frame->payload});
    }
  }
}

// Only a replica's refusal is final, so the node cache never decides the error of a read.
void NodeCacheClient::handle_reply(const Reply& reply) {
  if (const auto poll = polls_.extract(reply.response.tag.call_id)) {
    return poll.mapped().callback(&reply);
  }
  const auto entry = reads_.extract(reply.response.tag.call_id);
  if (!entry) {
    // A replica's answers would wait for the same link, and the connections to it add to its load.
    if (reply.response.has_flag(ClientResponse::kIsCongested)) {
      mark_rare_branch("client.await_congested_node_cache");
      answer_time_ = congestion_time_ = contact_time_;
    }
    return;
  }
  answer_time_ = contact_time_;
  Call& call = entry.mapped().call;
  if (reply.response.verdict == Verdict::kOk && !needs_retry(call, reply)) {
    return std::exchange(call.callback, nullptr)(call, reply);
  }
  bypass_end_time_ = dispatcher_.get_runtime().get_time() + kCacheBypassAfterRefusal;
  redirect_read(std::move(entry.mapped()));
}

// After a warm restart the anchor accepts the next connection at once.
void NodeCacheClient::handle_close(ConnectionId /*connection_id*/, CloseReason /*reason*/) {
  close_connection(is_open_ ? Duration::zero() : kCacheBypassAfterTimeout);
}

void NodeCacheClient::schedule_check() {
  if (!std::exchange(is_check_scheduled_, true)) {
    dispatcher_.start_timer(dispatcher_.get_runtime().get_time() + kCacheNoticeInterval,
                            [this] { check_timeouts(); });
  }
}

void NodeCacheClient::check_timeouts() {
  is_check_scheduled_ = false;
  if (reads_.empty()) {
    return;
  }
  const Duration now = dispatcher_.get_running_time();
  if (now - contact_time_ >= kCacheSilenceTimeout || now - answer_time_ >= kCacheAnswerTimeout) {
    close_connection(kCacheBypassAfterTimeout);
  } else {
    schedule_check();
  }
}

void NodeCacheClient::close_connection(Duration bypass_duration) {
  dispatcher_.get_runtime().close(connection_id_);
  dispatcher_.get_flow().remove_connection(std::exchange(connection_id_, kNoConnection));
  is_open_ = false;
  bypass_end_time_ = dispatcher_.get_runtime().get_time() + bypass_duration;
  address_index_ += bypass_duration > Duration::zero() ? 1 : 0;
  for (auto& [read_id, read] : std::exchange(reads_, {})) {
    redirect_read(std::move(read));
  }
  for (const auto& [call_id, poll] : std::exchange(polls_, {})) {
    poll.callback(nullptr);
  }
}

void NodeCacheClient::redirect_read(OpenRead read) const {
  mark_rare_branch("client.bypass_node_cache");
  const Duration start_time = std::max(read.start_time, congestion_time_);
  read.call.spent_time +=
      std::min(dispatcher_.get_running_time() - start_time, kCacheAnswerTimeout);
  read.channel->submit_call(std::move(read.call));
}

}  // namespace ramvol
