// `ramvol cluster backup` and `cluster restore`.
#include "backup/cluster_backup.h"
#include "base/error.h"
#include "base/units.h"
#include "cli/command_line.h"
#include "cli/commands.h"
#include "cli/output.h"

namespace ramvol {
namespace {

struct BackupArguments {
  std::string directory;
};

// Shows one bar for each step. It is called for every page.
class BackupProgress {
 public:
  void show_step(std::string_view step, std::uint64_t byte_count, std::uint64_t total_bytes) {
    constexpr std::chrono::milliseconds kRedrawInterval(100);
    if (step != step_) {
      step_ = step;
      bar_.emplace();
      next_time_ = {};
    }
    const auto now = std::chrono::steady_clock::now();
    if (now >= next_time_ || byte_count == total_bytes) {
      next_time_ = now + kRedrawInterval;
      const std::uint64_t total = divide_rounding_up(total_bytes, kMiB);
      bar_->show_progress(byte_count == total_bytes ? total : byte_count / kMiB, total,
                          "MiB " + step_, "");
    }
  }

 private:
  std::string step_;
  std::optional<ProgressBar> bar_;
  std::chrono::steady_clock::time_point next_time_;
};

Result<void> run_backup_command(CommandContext& context, const BackupArguments& arguments,
                                Result<BackupManifest> (*operation)(const BackupOptions&),
                                std::string_view verb) {
  if (!context.tenant_name.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a backup has all tenants, so --tenant and RAMVOL_TENANT must not be set");
  }
  const Result<BackupManifest> manifest =
      load_client_config(context.config_path).and_then([&](const ClientConfig& config) {
        BackupProgress progress;
        return operation(
            {config, arguments.directory, std::bind_front(&BackupProgress::show_step, &progress)});
      });
  RAMVOL_RETURN_IF_ERROR(manifest);
  std::size_t volume_count = 0;
  std::size_t key_count = 0;
  std::uint64_t stored_bytes = 0;
  for (const BackupTenant& tenant : manifest->tenants) {
    volume_count += tenant.volumes.size();
    key_count += tenant.keys.size();
    for (const BackupVolume& volume : tenant.volumes) {
      stored_bytes += volume.image.page_count * kPageSize;
    }
  }
  print_result(context,
               {{"directory", arguments.directory},
                {"tenant_count", manifest->tenants.size()},
                {"volume_count", volume_count},
                {"key_count", key_count},
                {"stored_bytes", stored_bytes}},
               fmt::format("{} {}, {} and {} with {}", verb,
                           format_count(manifest->tenants.size(), "tenant"),
                           format_count(key_count, "cache key"),
                           format_count(volume_count, "volume"), format_size(stored_bytes)));
  return {};
}

Result<void> run_backup(CommandContext& context, const BackupArguments& arguments) {
  return run_backup_command(context, arguments, back_up_cluster, "Saved");
}

Result<void> run_restore(CommandContext& context, const BackupArguments& arguments) {
  return run_backup_command(context, arguments, restore_cluster, "Restored");
}

}  // namespace

void add_backup_commands(CommandLine& command_line) {
  auto [backup, backup_arguments] = command_line.add_command(
      "cluster backup", "Save all volumes, caches and tenants to a directory", run_backup);
  backup.add_option("DIR", backup_arguments.directory, "A new or empty directory")->required();
  backup.footer("Fails with busy if a volume is written during its copy. Tokens are not saved.");

  auto [restore, restore_arguments] = command_line.add_command(
      "cluster restore", "Create the volumes, caches and tenants of a backup", run_restore);
  restore.add_option("DIR", restore_arguments.directory, "The directory of a backup")->required();
  restore.footer("Overwrites nothing. Repeat it after an interruption, and then issue new tokens.");
}

}  // namespace ramvol
