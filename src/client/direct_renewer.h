// Keeps the read attachment of a sealed volume without the help of a node
// (docs/design/node-renewals.md). Thousands of idle readers may do so at the same replicas, and a
// Channel would answer their silence with connections to all members and proxies. So this has one
// connection at most, and tries one path at a time.
#pragma once

#include <deque>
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
  // the attachment's latest confirmed renewal.
  void start_renewals(Time confirmed_time);
  void stop_renewals();

  // Returns that of the group, as of the latest confirmation, or 0.
  [[nodiscard]] std::uint32_t get_feature_level() const { return feature_level_; }

 private:
  void handle_frame(ConnectionId connection_id, const Frame& frame) override;
  void handle_close(ConnectionId connection_id, CloseReason reason) override;

  void start_timer(Duration delay, void (DirectRenewer::*handler)());
  Duration generate_delay(Duration limit);
  void send_renewal();
  void check_connect_timeout();
  void handle_silence() { try_next_path(/*has_answered=*/false); }
  void try_next_path(bool has_answered);
  void close_connection();
  void submit_call_if_overdue();

  Dispatcher& dispatcher_;
  Runtime& runtime_ = dispatcher_.get_runtime();
  std::shared_ptr<Channel> channel_;
  bool is_running_ = false;
  bool is_volume_deleted_ = false;
  TimerId timer_id_;
  Time confirmed_time_{};
  std::uint32_t feature_level_ = 0;

  ReplicaId target_id_ = channel_->get_route().leader_hint;
  std::optional<Address> proxy_address_;
  ConnectionId connection_id_{};
  std::optional<Time> send_time_;  // Of the unanswered renewal.

  // A round tries each voter directly, and then the silent ones through one that has answered.
  std::size_t failure_count_ = 0;  // Since the last confirmation.
  std::vector<ReplicaId> tried_ids_;
  std::deque<ReplicaId> silent_ids_;
  std::optional<Address> answering_address_;

  bool has_open_call_ = false;
  Time call_time_{};  // Of the latest call on the channel, or of the start.
};

}  // namespace ramvol
