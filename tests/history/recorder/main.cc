// ramvol-record-history: one attachment's load. Prints "ready" after its first acknowledged write
// (or read, for a reader), and runs until SIGTERM or until a writer's attachment has failed.
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <csignal>
#include <cstring>
#include <functional>
#include <span>
#include <thread>

#include "base/check.h"
#include "base/error.h"
#include "recorder/load_generator.h"
#include "recorder/volume_filler.h"

namespace ramvol::history {
namespace {

// A failed writer keeps writing for this long, to show that its attachment is never revived.
constexpr std::size_t kMaxFailedBurstCount = 10;
constexpr Timestamp kDelayAfterError = kSecond / 20;

struct RecorderOptions {
  std::string interface_name;
  std::filesystem::path output_path;
  TargetOptions target;
  LoadOptions load;
  double operations_per_second = 1000;
  Timestamp attach_time = 0;
  std::size_t process_count = 1;
  bool fills_volume = false;
};

std::atomic<bool> is_stop_requested = false;

void announce_readiness(LoadGenerator& generator, const RecorderOptions& options) {
  if (options.target.process_index == 0) {
    std::cout << "ready\n" << std::flush;
  }
  if (options.target.is_writer && options.interface_name == "mount") {
    generator.read_all_slots();  // The prefix that the predecessor has left.
  }
}

void run_load(LoadGenerator& generator, const RecorderOptions& options) {
  const bool is_writer = options.target.is_writer;
  bool is_ready = false;
  std::jthread filler;
  std::size_t failed_burst_count = 0;
  while (!is_stop_requested && (!is_writer || failed_burst_count < kMaxFailedBurstCount)) {
    const std::vector<const Record*> records = generator.run_burst(is_writer);
    Timestamp next_burst_time =
        records[0]->invoke_time + static_cast<Timestamp>(static_cast<double>(records.size()) *
                                                         kSecond / options.operations_per_second);
    if (std::ranges::any_of(records, &Record::has_failed)) {
      ++failed_burst_count;
      next_burst_time += kDelayAfterError;
    } else if (!is_writer || records[0]->kind == OperationKind::kWrite) {
      failed_burst_count = 0;
      if (!std::exchange(is_ready, true)) {
        announce_readiness(generator, options);
        if (options.fills_volume && options.target.process_index == 0) {
          filler = std::jthread(fill_volume_repeatedly, options.target.location);
        }
      }
    }
    std::this_thread::sleep_for(std::chrono::nanoseconds(next_burst_time - read_clock()));
  }
}

Result<void> record_history(const RecorderOptions& options) {
  const std::map<std::string, decltype(&open_api_target)> factories = {
      {"api", open_api_target}, {"nbd", open_nbd_target}, {"mount", open_mount_target}};
  const Timestamp attach_time = options.attach_time != 0 ? options.attach_time : read_clock();
  const auto target = factories.at(options.interface_name)(options.target);
  RAMVOL_RETURN_IF_ERROR(target);

  HistoryWriter history(options.output_path);
  if (options.target.is_writer) {
    history.append_record({.invoke_time = attach_time,
                           .completion_time = read_clock(),
                           .version = (*target)->get_writer_term(),
                           .kind = OperationKind::kAttach});
  }
  LoadGenerator generator(**target, history, options.load);
  run_load(generator, options);
  if (options.target.is_writer) {
    (*target)->release_attachment(history);
  } else {
    generator.read_all_slots();
  }
  return {};
}

// Runs `function` in a child process, which is killed if this one is.
pid_t start_child(const std::function<void()>& function) {
  const pid_t parent_pid = getpid();
  const pid_t pid = fork();
  RAMVOL_CHECK(pid >= 0, "fork: {}", std::strerror(errno));
  if (pid == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (getppid() == parent_pid) {
      function();
    }
    _exit(0);
  }
  return pid;
}

// Each further process has the history DIRECTORY-process-N/NAME beside DIRECTORY/NAME.
std::vector<pid_t> start_children(const RecorderOptions& options) {
  std::vector<pid_t> pids;
  for (std::size_t process_index = 1; process_index < options.process_count; ++process_index) {
    RecorderOptions child_options = options;
    const std::filesystem::path directory =
        fmt::format("{}-process-{}", options.output_path.parent_path().string(), process_index);
    std::filesystem::create_directory(directory);
    child_options.output_path = directory / options.output_path.filename();
    child_options.target.process_index = process_index;
    pids.push_back(start_child(
        [&] { RAMVOL_CHECK(record_history(child_options), "process_index={}", process_index); }));
  }
  return pids;
}

void stop_children(std::span<const pid_t> pids) {
  for (const pid_t pid : pids) {
    kill(pid, SIGTERM);
  }
  for (const pid_t pid : pids) {
    int status = 0;
    RAMVOL_CHECK(waitpid(pid, &status, 0) == pid && status == 0, "pid={} status={}", pid, status);
  }
}

}  // namespace
}  // namespace ramvol::history

