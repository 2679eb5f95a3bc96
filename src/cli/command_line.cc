#include "cli/command_line.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>

#include "anchor/options.h"
#include "api/client_config.h"
#include "base/error.h"
#include "base/units.h"
#include "control/limits.h"

namespace ramvol {
namespace {

// Keeps a socket from taking the number of a closed standard stream. Using the stream still fails.
void reserve_standard_descriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) < 0) {
      open("/dev/null", descriptor == STDIN_FILENO ? O_WRONLY : O_RDONLY);
    }
  }
}

template <typename Value>
CLI::Option* add_parsed_option(CLI::App& command, const std::string& name, Value& target,
                               const std::string& description,
                               Result<Value> (*parse_value)(std::string_view)) {
  const auto store_value = [name, &target, parse_value](const std::string& text) {
    const Result<Value> value = parse_value(text);
    if (!value) {
      throw CLI::ValidationError(name, value.error().message);
    }
    target = *value;
  };
  return command.add_option_function<std::string>(name, store_value, description);
}

// An empty value usually comes from an unset shell variable, and must not select a default, such
// as the configuration with the cluster secret.
void refuse_empty_values(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    if (option->nonpositional() && option->get_expected_min() > 0) {
      // A transformation runs before the option's own checks.
      option->transform(CLI::Validator(
          [](const std::string& value) { return value.empty() ? "the value is empty" : ""; }, ""));
    }
  }
  for (CLI::App* subcommand : command.get_subcommands(/*filter=*/{})) {
    refuse_empty_values(*subcommand);
  }
}

}  // namespace

CommandLine::CommandLine() : program_("Replicated RAM volumes for build jobs.", "ramvol") {
  if (const char* config_path = std::getenv("RAMVOL_CONFIG")) {
    context_.config_path = config_path;
  }
  if (const char* tenant_name = std::getenv(kTenantVariable)) {
    context_.tenant_name = tenant_name;
  }
  program_.set_version_flag("--version", "ramvol " RAMVOL_VERSION);
  program_.require_subcommand(1);
  add_common_options(program_);
}

void CommandLine::add_group(const std::string& name, const std::string& description) {
  add_common_options(*program_.add_subcommand(name, description)->require_subcommand(1));
}

CLI::App& CommandLine::create_command(const std::string& path, const std::string& description) {
  const std::size_t separator = path.find(' ');
  return separator == std::string::npos
             ? *program_.add_subcommand(path, description)
             : *program_.get_subcommand(path.substr(0, separator))
                    ->add_subcommand(path.substr(separator + 1), description);
}

CLI::App& CommandLine::add_command(const std::string& path, const std::string& description,
                                   Handler handler) {
  CLI::App& command = create_command(path, description);
  add_common_options(command);
  command.callback([this, handler = std::move(handler)] { selected_handler_ = handler; });
  return command;
}

void CommandLine::add_external_command(const std::string& path, const std::string& description,
                                       const std::string& program_name) {
  create_command(path, description).preparse_callback([this, program_name](std::size_t) {
    external_program_name_ = program_name;
    throw CLI::Success();  // Ends the parsing.
  });
}

void CommandLine::add_common_options(CLI::App& command) {
  command.add_option("--config", context_.config_path, "client.toml; default: $RAMVOL_CONFIG")
      ->type_name("FILE")
      ->group("Common options");
  command
      .add_option("--tenant", context_.tenant_name,
                  "Use this tenant's volumes and caches; default: $RAMVOL_TENANT")
      ->type_name("NAME")
      ->check([](const std::string& name) {
        const Result<void> validation = validate_tenant_name(name);
        return validation ? "" : validation.error().message;
      })
      ->group("Common options");
  command.add_flag("--json", context_.is_json, "Print the result as JSON")->group("Common options");
}

std::string CommandLine::describe_usage_error(const CLI::ParseError& error) const {
  const CLI::App* command = &program_;
  std::string path = command->get_name();
  while (!command->get_subcommands().empty()) {
    command = command->get_subcommands().front();
    path += " " + command->get_name();
  }
  // An unknown argument is the cause of any missing one, so it is reported first.
  const std::vector<std::string> unknown_arguments = command->remaining();
  const std::string cause = unknown_arguments.empty() || unknown_arguments.front() == "--"
                                ? error.what()
                                : fmt::format("unknown argument {:?}", unknown_arguments.front());
  return fmt::format("{}; see '{} --help'", cause, path);
}

int CommandLine::run_command(int argument_count, char** arguments) {
  reserve_standard_descriptors();
  char** const end = arguments + argument_count;
  char** const separator = std::find(arguments, end, std::string_view("--"));
  if (separator != end) {
    context_.trailing_arguments.assign(separator + 1, end);
  }
  refuse_empty_values(program_);
  try {
    program_.parse(argument_count, arguments);
  } catch (const CLI::Success& request) {
    if (external_program_name_.empty()) {
      return program_.exit(request);
    }
    const std::string path = get_sibling_program_path("../lib/ramvol/" + external_program_name_);
    execv(path.c_str(), arguments);
    return report_error(make_system_error("cannot run " + path).value());
  } catch (const CLI::ParseError& error) {
    Error usage_error{ErrorCode::kInvalidArgument, describe_usage_error(error)};
    for (const auto& [command, handler] : usage_error_handlers_) {
      usage_error = command->parsed() ? handler(usage_error, {arguments, separator}) : usage_error;
    }
    return report_error(usage_error);
  }
  // load_client_config() reads it, also in the programs that this command starts.
  if (!context_.tenant_name.empty()) {
    setenv(kTenantVariable, context_.tenant_name.c_str(), /*replace=*/1);
  }
  if (const Result<void> result = selected_handler_(context_); !result) {
    return report_error(result.error());
  }
  if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0) {
    return report_error(make_system_error("write to stdout").value());
  }
  return context_.exit_code;
}

CLI::Option* add_size_option(CLI::App& command, const std::string& name, std::uint64_t& target,
                             const std::string& description) {
  return add_parsed_option(command, name, target, description, parse_size)
      ->type_name("SIZE")
      ->default_str(target == 0 ? "" : format_size(target));
}

CLI::Option* add_duration_option(CLI::App& command, const std::string& name, Duration& target,
                                 const std::string& description) {
  return add_parsed_option(command, name, target, description, parse_duration)
      ->type_name("DURATION")
      ->default_str(target == 0s ? "" : format_duration(target));
}

CLI::Option* add_wait_option(CLI::App& command, Duration& busy_timeout) {
  return add_duration_option(command, "--wait", busy_timeout,
                             "Wait this long for another writer instead of failing with busy");
}

void add_placement_options(CLI::App& command, std::string& near_node, Duration& ttl) {
  command.add_option("--near", near_node, "Put one replica here if there is space")
      ->type_name("NODE");
  add_duration_option(command, "--ttl", ttl,
                      "Delete the volume this long after its last attachment ends")
      ->check([](const std::string& text) {
        return parse_duration(text) == 0s ? "must not be 0; omit it to keep the volume" : "";
      });
}

}  // namespace ramvol
