// Keeps the read attachment of a sealed volume through the node on this machine, so that an idle
// reader needs no connection to a replica (docs/design/node-renewals.md).
#pragma once

#include <memory>

#include "client/renewal.h"
#include "link/path_prober.h"

namespace ramvol {

// Create it with std::make_shared. Its timer and its calls do not keep it alive.
class NodeRenewer : public std::enable_shared_from_this<NodeRenewer> {
 public:
  NodeRenewer(Dispatcher& dispatcher, std::shared_ptr<Channel> channel,
              std::shared_ptr<RenewalRecord> record)
      : dispatcher_(dispatcher), channel_(std::move(channel)), record_(std::move(record)) {}
  ~NodeRenewer() { dispatcher_.cancel_timer(timer_id_); }
  NodeRenewer(const NodeRenewer&) = delete;
  NodeRenewer& operator=(const NodeRenewer&) = delete;

  // The first call starts the renewals, and must be made when one is due.
  void handle_timer();

 private:
  void start_timer(Time time);
  void handle_poll_reply(Time send_time, const Reply* reply);
  void renew_as_delegate();
  // Does nothing within kRenewalInterval of the previous direct renewal.
  void renew_directly();

  Dispatcher& dispatcher_;
  Runtime& runtime_ = dispatcher_.get_runtime();
  std::shared_ptr<Channel> channel_;
  std::shared_ptr<RenewalRecord> record_;
  TimerId timer_id_;
  bool has_open_poll_ = false;
  // Timers since the node has last decided who renews. A stall of this process counts as only one.
  int undecided_timer_count_ = 0;
  Time decision_time_ = record_->get_state().submit_time;
  Time next_direct_time_{};

  PathProber prober_{runtime_, [this](Incarnation, const Path&) { renew_directly(); }};
  Time next_probe_time_{};
  std::size_t probe_count_ = 0;  // Since the last renewal.
  std::size_t member_cursor_ = runtime_.generate_random() % kMaxMembers;
  bool has_direct_path_ = false;  // The latest direct renewal has succeeded, and the node's not.
};

}  // namespace ramvol
