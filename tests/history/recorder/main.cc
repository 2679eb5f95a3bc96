// ramvol-record-history: one attachment's load. Prints "ready" after its first successful write
// (or read, for a reader), and runs until SIGTERM or until a writer's attachment has failed.
#include <CLI/CLI.hpp>
#include <algorithm>
#include <csignal>
#include <thread>

#include "base/error.h"
#include "recorder/load_generator.h"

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
};

std::atomic<bool> is_stop_requested = false;

void run_load(LoadGenerator& generator, const RecorderOptions& options) {
  const bool is_writer = options.target.is_writer;
  bool is_ready = false;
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
        std::cout << "ready\n" << std::flush;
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
  app.add_flag("--write-back", options.target.is_write_back, "The mount has that option");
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

  std::signal(SIGTERM, [](int) { is_stop_requested = true; });
  const ramvol::Result<void> result = record_history(options);
  if (!result) {
    fmt::print(stderr, "{}\n", ramvol::format_error(result.error()));
    return ramvol::get_exit_code(result.error().code);
  }
  return 0;
}
