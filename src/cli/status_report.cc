#include "cli/status_report.h"

#include <absl/strings/str_join.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/units.h"
#include "control/limits.h"
#include "control/state_names.h"

namespace ramvol {
namespace {

constexpr std::size_t kMaxListedNames = 3;
constexpr std::uint64_t kNearlyFullPercent = 88;  // New volumes are refused at 90%.

// Returns "797 up, 3 dead". Only the first count is shown if it is zero.
std::string format_state_counts(
    std::initializer_list<std::pair<std::uint64_t, const char*>> counts) {
  std::vector<std::string> parts;
  for (const auto& [count, state] : counts) {
    if (count != 0 || parts.empty()) {
      parts.push_back(fmt::format("{} {}", count, state));
    }
  }
  return absl::StrJoin(parts, ", ");
}

std::uint64_t get_percent(std::uint64_t part, std::uint64_t total) {
  return total == 0 ? 0 : std::min<std::uint64_t>(100 * part / total, 100);
}

std::string describe_rebuild(const control::RebuildStatus& rebuild) {
  std::string text =
      fmt::format("{} copying, {} waiting; {} of {} ({}%)",
                  format_count(rebuild.active_count(), "volume"), rebuild.waiting_count(),
                  format_size(rebuild.copied_bytes()), format_size(rebuild.total_bytes()),
                  get_percent(rebuild.copied_bytes(), rebuild.total_bytes()));
  if (rebuild.has_seconds_left()) {
    const double seconds = std::clamp(rebuild.seconds_left(), 1.0, 1e9);
    text += ", " + format_duration(static_cast<std::int64_t>(seconds) * 1s) + " left";
  }
  return text + (rebuild.rate_limited() ? "; rate-limited while many nodes are silent" : "");
}

std::string describe_root(const control::VolumeSummary& root) {
  const auto voter_count = std::ranges::count_if(
      root.replicas(), [](const auto& replica) { return replica.role() != "learner"; });
  return fmt::format("{}, {}, leader {}", get_state_name(root.state()),
                     format_count(voter_count, "voter"), root.leader());
}

// Returns "a, b, c, ...". `descriptions` has some of `total_count` items.
std::string join_first_items(std::vector<std::string> descriptions, std::uint64_t total_count) {
  descriptions.resize(std::min(descriptions.size(), kMaxListedNames));
  return absl::StrJoin(descriptions, ", ") + (total_count > descriptions.size() ? ", ..." : "");
}

// Leaves out the default tenant, which is the only one in most clusters.
std::string format_qualified_name(const std::string& tenant_name, const std::string& name) {
  return tenant_name.empty() || tenant_name == kDefaultTenantName
             ? name
             : fmt::format("{} of tenant {}", name, tenant_name);
}

std::string get_display_name(const control::NodeSummary& node) { return node.name(); }

std::string get_display_name(const control::VolumeSummary& volume) {
  if (!volume.output_name().empty()) {
    return "a job's output " + format_qualified_name(volume.tenant(), volume.output_name());
  }
  if (!volume.clone_key().empty()) {
    return "a job's clone of cache " + format_qualified_name(volume.tenant(), volume.clone_key());
  }
  return format_qualified_name(
      volume.tenant(), volume.cache_key().empty()
                           ? volume.name()
                           : fmt::format("{} of cache {}", volume.name(), volume.cache_key()));
}

std::string describe_tenants(const control::TenantStatus& status) {
  std::vector<std::string> descriptions;
  for (const control::TenantSummary& tenant : status.largest_tenants()) {
    descriptions.push_back(
        fmt::format("{} {}{}", tenant.name(), format_size(tenant.reserved_bytes()),
                    tenant.has_quota_bytes() ? " of " + format_size(tenant.quota_bytes()) : ""));
  }
  return format_count(status.tenant_count(), "tenant") +
         (descriptions.empty()
              ? ""
              : "; largest: " + join_first_items(descriptions, descriptions.size()));
}

std::string describe_caches(const control::TenantStatus& status) {
  std::vector<std::string> descriptions;
  for (const control::KeySize& key : status.largest_keys()) {
    descriptions.push_back(fmt::format("{} ({})", format_qualified_name(key.tenant(), key.key()),
                                       format_size(key.reserved_bytes())));
  }
  const control::TenantSummary& total = status.total();
  return fmt::format(
      "{} in {}, {}{}", format_size(total.cache_bytes()), format_count(total.key_count(), "key"),
      format_count(total.eviction_count(), "eviction"),
      descriptions.empty() ? ""
                           : "; largest: " + join_first_items(descriptions, total.key_count()));
}

// Returns "5 nodes dead (a, b, c and 2 more)", with the names of the summaries in `state`.
template <typename Summaries, typename State>
std::string describe_group(std::uint64_t count, std::string_view noun, const Summaries& summaries,
                           State state) {
  std::vector<std::string> names;
  for (const auto& summary : summaries) {
    if (summary.state() == state && names.size() < kMaxListedNames) {
      names.push_back(get_display_name(summary));
    }
  }
  std::string text = fmt::format("{} {}", format_count(count, noun), get_state_name(state));
  if (!names.empty()) {
    text += fmt::format(" ({})", join_first_items(names, count));
  }
  return text;
}

void add_volume_problems(const control::ClusterStatus& status, std::vector<std::string>& problems) {
  const auto add_problem = [&](std::uint64_t count, control::VolumeState state,
                               std::string_view next_step) {
    if (count != 0) {
      problems.push_back(fmt::format(
          "{}: {}", describe_group(count, "volume", status.unhealthy_volumes(), state), next_step));
    }
  };
  add_problem(status.lost_volume_count(), control::VOLUME_LOST,
              "copy what is left with 'ramvol volume salvage NAME NEW_NAME', or delete");
  add_problem(status.unavailable_volume_count(), control::VOLUME_UNAVAILABLE,
              "bring the silent nodes back, or 'ramvol node remove' those that are gone for good");
  add_problem(status.degraded_volume_count(), control::VOLUME_DEGRADED,
              status.rebuild().blocked_count() == 0 ? "usable, and heals by itself" : "usable");
  if (status.rebuild().blocked_count() != 0) {
    problems.push_back(fmt::format("rebuild of {} blocked: {}",
                                   format_count(status.rebuild().blocked_count(), "volume"),
                                   status.rebuild().blocked_reason()));
  }
}

void add_node_problems(const control::ClusterStatus& status,
                       const std::vector<control::NodeSummary>& nodes,
                       std::vector<std::string>& problems) {
  if (status.dead_node_count() != 0) {
    problems.push_back(describe_group(status.dead_node_count(), "node", nodes, control::NODE_DEAD) +
                       ": start a new anchor, or 'ramvol node remove NAME'");
  }
  if (status.suspect_node_count() != 0) {
    problems.push_back(
        describe_group(status.suspect_node_count(), "node", nodes, control::NODE_SUSPECT) +
        ": silent; replicas are rebuilt elsewhere if that lasts");
  }
  if (!status.lease_lapse_reason().empty()) {
    problems.push_back(status.lease_lapse_reason());
  }
  if (status.is_awaiting_inventories()) {
    problems.emplace_back(
        "names and keys are refused until the old root group's lease has ended and the nodes have "
        "reported, for up to 40 s");
  } else if (status.refuses_unknown_names()) {
    problems.push_back(describe_name_refusal(status));
  }
  if (status.failure_domain_count() < kReplicaCount) {
    problems.push_back(fmt::format("only {}: add nodes in {} or more",
                                   format_count(status.failure_domain_count(), "failure domain"),
                                   kReplicaCount));
  }
  // Caches fill the free memory by design, and are evicted when it is needed.
  const std::uint64_t cache_bytes = status.tenants().total().cache_bytes() * kReplicaCount;
  const std::uint64_t percent =
      get_percent(status.reserved_bytes() - std::min(status.reserved_bytes(), cache_bytes),
                  status.capacity_bytes());
  if (percent >= kNearlyFullPercent) {
    problems.push_back(
        fmt::format("{}% of the memory is reserved: delete volumes or add nodes", percent));
  }
}

}  // namespace

std::string describe_name_refusal(const control::ClusterStatus& status) {
  return fmt::format(
      "new volumes are refused, because {} may have their names: bring them back, remove them, or "
      "run 'ramvol cluster recover-root --release-names'",
      format_count(status.unreported_node_count(), "unreported node"));
}

std::vector<TableRow> summarize_cluster(const control::ClusterStatus& status) {
  std::vector<TableRow> rows{
      {"Nodes", format_state_counts({{status.up_node_count(), "up"},
                                     {status.suspect_node_count(), "suspect"},
                                     {status.dead_node_count(), "dead"},
                                     {status.draining_node_count(), "draining"}})},
      {"Volumes", format_state_counts({{status.healthy_volume_count(), "healthy"},
                                       {status.degraded_volume_count(), "degraded"},
                                       {status.unavailable_volume_count(), "unavailable"},
                                       {status.lost_volume_count(), "lost"}})},
      {"Memory",
       fmt::format("{} used, {} reserved of {} ({}%)", format_size(status.used_bytes()),
                   format_size(status.reserved_bytes()), format_size(status.capacity_bytes()),
                   get_percent(status.reserved_bytes(), status.capacity_bytes()))},
      {"Root", describe_root(status.root())}};
  const control::TenantStatus& tenants = status.tenants();
  if (tenants.tenant_count() > 1) {
    rows.push_back({"Tenants", describe_tenants(tenants)});
  }
  if (tenants.total().key_count() + tenants.total().eviction_count() != 0) {
    rows.push_back({"Caches", describe_caches(tenants)});
  }
  if (status.rebuild().active_count() + status.rebuild().waiting_count() != 0) {
    rows.push_back({"Rebuild", describe_rebuild(status.rebuild())});
  }
  if (const std::uint64_t count = status.nearly_full_volume_count(); count != 0) {
    std::vector<std::string> names;
    for (const auto& volume : status.nearly_full_volumes()) {
      names.push_back(get_display_name(volume));
    }
    rows.push_back({"Nearly full", fmt::format("{} ({})", format_count(count, "volume"),
                                               join_first_items(names, count))});
  }
  if (status.unreported_node_count() != 0) {
    const std::uint32_t unknown_count = status.unknown_node_count();
    rows.push_back(
        {"Recovery",
         fmt::format("{} yet to report or be removed{}; no older sealed volume is freed until then",
                     format_count(status.unreported_node_count(), "node"),
                     unknown_count == 0 ? ""
                                        : fmt::format(" ({} with 'ramvol node remove --unknown')",
                                                      unknown_count))});
  }
  if (const auto& upgrade = status.upgrade(); upgrade.state() == control::UPGRADE_RUNNING) {
    rows.push_back(
        {"Upgrade", fmt::format("{} of {} nodes run {}{}{}", upgrade.upgraded_count(),
                                upgrade.node_count(), upgrade.daemon_path(),
                                upgrade.reason().empty() ? "" : "; ", upgrade.reason())});
  }
  return rows;
}

std::vector<std::string> describe_problems(const control::ClusterStatus& status,
                                           const std::vector<control::NodeSummary>& nodes) {
  std::vector<std::string> problems;
  add_volume_problems(status, problems);
  if (status.root().state() != control::VOLUME_HEALTHY) {
    problems.push_back(fmt::format("root group {}: {}", get_state_name(status.root().state()),
                                   status.root().reason()));
  }
  add_node_problems(status, nodes, problems);
  if (status.upgrade().state() == control::UPGRADE_FAILED) {
    problems.push_back(fmt::format("upgrade stopped ({}): repeat it with a working binary",
                                   status.upgrade().reason()));
  }
  return problems;
}

}  // namespace ramvol
