// Moves leaderships away from a node that accepts no connections, as behind a firewall. Its groups
// work over the connections that it opens itself, so only a proxy can notice that no client reaches
// it. The proxy tells it, and gets the leaderships of their common groups. Its DelayMeter
// then keeps further ones away. Not thread-safe.
#pragma once

#include <map>

#include "daemon/replica_set.h"

namespace ramvol {

class ReachabilityGuard {
 public:
  ReachabilityGuard(RaftContext& context, ReplicaSet& replicas)
      : context_(context), replicas_(replicas) {}

  // On the proxy, if the kernel at `address` has refused a connection or not answered.
  void record_failed_connection(const Address& address);

  // On the other node.
  void record_accepted_connection();
  void handle_notice(Incarnation proxy);

 private:
  struct Failure {
    Time time;
    Incarnation node;
    ConnectionId link_id{};  // The connection that the link to the node had then.
  };

  // Returns kNoConnection unless the link to `node` works on the direct path.
  [[nodiscard]] ConnectionId find_working_link(Incarnation node) const;
  [[nodiscard]] Incarnation find_member_node(const Address& address) const;

  RaftContext& context_;
  ReplicaSet& replicas_;
  std::map<Address, Failure> failures_;  // The recent ones.
  Time accept_time_ = Time::min();       // Of the last connection from another machine.
};

}  // namespace ramvol
