// `ramvol tenant create`, `update`, `list` and `delete`.
#include "base/error.h"
#include "base/units.h"
#include "cli/cluster_client.h"
#include "cli/command_line.h"
#include "cli/commands.h"
#include "cli/summary_json.h"
#include "control/limits.h"

namespace ramvol {
namespace {

constexpr std::string_view kUnlimitedQuota = "unlimited";

struct QuotaOptions {
  std::string tenant_name;
  std::optional<std::uint64_t> quota_bytes;
};

struct TenantDeleteOptions {
  std::vector<std::string> tenant_names;
};

std::string format_quota(const control::TenantSummary& tenant) {
  return tenant.has_quota_bytes() ? format_size(tenant.quota_bytes())
                                  : std::string(kUnlimitedQuota);
}

Result<void> run_tenant_create(CommandContext& context, const QuotaOptions& options) {
  auto client = ClusterClient::open(context);
  RAMVOL_RETURN_IF_ERROR(client);
  const auto tenant = client->call_root<control::TenantSummary>(
      &RootClient::create_tenant, options.tenant_name, options.quota_bytes);
  RAMVOL_RETURN_IF_ERROR(tenant);
  print_result(
      context, convert_to_json(*tenant),
      fmt::format("Created tenant {} with quota {}", tenant->name(), format_quota(*tenant)));
  return {};
}

Result<void> run_tenant_update(CommandContext& context, const QuotaOptions& options) {
  auto client = ClusterClient::open(context);
  RAMVOL_RETURN_IF_ERROR(client);
  const auto tenant = client->call_root<control::TenantSummary>(
      &RootClient::update_tenant, options.tenant_name, options.quota_bytes);
  RAMVOL_RETURN_IF_ERROR(tenant);
  print_result(context, convert_to_json(*tenant),
               fmt::format("Tenant {} has quota {}, and has reserved {}", tenant->name(),
                           format_quota(*tenant), format_size(tenant->reserved_bytes())));
  return {};
}

Result<void> run_tenant_list(CommandContext& context) {
  auto client = ClusterClient::open(context);
  RAMVOL_RETURN_IF_ERROR(client);
  const auto tenants =
      client->call_root<std::vector<control::TenantSummary>>(&RootClient::list_tenants);
  RAMVOL_RETURN_IF_ERROR(tenants);
  if (context.is_json) {
    print_json(convert_to_json_array(*tenants));
    return {};
  }
  std::vector<TableRow> rows{
      {"NAME", "QUOTA", "RESERVED", "CACHES", "VOLUMES", "KEYS", "EVICTIONS"}};
  for (const control::TenantSummary& tenant : *tenants) {
    rows.push_back({tenant.name(), format_quota(tenant), format_size(tenant.reserved_bytes()),
                    format_size(tenant.cache_bytes()), std::to_string(tenant.volume_count()),
                    std::to_string(tenant.key_count()), std::to_string(tenant.eviction_count())});
  }
  print_table(rows);
  return {};
}

Result<void> run_tenant_delete(CommandContext& context, const TenantDeleteOptions& options) {
  return delete_each(context, options.tenant_names,
                     {"tenant", "name", validate_tenant_name, &RootClient::delete_tenant});
}

CLI::App& add_quota_command(CommandLine& command_line, const std::string& path,
                            const std::string& description,
                            Result<void> (*handler)(CommandContext&, const QuotaOptions&)) {
  auto [command, options] = command_line.add_command(path, description, handler);
  command.add_option("NAME", options.tenant_name, "Letters, digits, '.', '_' and '-'")->required();
  const auto store_quota = [&quota_bytes = options.quota_bytes](const std::string& text) {
    if (const Result<std::uint64_t> size_bytes = parse_size(text)) {
      quota_bytes = *size_bytes;
    } else if (text != kUnlimitedQuota) {
      throw CLI::ValidationError("--quota", size_bytes.error().message);
    }
  };
  command
      .add_option_function<std::string>(
          "--quota", store_quota, "Limits the sum of the sizes of its volumes. Or 'unlimited'")
      ->type_name("SIZE")
      ->required();
  return command;
}

}  // namespace

void add_tenant_commands(CommandLine& command_line) {
  command_line.add_group("tenant", "Give each customer its own names and a quota");
  add_quota_command(command_line, "tenant create", "Create a tenant", run_tenant_create)
      .footer("`ramvol token create --tenant NAME` then gives its runners access.");
  add_quota_command(command_line, "tenant update", "Change a tenant's quota", run_tenant_update)
      .footer("A tenant above its new quota keeps its volumes. Its next creation evicts caches.");
  command_line.add_command("tenant list", "List the tenants with their use", run_tenant_list);
  auto [delete_command, delete_options] = command_line.add_command(
      "tenant delete", "Delete tenants that have no volumes, and end their tokens",
      run_tenant_delete);
  delete_command.add_option("NAME", delete_options.tenant_names, "Tenant names")->required();
}

}  // namespace ramvol
