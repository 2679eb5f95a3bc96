// The arguments of `ramvol run`.
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "base/error.h"
#include "cli/commands.h"
#include "cli/mount_argument.h"
#include "cli/mount_options.h"
#include "job/job_run.h"

namespace ramvol {
namespace {

struct RunOptions {
  JobOptions job;  // Has the options that need no further parsing.
  std::vector<std::string> volume_arguments;
  std::vector<std::string> cache_arguments;
  std::vector<std::string> output_arguments;
  std::vector<std::string> parsed_command;
  const CLI::Option* size_option = nullptr;
  const CLI::Option* ttl_option = nullptr;
  std::string result_path;
};

Result<void> parse_mount_arguments(const std::vector<std::string>& texts,
                                   Result<MountArgument> (*parse)(const std::string&),
                                   std::vector<MountArgument>& arguments) {
  for (const std::string& text : texts) {
    Result<MountArgument> argument = parse(text);
    RAMVOL_RETURN_IF_ERROR(argument);
    arguments.push_back(std::move(*argument));
  }
  return {};
}

// The kernel takes the highest id for "unchanged".
JobUser parse_user(const std::string& text) {
  const std::vector<std::string> ids = absl::StrSplit(text, ':');
  JobUser user;
  if (ids.size() != 2 || !absl::SimpleAtoi(ids[0], &user.uid) ||
      !absl::SimpleAtoi(ids[1], &user.gid) ||
      std::max(user.uid, user.gid) == std::numeric_limits<uid_t>::max()) {
    throw CLI::ValidationError("--user",
                               fmt::format("{:?} is not UID:GID, with two numbers", text));
  }
  return user;
}

Result<JobOptions> parse_job_options(const CommandContext& context, const RunOptions& options) {
  if (context.trailing_arguments.empty() ||
      context.trailing_arguments.front() != options.parsed_command.front()) {
    return make_error(ErrorCode::kInvalidArgument, "the command must follow \"--\"");
  }
  JobOptions job = options.job;
  job.config_path = context.config_path;
  job.command = context.trailing_arguments;
  job.has_explicit_size = options.size_option->count() > 0;
  job.has_explicit_ttl = options.ttl_option->count() > 0;
  RAMVOL_RETURN_IF_ERROR(
      parse_mount_arguments(options.volume_arguments, parse_volume_argument, job.volumes));
  RAMVOL_RETURN_IF_ERROR(
      parse_mount_arguments(options.cache_arguments, parse_cache_argument, job.caches));
  RAMVOL_RETURN_IF_ERROR(
      parse_mount_arguments(options.output_arguments, parse_output_argument, job.outputs));
  return job;
}

Result<void> handle_run(CommandContext& context, const RunOptions& options) {
  return run_job(parse_job_options(context, options), options.result_path).map([&](int exit_code) {
    context.exit_code = exit_code;
  });
}

// The parser stops at its first error, which can precede --result-file.
Error write_usage_result(const Error& error, std::span<char* const> arguments) {
  constexpr std::string_view kPrefix = "--result-file=";
  std::string result_path;
  for (std::size_t index = 1; index < arguments.size(); ++index) {
    if (const std::string_view argument = arguments[index]; argument.starts_with(kPrefix)) {
      result_path = argument.substr(kPrefix.size());
    } else if (arguments[index - 1] == std::string_view("--result-file") &&
               !argument.starts_with("--")) {
      result_path = argument;
    }
  }
  return run_job(tl::unexpected(error), result_path).error();
}

}  // namespace

void add_run_command(CommandLine& command_line) {
  auto [command, options] = command_line.add_command(
      "run", "Create and mount volumes, run a command, and release them", handle_run);
  command
      .add_option("--volume", options.volume_arguments,
                  "A volume and its directory; a writable volume is created if absent. "
                  "OPTIONS: ro, lease, size=SIZE, ttl=DURATION")
      ->type_name("NAME:DIR[:OPTIONS]")
      ->allow_extra_args(false);
  command
      .add_option("--cache", options.cache_arguments,
                  "A private clone of the first key that has a version; exit code 0 publishes it. "
                  "OPTIONS: no-save, required, size=SIZE, ttl=DURATION")
      ->type_name("KEY[,FALLBACK_KEY]...:DIR[:OPTIONS]")
      ->allow_extra_args(false);
  command
      .add_option("--output", options.output_arguments,
                  "An empty private directory; exit code 0 publishes it as a sealed volume. "
                  "OPTIONS: replace, no-staging, size=SIZE, ttl=DURATION")
      ->type_name("NAME:DIR[:OPTIONS]")
      ->allow_extra_args(false);
  options.size_option = add_size_option(command, "--size", options.job.creation.size_bytes,
                                        "The size of a new volume, clone or output");
  options.ttl_option = add_duration_option(
      command, "--ttl", options.job.creation.ttl,
      "Delete a new volume or a key this long after its last use; for a key, 168h by default");
  command.add_option("--near", options.job.creation.near_node,
                     "A node for one replica of a new volume");
  add_mount_options(command, options.job.defaults);
  add_cache_timeout_option(command, options.job.cache_timeouts);
  command.add_flag("--seal", options.job.seals_volumes,
                   "Seal the writable volumes if the command exits with 0");
  command
      .add_flag("--rm", options.job.deletes_volumes,
                "Delete the volumes that this run creates, whatever the exit code")
      ->excludes("--seal");
  command.add_flag("--no-create", options.job.requires_existing_volumes,
                   "Fail with not_found if a volume is missing");
  command
      .add_option_function<std::string>(
          "--user",
          [&user = options.job.user](const std::string& text) { user = parse_user(text); },
          "Run the command with these ids, which also own a new volume")
      ->type_name("UID:GID");
  command
      .add_option("--result-file", options.result_path,
                  "Write the command's exit code and any error there, as JSON")
      ->type_name("PATH");
  command.add_option("COMMAND", options.parsed_command, "The command and its arguments, after --")
      ->required();
  command_line.add_usage_error_handler(command, write_usage_result);
}

}  // namespace ramvol
