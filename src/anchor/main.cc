#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <csignal>

#include "anchor/host_checks.h"
#include "anchor/logging.h"
#include "anchor/service_manager.h"
#include "anchor/supervisor.h"
#include "base/error.h"
#include "base/thread_priority.h"
#include "base/units.h"

namespace ramvol {
namespace {

// Closes stdout afterwards, so that a script can read it to the end.
void report_ready(const NodeResources& resources) {
  const std::string line =
      fmt::format("ready address={} incarnation={}\n", resources.address, resources.incarnation);
  std::ignore = write(STDOUT_FILENO, line.data(), line.size());
  dup2(STDERR_FILENO, STDOUT_FILENO);
  if (const Result<void> result = notify_service_manager("READY=1"); !result) {
    spdlog::warn("{}", result.error().message);
  }
}

// Otherwise the segment could become descriptor 2, and be overwritten by the log.
void open_standard_descriptors() {
  FileDescriptor descriptor(open("/dev/null", O_RDWR));
  while (descriptor.is_valid() && descriptor.get() <= STDERR_FILENO) {
    descriptor.reset(dup(descriptor.release()));
  }
}

Result<void> run_anchor(const AnchorOptions& options) {
  open_standard_descriptors();
  // No failure of the terminal or the log may end or stop the node. Daemons inherit this.
  for (const int signal_number : {SIGHUP, SIGPIPE, SIGTTOU, SIGXFSZ}) {
    std::signal(signal_number, SIG_IGN);
  }
  configure_logging("anchor");

  const HostSettings host = read_host_settings();
  if (const Result<void> result = check_memory_limit(host, options.segment_bytes);
      !result && !options.allows_overcommit) {
    return make_error(result.error().code, "{}, or pass --allow-overcommit",
                      result.error().message);
  }
  const Result<Key> secret = load_secret_file(options.secret_file);
  RAMVOL_RETURN_IF_ERROR(secret);
  const auto binary = open_daemon_binary(options.daemon_path);
  RAMVOL_RETURN_IF_ERROR(binary);
  const Result<NodeResources> resources = create_node_resources(options, host);
  RAMVOL_RETURN_IF_ERROR(resources);
  spdlog::info("started name={} failure_domain={} address={} incarnation={} segment_size={}",
               options.name, options.failure_domain, resources->address, resources->incarnation,
               format_size(options.segment_bytes));
  for (const std::string& warning : check_host(host, options.segment_bytes)) {
    spdlog::warn("{}", warning);
  }
  for (const Seed& seed : options.seeds) {
    if (seed.error) {
      spdlog::warn("a seed is skipped: {}", seed.error->message);
    }
  }

  raise_thread_priority();
  Supervisor supervisor(*resources,
                        {.node = {.name = options.name,
                                  .failure_domain = options.failure_domain,
                                  .address = resources->address,
                                  .seed_addresses = options.seed_addresses,
                                  .incarnation = resources->incarnation,
                                  .anchor_pid = static_cast<std::uint32_t>(getpid())},
                         .secret = *secret,
                         .tls_policy = options.tls_policy,
                         .node_cache_bytes = options.node_cache_bytes,
                         .allows_threads = true},
                        *binary);
  return supervisor.run([&] { report_ready(*resources); });
}

}  // namespace
}  // namespace ramvol

int main(int argument_count, char** arguments) {
  const ramvol::Result<void> result =
      ramvol::parse_anchor_options(argument_count, arguments).and_then([](const auto& options) {
        return options ? ramvol::run_anchor(*options) : ramvol::Result<void>();
      });
  return result ? 0 : ramvol::log_fatal_error(result.error());
}
