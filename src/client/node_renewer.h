// Keeps the read attachment of a sealed volume through the node on this machine, so that an idle
// reader needs no connection to a replica (docs/design/node-renewals.md).
#pragma once

#include <memory>

#include "client/direct_renewer.h"
#include "client/renewal.h"

namespace ramvol {

// Create it with std::make_shared. Its timer and its calls do not keep it alive.
class NodeRenewer : public std::enable_shared_from_this<NodeRenewer> {
 public:
  // `direct_renewer` runs while the node does not renew for this reader.
  NodeRenewer(Dispatcher& dispatcher, std::shared_ptr<Channel> channel,
              std::shared_ptr<RenewalRecord> record, std::shared_ptr<DirectRenewer> direct_renewer)
      : dispatcher_(dispatcher),
        channel_(std::move(channel)),
        record_(std::move(record)),
        direct_renewer_(std::move(direct_renewer)) {}
  ~NodeRenewer() { dispatcher_.cancel_timer(timer_id_); }
  NodeRenewer(const NodeRenewer&) = delete;
  NodeRenewer& operator=(const NodeRenewer&) = delete;

  // The first call starts the renewals, and must be made when one is due.
  void handle_timer();

 private:
  void start_timer(Time time);
  void handle_poll_reply(Time send_time, const Reply* reply);

  Dispatcher& dispatcher_;
  Runtime& runtime_ = dispatcher_.get_runtime();
  std::shared_ptr<Channel> channel_;
  std::shared_ptr<RenewalRecord> record_;
  std::shared_ptr<DirectRenewer> direct_renewer_;
  TimerId timer_id_;
  bool has_open_poll_ = false;
  // Timers since the node has last decided who renews. A stall of this process counts as only one.
  int undecided_timer_count_ = 0;
  Time decision_time_ = record_->get_state().submit_time;
  Time confirmed_time_ = decision_time_;
};

}  // namespace ramvol
