#include "node_cache/peer_client.h"

#include "base/coverage.h"
#include "node_cache/tuning.h"

namespace ramvol {

std::uint64_t PeerClient::send_request(const NodeEntry& node, NodeCacheRequest request,
                                       SharedTicket ticket, ReplyCallback callback) {
  Peer& peer = peers_[node.incarnation];
  peer.member = {node.incarnation, node.address};
  if (peer.requests.empty()) {
    peer.contact_time = clock_.get_elapsed();
  }
  request.request_id = ++last_request_id_;
  OpenRequest open_request{request, std::move(ticket), std::move(callback), clock_.get_elapsed()};
  transmit_request(peer, open_request);
  peer.requests.emplace_hint(peer.requests.end(), request.request_id, std::move(open_request));
  ++open_request_count_;
  return request.request_id;
}

// Without an open link this does nothing, and LinkEvent::kOpened repeats it.
void PeerClient::transmit_request(const Peer& peer, const OpenRequest& open_request) {
  const SharedTicket& ticket = open_request.ticket;
  runtime_.send(links_.acquire_connection(peer.member), FrameType::kCacheRequest,
                {get_record_bytes(open_request.request), ticket ? to_bytes(*ticket) : Bytes()}, {});
}

void PeerClient::cancel_request(Incarnation node, std::uint64_t request_id) {
  if (const auto peer = peers_.find(node); peer != peers_.end()) {
    open_request_count_ -= peer->second.requests.erase(request_id);
  }
}

bool PeerClient::is_bypassed(Incarnation node) const {
  const auto peer = peers_.find(node);
  return peer != peers_.end() && clock_.get_elapsed() < peer->second.bypass_end_time;
}

void PeerClient::handle_link_frame(Incarnation node, const Frame& frame) {
  Bytes trailer = frame.body;
  const auto response = consume_record<NodeCacheResponse>(trailer);
  const auto peer = peers_.find(node);
  if (frame.type != FrameType::kCacheResponse || !response || peer == peers_.end()) {
    return;
  }
  peer->second.contact_time = clock_.get_elapsed();
  if (const auto entry = peer->second.requests.extract(response->request_id)) {
    constexpr int kAveragedAnswerCount = 64;
    const Duration latency = clock_.get_elapsed() - entry.mapped().start_time;
    mean_latency_ += (latency - mean_latency_) / kAveragedAnswerCount;
    answer_time_ = clock_.get_elapsed();
    transfer_time_ = frame.payload.empty() ? transfer_time_ : answer_time_;
    --open_request_count_;
    entry.mapped().callback({*response, trailer, frame.payload});
  }
}

// A closed link opens again at once after a warm restart. A refusal is reported only once, so it
// counts also for a node without open requests.
void PeerClient::handle_link_event(Incarnation node, LinkEvent event) {
  Peer& peer = peers_[node];
  if (event == LinkEvent::kOpened) {
    for (const auto& [request_id, open_request] : peer.requests) {
      transmit_request(peer, open_request);
    }
  } else if (event != LinkEvent::kClosed) {
    bypass_peer(peer);
  } else if (!peer.requests.empty()) {
    links_.acquire_connection(peer.member);
  }
}

Duration PeerClient::estimate_link_time() const {
  return node_cache_tuning::kRoundTripsPerFetch * flow_.get_excess_delay();
}

bool PeerClient::is_delayed_by_own_link() const { return is_link_full() || has_long_queue(); }

bool PeerClient::has_long_queue() const {
  return clock_.get_elapsed() - answer_time_ < node_cache_tuning::kCongestedSilenceTimeout &&
         estimate_link_time() >= node_cache_tuning::kSilenceTimeout;
}

bool PeerClient::is_link_full() const {
  return clock_.get_elapsed() - node_cache_tuning::kCongestedSilenceTimeout <
         std::min(transfer_time_, congestion_time_);
}

// A chunk can take seconds, and the node's notices wait behind it.
void PeerClient::detect_transfer(Peer& peer) {
  links_.acquire_connection(peer.member);  // The link then watches for parts of a frame.
  if (links_.is_backlog_moving(peer.member.incarnation, node_cache_tuning::kSilenceTimeout)) {
    peer.contact_time = transfer_time_ = clock_.get_elapsed();
  }
}

bool PeerClient::is_late(const Peer& peer) const {
  namespace tuning = node_cache_tuning;
  const Duration now = clock_.get_elapsed();
  const OpenRequest& oldest = peer.requests.begin()->second;
  const Duration slow_time =
      std::max(tuning::kSlowTimePerTier * (get_value(oldest.request.tier) + 1),
               tuning::kSlowLatencyFactor * mean_latency_);
  const Duration silence_timeout = is_link_full()         ? tuning::kFullLinkSilenceTimeout
                                   : flow_.is_congested() ? tuning::kCongestedSilenceTimeout
                                                          : tuning::kSilenceTimeout;
  // Every other source is behind the same link.
  const Duration link_time = estimate_link_time();
  // One slow path can look like a full link, and an owner has substitutes.
  const bool may_be_slow =
      has_long_queue() || (is_link_full() && oldest.request.tier == CacheTier::kReplica);
  return (now - oldest.start_time > slow_time + link_time && !may_be_slow) ||
         now - peer.contact_time > silence_timeout + link_time;
}

// A callback may add a peer, which leaves the iterators of a std::map valid.
void PeerClient::check_timeouts() {
  if (flow_.is_congested() || flow_.was_lossy()) {
    congestion_time_ = clock_.get_elapsed();
  }
  for (auto& [node, peer] : peers_) {
    if (peer.requests.empty()) {
      continue;
    }
    detect_transfer(peer);
    if (is_late(peer)) {
      bypass_peer(peer);
    }
  }
  std::erase_if(peers_, [this](const auto& entry) {
    return entry.second.requests.empty() && entry.second.bypass_end_time <= clock_.get_elapsed();
  });
}

void PeerClient::bypass_peer(Peer& peer) {
  mark_rare_branch("node_cache.bypass_peer");
  ++counters_.bypass_count;
  peer.bypass_end_time = clock_.get_elapsed() + node_cache_tuning::kBypassDuration;
  open_request_count_ -= peer.requests.size();
  const auto requests = std::exchange(peer.requests, {});
  if (is_link_full()) {  // Its answers would take that link from the next source.
    links_.release_connection(peer.member.incarnation);
  }
  for (const auto& [request_id, open_request] : requests) {
    open_request.callback(
        {.response = {.verdict = CacheVerdict::kUnavailable}, .is_bypassed = true});
  }
}

}  // namespace ramvol
