#include "monitor/metrics.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <functional>
#include <span>

#include "control/state_names.h"
#include "volume/counters.h"

namespace ramvol {
namespace {

using control::NodeCounters;
using control::NodeSummary;

std::string format_label(std::string_view name, const std::string& value) {
  return fmt::format("{}=\"{}\"", name,
                     absl::StrReplaceAll(value, {{"\\", "\\\\"}, {"\"", "\\\""}, {"\n", "\\n"}}));
}

class MetricWriter {
 public:
  // A name that ends with _total is that of a counter, and any other that of a gauge.
  void start_metric(std::string_view name, std::string_view help) {
    start_metric(name, help, name.ends_with("_total") ? "counter" : "gauge");
  }

  void start_metric(std::string_view name, std::string_view help, std::string_view type) {
    name_ = fmt::format("ramvol_{}", name);
    text += fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name_, help, type);
  }

  void add_sample(const std::string& labels, std::uint64_t value, std::string_view suffix = {}) {
    text += fmt::format("{}{}{{{}}} {}\n", name_, suffix, labels, value);
  }

  // `counts` are those of LatencyBuckets, and may lack trailing zeros.
  void add_histogram(const std::string& labels, std::span<const std::uint64_t> counts,
                     double sum_seconds) {
    std::uint64_t total_count = 0;
    for (std::size_t index = 0; index <= kLatencyBucketBounds.size(); ++index) {
      total_count += index < counts.size() ? counts[index] : 0;
      const std::string bound = index < kLatencyBucketBounds.size()
                                    ? fmt::to_string(to_seconds(kLatencyBucketBounds[index]))
                                    : "+Inf";
      add_sample(labels + "," + format_label("le", bound), total_count, "_bucket");
    }
    text += fmt::format("{}_sum{{{}}} {}\n", name_, labels, sum_seconds);
    add_sample(labels, total_count, "_count");
  }

  void add_gauge(std::string_view name, std::string_view help, std::uint64_t value) {
    start_metric(name, help);
    text += fmt::format("{} {}\n", name_, value);
  }

  void add_state_sample(const std::string& state, std::uint64_t value) {
    add_sample(format_label("state", state), value);
  }

  std::string text;

