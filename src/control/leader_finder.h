// Searches for the root leader in rounds. A round probes the hinted leader, the root's members and
// a few other nodes, one after another, and does not wait long for any of them. A node that has
// answered may delay its later answers until it leads. If a node names a leader that does not
// answer, the leader is also probed through that node.
//
// For a client, a gateway is as good as the leader. It starts with the node on its own machine, and
// leaves the search to a gateway that answers. If that one cannot reach the root, the client tries
// one other gateway at a time (docs/design/gateway.md). Not thread-safe.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "base/backoff.h"
#include "control/rpc_channel.h"

namespace ramvol {

class LeaderFinder {
 public:
  struct Options {
    // A node sends its view with each probe, and backs off further, because it retries without
    // limit.
    bool is_node = false;
    std::function<void(const control::ClusterView&)> handle_view;  // Optional.
    // With the answer of the leader or a ready gateway. The search has stopped.
    std::function<void(const Path&, const control::Response&)> handle_leader;
    std::function<bool(const Address&)> should_skip_node;  // Optional. Asked before each probe.
  };

  // `channel` must not call back after the finder is destroyed.
  LeaderFinder(Runtime& runtime, RpcChannel& channel, Options options);

  void add_address(const Address& address);
  void add_view(const control::ClusterView& view);

  // Makes a node on this machine the first candidate. Unless it is among the addresses that were
  // added so far, it counts only as a gateway, and only if it knows one of those.
  void set_local_node(const Address& address);
  [[nodiscard]] const std::optional<Address>& get_local_node() const { return local_address_; }
  // Returns the probe for that node.
  [[nodiscard]] control::Request make_local_probe() const;

  // Does nothing while a search is running.
  void start_search();
  void stop_search();
  // Gives the searches of a node the backoff of a client, for kExpeditedSearchDuration.
  void expedite_search();

  // Keeps a pause of this process, which has just ended, out of the duration of the search.
  void exclude_pause(Duration pause_time);

  [[nodiscard]] bool is_searching() const { return is_searching_; }
  [[nodiscard]] Duration get_search_duration() const { return runtime_.get_time() - start_time_; }
  [[nodiscard]] const std::vector<Address>& get_addresses() const { return addresses_; }
  [[nodiscard]] const control::ClusterView& get_view() const { return view_; }
  // Returns when a node last said that the leader is overloaded.
  [[nodiscard]] Time get_overload_time() const { return overload_time_; }

  // Returns whether the current search has found that waiting for a leader is pointless: the
  // credential is rejected, nothing listens at any known address, or the root group is lost.
  [[nodiscard]] bool has_failed() const;

  // Returns false if the current search has found a majority of the root's voters to be silent,
  // refusing or replaced.
  [[nodiscard]] bool may_reach_quorum() const;

  // Says why the current search has not found a leader.
  [[nodiscard]] Error describe_failure() const;
  // The same for the clients of a gateway: only kNoQuorum or kLost, with the state of each voter.
  [[nodiscard]] Error describe_root_state() const;

  [[nodiscard]] bool is_root_member(const Address& address) const;

 private:
  struct Candidate {
    bool is_listed = false;  // In addresses_.
    bool is_probing = false;
    bool is_probed_through_node = false;
    std::uint64_t probed_round = 0;
    Time silence_time = kNever;      // Of the first probe since its last answer or refusal.
    std::uint64_t result_round = 0;  // The round in which the next two fields were set.
    std::optional<RpcFailure> failure;
    Incarnation incarnation;
    Time incarnation_time{};  // When that incarnation first answered.
  };

  struct ProbeCounts {
    std::size_t answered_count = 0;
    std::size_t refused_count = 0;
    std::size_t unauthenticated_count = 0;
  };

  void start_round();
  [[nodiscard]] bool has_answering_member() const;
  void enqueue_root_members();
  [[nodiscard]] bool uses_gateways() const;
  [[nodiscard]] bool is_awaiting_gateway() const;
  [[nodiscard]] bool is_unlisted_local_node(const Address& address) const;
  void enqueue_alternative_gateway();
  void probe_next_candidate();
  [[nodiscard]] Duration get_answer_wait() const;
  void schedule_hedge(const Address& address, Duration answer_wait);
  void handle_probe_result(const Address& address, const RpcResult& result);
  void probe_through_node(const Address& proxy_address, const control::ProbeResponse& probe);
  // Returns whether `response` is from the current leader or its gateway, and has ended the search.
  bool accept_leader(const Path& path, const control::Response& response);
  [[nodiscard]] bool is_current_view(const control::ClusterView& view) const;
  // For the answer of a node that is not ready. Returns whether the search waits for a gateway.
  bool await_gateway(const Address& address, const control::ProbeResponse& probe);
  [[nodiscard]] Duration take_round_delay();
  // Returns null unless `address` has answered or failed during the current search.
  [[nodiscard]] const Candidate* find_result(const Address& address) const;
  [[nodiscard]] ProbeCounts count_results() const;
  [[nodiscard]] bool is_rejected_by_root_majority() const;
  // For a search in which nodes of the cluster have answered. Names the state of each root voter.
  [[nodiscard]] Error describe_missing_leader() const;

  Runtime& runtime_;
  RpcChannel& channel_;
  Options options_;
  TimerQueue timers_;
  TimerId timer_;
  Backoff backoff_;
  control::ClusterView view_;
  std::vector<Address> addresses_;
  std::map<Address, Candidate> candidates_;
  std::optional<Address> local_address_;
  std::vector<Address> local_seed_addresses_;  // Empty if local_address_ was among the addresses.
  std::optional<Address> gateway_address_;     // That has answered last.
  Time gateway_wait_end_time_{};               // Until then, a round probes only that gateway.
  // These are from that gateway's latest answer in the current search.
  std::optional<control::GatewaySearch> gateway_search_;
  bool is_gateway_disconnected_ = false;
  Time gateway_search_time_{};  // When it last had a running search, or the start of this one.
  Backoff alternative_backoff_;
  Time alternative_time_{};  // The earliest probe of another gateway.
  Time expedited_end_time_{};
  std::size_t address_cursor_;
  std::deque<Address> round_queue_;
  std::uint64_t round_ = 0;
  std::uint64_t first_round_ = 0;  // Of the current search.
  Result<void> release_check_;     // Of the last leader that this search has found.
  Time start_time_{};
  Time success_time_ = Time::min();  // When a search has last found the leader.
  Time overload_time_ = Time::min();
  Time other_node_time_{};  // When a round next probes nodes outside the root group.
  bool is_searching_ = false;
  bool is_backing_off_ = false;
};

}  // namespace ramvol
