// Keeps the read attachment of a sealed volume without the help of a node
// (docs/design/node-renewals.md). Thousands of idle readers may do so at the same replicas, and a
// Channel would answer their silence with connections to all members and proxies. So this has one
// connection at most, and tries one voter at a time. Only a renewal that is overdue also uses the
// Channel.
#pragma once

#include <memory>

#include "client/channel.h"

namespace ramvol {

// Create it with std::make_shared. Its timer and its calls do not keep it alive.
class DirectRenewer final : public std::enable_shared_from_this<DirectRenewer>,
                            private ConnectionHandler {
 public:
  DirectRenewer(Dispatcher& dispatcher, std::shared_ptr<Channel> channel)
      : dispatcher_(dispatcher), channel_(std::move(channel)) {}
  ~DirectRenewer() override { stop_renewals(); }
  DirectRenewer(const DirectRenewer&) = delete;
  DirectRenewer& operator=(const DirectRenewer&) = delete;

  // Renews now and from then on, unless it does so already. `confirmed_time` is the send time of
  // the attachment's latest confirmed renewal. A delegate's node keeps trying too.
  void start_renewals(Time confirmed_time, bool is_delegate = false);
  void stop_renewals();
  void record_ttl(Duration ttl) { has_ttl_ = ttl > 0s; }

  // Returns that of the group, as of the latest confirmation, or 0.
  [[nodiscard]] std::uint32_t get_feature_level() const { return feature_level_; }

 private:
  void handle_frame(ConnectionId connection_id, const Frame& frame) override;
  void handle_close(ConnectionId connection_id, CloseReason reason) override;

  void start_timer(TimerId& timer_id, Duration delay, void (DirectRenewer::*handler)());
  Duration generate_delay(Duration limit);
  void send_renewal();
  void check_connect_timeout();
  void try_next_voter();
  void close_connection();
  [[nodiscard]] bool defers_calls() const {
    return is_delegate_ && !has_ttl_ && !has_member_answered_;
  }
  void submit_overdue_call();

  Dispatcher& dispatcher_;
  Runtime& runtime_ = dispatcher_.get_runtime();
  std::shared_ptr<Channel> channel_;
  bool is_running_ = false;
  bool is_delegate_ = false;
  bool is_volume_deleted_ = false;
  bool has_ttl_ = channel_->get_route().parameters.ttl > 0s;
  TimerId timer_id_;
  Time confirmed_time_{};  // Without the calls on the channel.
  std::uint32_t feature_level_ = 0;

  ReplicaId target_id_ = channel_->get_route().leader_hint;
  std::optional<Address> proxy_address_;  // Of the path to that target.
  ConnectionId connection_id_{};
  std::optional<Time> send_time_;  // Of the unanswered renewal.

  // These apply from the first attempt of a renewal until its confirmation.
  std::size_t failure_count_ = 0;
  bool has_member_answered_ = false;
  TimerId call_timer_id_;
  Time call_time_{};  // Of the latest call on the channel, or of that first attempt.
};

}  // namespace ramvol