 private:
  std::string name_;
};

void add_state_counts(MetricWriter& writer, const control::ClusterStatus& status) {
  writer.start_metric("nodes", "Nodes by state.");
  writer.add_state_sample("up", status.up_node_count());
  writer.add_state_sample("suspect", status.suspect_node_count());
  writer.add_state_sample("dead", status.dead_node_count());
  writer.add_state_sample("draining", status.draining_node_count());
  writer.start_metric("volumes", "Volumes by state.");
  writer.add_state_sample("healthy", status.healthy_volume_count());
  writer.add_state_sample("degraded", status.degraded_volume_count());
  writer.add_state_sample("unavailable", status.unavailable_volume_count());
  writer.add_state_sample("lost", status.lost_volume_count());
  writer.start_metric("rebuild_volumes", "Volumes that need a replica change, by state.");
  writer.add_state_sample("copying", status.rebuild().active_count());
  writer.add_state_sample("waiting",
                          status.rebuild().waiting_count() - status.rebuild().blocked_count());
  writer.add_state_sample("blocked", status.rebuild().blocked_count());
  writer.start_metric("upgrade_state", "1 for the state of the latest upgrade.");
  for (int value = control::UpgradeState_MIN; value <= control::UpgradeState_MAX; ++value) {
    const auto state = static_cast<control::UpgradeState>(value);
    writer.add_state_sample(get_state_name(state), state == status.upgrade().state() ? 1 : 0);
  }
}

void add_cluster_gauges(MetricWriter& writer, const control::ClusterStatus& status) {
  writer.add_gauge("root_healthy", "1 if every root voter is up to date.",
                   status.root().state() == control::VOLUME_HEALTHY ? 1 : 0);
  writer.add_gauge("capacity_bytes", "Capacity of the nodes that are not dead.",
                   status.capacity_bytes());
  writer.add_gauge("reserved_bytes", "Reservations on the nodes that are not dead.",
                   status.reserved_bytes());
  writer.add_gauge("used_bytes", "Stored pages on the nodes that are not dead.",
                   status.used_bytes());
  writer.add_gauge("volume_losses_total", "Volumes that were lost, also if they are deleted.",
                   status.loss_count());
  writer.add_gauge("nearly_full_volumes", "Writable files volumes that use 90% of their size.",
                   status.nearly_full_volume_count());
  writer.add_gauge("rebuild_copied_bytes", "Progress of the current rebuild.",
                   status.rebuild().copied_bytes());
  writer.add_gauge("rebuild_size_bytes", "Size of the current rebuild.",
                   status.rebuild().total_bytes());
  writer.add_gauge("upgraded_nodes", "Progress of the latest upgrade.",
                   status.upgrade().upgraded_count());
}

// Only the largest tenants and keys have samples, so the output does not grow with their number.
void add_tenant_metrics(MetricWriter& writer, const control::TenantStatus& status) {
  writer.add_gauge("tenants", "Tenants, with the default one.", status.tenant_count());
  writer.add_gauge("cache_keys", "Cache keys of all tenants.", status.total().key_count());
  writer.add_gauge("cache_bytes",
                   "Reservations that evictions may free, counting each volume once.",
                   status.total().cache_bytes());
  writer.add_gauge("cache_evictions_total", "Evicted cache keys of all tenants.",
                   status.total().eviction_count());
  const auto add_metric = [&](std::string_view name, std::string_view help, auto get_value) {
    writer.start_metric(name, help);
    for (const control::TenantSummary& tenant : status.largest_tenants()) {
      writer.add_sample(format_label("tenant", tenant.name()), (tenant.*get_value)());
    }
  };
  using control::TenantSummary;
  add_metric("tenant_reserved_bytes", "What counts against the quota, for the largest tenants.",
             &TenantSummary::reserved_bytes);
  add_metric("tenant_cache_bytes", "The part of it that evictions may free.",
             &TenantSummary::cache_bytes);
  add_metric("tenant_volumes", "Volumes of the tenant.", &TenantSummary::volume_count);
  add_metric("tenant_cache_keys", "Cache keys of the tenant.", &TenantSummary::key_count);
  add_metric("tenant_cache_evictions_total", "Evicted cache keys of the tenant.",
             &TenantSummary::eviction_count);
  writer.start_metric("tenant_quota_bytes", "The quota, unless it is unlimited.");
  for (const TenantSummary& tenant : status.largest_tenants()) {
    if (tenant.has_quota_bytes()) {
      writer.add_sample(format_label("tenant", tenant.name()), tenant.quota_bytes());
    }
  }
  writer.start_metric("cache_key_bytes", "The version and its layers, for the largest keys.");
  for (const control::KeySize& key : status.largest_keys()) {
    writer.add_sample(format_label("tenant", key.tenant()) + "," + format_label("key", key.key()),
                      key.reserved_bytes());
  }
}

void add_node_gauges(MetricWriter& writer, const std::vector<NodeSummary>& nodes) {
  writer.start_metric("node_info", "Always 1.");
  for (const NodeSummary& node : nodes) {
    writer.add_sample(fmt::format("{},{},{}", format_label("node", node.name()),
                                  format_label("failure_domain", node.failure_domain()),
                                  format_label("version", node.version())),
                      1);
  }
  const auto add_metric = [&](std::string_view name, std::string_view help, auto get_value) {
    writer.start_metric(name, help);
    for (const NodeSummary& node : nodes) {
      writer.add_sample(format_label("node", node.name()), std::invoke(get_value, node));
    }
  };
  add_metric("node_up", "1 if the node is up or draining.", [](const NodeSummary& node) {
    return node.state() == control::NODE_UP || node.state() == control::NODE_DRAINING;
  });
  add_metric("node_capacity_bytes", "What replicas may reserve.", &NodeSummary::capacity_bytes);
  add_metric("node_reserved_bytes", "What replicas have reserved.", &NodeSummary::reserved_bytes);
  add_metric("node_used_bytes", "Stored pages.", &NodeSummary::used_bytes);
  add_metric("node_replicas", "Replicas on the node.", &NodeSummary::replica_count);
  add_metric("node_leaders", "Groups that the node leads.", &NodeSummary::leader_count);
  // A node that has not registered with this root leader is left out, like its other counters.
  writer.start_metric("node_daemon_starts_total", "Daemons of this anchor.");
  for (const NodeSummary& node : nodes) {
    if (node.generation() != 0) {
      writer.add_sample(format_label("node", node.name()), node.generation());
    }
  }
}

// A node is left out until its node cache is first used.
void add_node_cache_counters(MetricWriter& writer, const std::vector<NodeSummary>& nodes) {
  using Totals = control::NodeCacheTotals;
  const auto add_samples = [&](auto get_value, std::string_view further_labels) {
    for (const NodeSummary& node : nodes) {
      if (node.counters().has_node_cache()) {
        writer.add_sample(format_label("node", node.name()).append(further_labels),
                          (node.counters().node_cache().*get_value)());
      }
    }
  };
  const auto add_metric = [&](std::string_view name, std::string_view help, auto get_value) {
    writer.start_metric(name, help);
    add_samples(get_value, "");
  };
  add_metric("node_cache_bytes", "Sealed data in the node cache.", &Totals::cached_bytes);
  add_metric("node_cache_hits_total", "Chunks that were cached.", &Totals::hit_count);
  add_metric("node_cache_misses_total", "Chunks that were not.", &Totals::miss_count);
  writer.start_metric("node_cache_received_bytes_total", "Fetched, by source.");
  add_samples(&Totals::received_owner_bytes, R"(,source="owner")");
  add_samples(&Totals::received_replica_bytes, R"(,source="replica")");
  writer.start_metric("node_cache_sent_bytes_total", "Served, by destination.");
  add_samples(&Totals::client_bytes, R"(,destination="client")");
  add_samples(&Totals::peer_bytes, R"(,destination="node")");
  add_metric("node_cache_evicted_bytes_total", "Evicted for space.", &Totals::evicted_bytes);
  add_metric("node_cache_lost_chunks_total", "Chunks that were reclaimed or corrupt.",
             &Totals::lost_chunk_count);
  add_metric("node_cache_bypasses_total", "Times that a slow or silent node was bypassed.",
             &Totals::bypass_count);
}

// A node without counters is left out, because a zero would look like a counter reset.
void add_node_counters(MetricWriter& writer, const std::vector<NodeSummary>& nodes) {
  const auto add_metric = [&](std::string_view name, std::string_view help, auto get_value) {
    writer.start_metric(name, help);
    for (const NodeSummary& node : nodes) {
      if (node.has_counters()) {
        writer.add_sample(format_label("node", node.name()), (node.counters().*get_value)());
      }
    }
  };
  add_metric("node_writes_total", "Acknowledged write batches.", &NodeCounters::write_count);
  add_metric("node_written_bytes_total", "Their payload.", &NodeCounters::write_bytes);
  add_metric("node_reads_total", "Served reads.", &NodeCounters::read_count);
  add_metric("node_read_bytes_total", "Their payload.", &NodeCounters::read_bytes);
  add_metric("node_expired_requests_total", "Requests refused as expired.",
             &NodeCounters::expired_count);
  add_metric("node_elections_total", "Raft terms started.", &NodeCounters::election_count);
  add_metric("node_copied_bytes_total", "Received for rebuilds.", &NodeCounters::copied_bytes);
  add_metric("node_corrupt_pages_total", "Pages that failed their checksum.",
             &NodeCounters::corrupt_page_count);
  add_metric("node_repaired_pages_total", "Pages repaired from a peer.",
             &NodeCounters::repaired_page_count);
  add_metric("node_read_leases_total", "Read leases that began.", &NodeCounters::lease_count);
  add_metric("node_expired_read_leases_total", "Read leases whose holder was silent or slow.",
             &NodeCounters::expired_lease_count);
  add_metric("node_revoked_read_leases_total", "Read leases whose holder was repeatedly slow.",
             &NodeCounters::revoked_lease_count);
  add_metric("node_read_lease_notices_total", "Answers to the holders of read leases.",
             &NodeCounters::lease_notice_count);
  add_metric("node_read_lease_wait_seconds_total",
             "Time in which a volume's writes waited for such a holder.",
             &NodeCounters::lease_wait_seconds);
  add_node_cache_counters(writer, nodes);
  writer.start_metric("node_write_latency_seconds",
                      "From a write's arrival at the leader to its acknowledgement.", "histogram");
  for (const NodeSummary& node : nodes) {
    if (node.has_counters()) {
      const auto& counts = node.counters().write_latency_counts();
      writer.add_histogram(format_label("node", node.name()),
                           {counts.data(), static_cast<std::size_t>(counts.size())},
                           node.counters().write_latency_sum_seconds());
    }
  }
}

}  // namespace

std::string format_metrics(const Result<ClusterSample>& sample) {
  MetricWriter writer;
  writer.add_gauge("root_up", "1 if the root leader answered the latest poll.", sample ? 1 : 0);
  if (sample) {
    add_state_counts(writer, sample->status);
    add_cluster_gauges(writer, sample->status);
    if (sample->status.has_tenants()) {
      add_tenant_metrics(writer, sample->status.tenants());
    }
    add_node_gauges(writer, sample->nodes);
    add_node_counters(writer, sample->nodes);
  }
  return std::move(writer.text);
}

}  // namespace ramvol
