// Registration and dispatch of the commands of `ramvol`, and the options that they share.
#pragma once

#include <CLI/CLI.hpp>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string>

#include "base/time.h"
#include "cli/command_context.h"
#include "ramvol/error.h"

namespace ramvol {

class CommandLine {
 public:
  // A handler's error is printed to stderr, and decides the exit code.
  using Handler = std::function<Result<void>(CommandContext&)>;

  CommandLine();

  // Adds a command that only has subcommands, such as "volume".
  void add_group(const std::string& name, const std::string& description);

  // Adds the command `path`, such as "status" or "volume create". The caller adds its options to
  // the returned object. --config, --tenant and --json are already there.
  CLI::App& add_command(const std::string& path, const std::string& description, Handler handler);

  // Adds a command whose options are bound to the returned Options, which lives as long as this
  // object and is passed to `handler`.
  template <typename Options>
  std::pair<CLI::App&, Options&> add_command(const std::string& path,
                                             const std::string& description,
                                             Result<void> (*handler)(CommandContext&,
                                                                     const Options&)) {
    auto options = std::make_shared<Options>();
    CLI::App& command = add_command(path, description, [handler, options](CommandContext& context) {
      return handler(context, *options);
    });
    return {command, *options};
  }

  // Adds a command that executes lib/ramvol/`program_name`, with all arguments unchanged.
  void add_external_command(const std::string& path, const std::string& description,
                            const std::string& program_name);

  // If the arguments of `command` are invalid, `handler` gets the error and the arguments before
  // "--". It returns the error to report.
  using UsageErrorHandler = std::function<Error(const Error&, std::span<char* const> arguments)>;
  void add_usage_error_handler(const CLI::App& command, UsageErrorHandler handler) {
    usage_error_handlers_.emplace_back(&command, std::move(handler));
  }

  // Parses the arguments, runs the selected command and returns the process exit code.
  int run_command(int argument_count, char** arguments);

 private:
  CLI::App& create_command(const std::string& path, const std::string& description);
  void add_common_options(CLI::App& command);
  [[nodiscard]] std::string describe_usage_error(const CLI::ParseError& error) const;

  CLI::App program_;
  CommandContext context_;
  Handler selected_handler_;
  std::vector<std::pair<const CLI::App*, UsageErrorHandler>> usage_error_handlers_;
  std::string external_program_name_;  // Set if the selected command is external.
};

// Each adds an option that is parsed as in base/units.h. --help shows a nonzero initial value of
// `target` as the default.
CLI::Option* add_size_option(CLI::App& command, const std::string& name, std::uint64_t& target,
                             const std::string& description);
CLI::Option* add_duration_option(CLI::App& command, const std::string& name, Duration& target,
                                 const std::string& description);

// Adds --wait, for a command that needs the write attachment.
CLI::Option* add_wait_option(CLI::App& command, Duration& busy_timeout);

// Adds --near and --ttl, for a command that creates a volume.
void add_placement_options(CLI::App& command, std::string& near_node, Duration& ttl);

}  // namespace ramvol