int main(int argc, char** argv) {
  using namespace ramvol::history;
  RecorderOptions options;
  CLI::App app("Records what one client of a volume sends and receives");
  app.add_option("interface", options.interface_name)
      ->required()
      ->check(CLI::IsMember({"api", "nbd", "mount"}));
  app.add_option("location", options.target.location, "Volume name, NBD socket or mount directory")
      ->required();
  app.add_option("output", options.output_path, "The history file to create")->required();
  app.add_flag("--writer", options.target.is_writer);
  app.add_flag("--skip-deadline-check", options.target.skips_deadline_check);
  const std::map<std::string, WriterMode> modes = {{"lease-reads", WriterMode::kLeaseReads},
                                                   {"write-back", WriterMode::kWriteBack},
                                                   {"async", WriterMode::kAsync}};
  app.add_option("--mode", options.target.mode, "The option of the mount or reader")
      ->transform(CLI::CheckedTransformer(modes));
  app.add_option("--processes", options.process_count, "Processes that share pages of the mount")
      ->check(CLI::Range(std::size_t{1}, kMaxProcessCount));
  app.add_flag("--fill", options.fills_volume, "Fill and empty the mount's volume repeatedly");
  app.add_flag("--reserve", options.target.reserves_space, "Call fallocate before mapped stores");
  app.add_flag("--keep-mapping", options.target.keeps_mapping, "Load from an earlier mapping too");
  app.add_flag("--kill-writes", options.target.kills_writes, "Kill processes during overwrites");
  app.add_option("--slot-size", options.target.slot_size, "Bytes; a multiple of 512")
      ->check(CLI::Range(512, 512 * 1024));
  app.add_option("--slot-decay", options.load.slot_decay, "1 writes all slots equally often")
      ->check(CLI::Range(0.5, 1.0));
  app.add_option("--discard-share", options.load.discard_share)->check(CLI::Range(0.0, 1.0));
  app.add_option("--rate", options.operations_per_second, "Operations per second, at most")
      ->check(CLI::PositiveNumber);
  app.add_option("--attach-time", options.attach_time,
                 "CLOCK_BOOTTIME in ns before the export or mount was started");
  CLI11_PARSE(app, argc, argv);

  struct sigaction stop_action{};
  stop_action.sa_handler = [](int) { is_stop_requested = true; };
  stop_action.sa_flags = SA_RESTART;  // ThreadSanitizer's signal() omits it.
  sigaction(SIGTERM, &stop_action, nullptr);
  if (options.fills_volume) {
    empty_volume(options.target.location);
  }
  const std::vector<pid_t> child_pids = start_children(options);
  const ramvol::Result<void> result = record_history(options);
  stop_children(child_pids);
  if (!result) {
    fmt::print(stderr, "{}\n", ramvol::format_error(result.error()));
    return ramvol::get_exit_code(result.error().code);
  }
  return 0;
}
