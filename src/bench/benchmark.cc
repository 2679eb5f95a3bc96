#include "bench/benchmark.h"

#include <condition_variable>
#include <random>
#include <thread>

#include "base/error.h"
#include "base/units.h"
#include "root_client/root_client.h"

namespace ramvol::bench {
namespace {

constexpr std::uint64_t kMaxAttachmentCount = 1'000'000;
constexpr std::uint64_t kMaxBlockCount = std::uint64_t{1} << 28;  // The checkers then take 4 GiB.

// Volume i is written by thread i modulo the thread count. Its readers go to the next threads.
struct ThreadState {
  std::unique_ptr<Worker> worker;
  std::vector<BenchVolume*> written_volumes;
  std::vector<BenchVolume*> read_volumes;  // One element per read attachment.
  std::vector<BenchVolume*> created_volumes;
  std::vector<Target> writers;
  std::vector<Target> readers;
  std::vector<std::size_t> lost_attachment_indexes;
};

class Benchmark {
 public:
  Benchmark(const BenchOptions& options, const ProgressHandler& report_progress,
            const std::atomic<bool>& is_interrupted)
      : options_(options),
        workload_(options.workload),
        report_progress_(report_progress),
        is_interrupted_(is_interrupted),
        creates_volumes_(options.volume_names.empty()),
        run_id_(std::random_device()()) {}

  Result<BenchResult> run_phases(const ClientConfig& config) {
    RAMVOL_RETURN_IF_ERROR(plan_threads(config));
    const Result<void> outcome = prepare_volumes();
    if (outcome) {
      load_start_time_ = read_clock();
      control_.rate = workload_.rate;
      options_.supervisor != nullptr ? supervise_load() : measure_load();
      if (!options_.skips_read_back && !is_interrupted_) {
        report_progress_("Reading back");
        run_on_threads(&Benchmark::read_back_volumes).or_else([&](const Error& error) {
          result_.measurements.record_error(error);
        });
      }
    }
    run_on_threads(&Benchmark::clean_up_volumes).or_else([&](const Error& error) {
      report_progress_(fmt::format("The clean-up failed: {}", format_error(error)));
    });
    RAMVOL_RETURN_IF_ERROR(outcome);
    RAMVOL_RETURN_IF_ERROR(check_interrupt());
    for (const ThreadState& thread : threads_) {
      LoadGenerator& generator = thread.worker->get_generator();
      result_.measurements.merge_measurements(generator.get_measurements());
      result_.sample_logs.push_back(generator.take_samples());
      for (const std::size_t volume_index : thread.lost_attachment_indexes) {
        result_.measurements.volumes[volume_index].has_lost_attachment = true;
      }
    }
    return std::move(result_);
  }

 private:
  using ThreadTask = Result<void> (Benchmark::*)(ThreadState&);

  Result<void> plan_threads(const ClientConfig& config) {
    const std::uint64_t volume_count =
        creates_volumes_ ? options_.volume_count : options_.volume_names.size();
    const std::uint64_t reader_count = workload_.readers_per_volume;
    if (volume_count == 0 || volume_count * (1 + reader_count) > kMaxAttachmentCount) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--volumes {} with --readers {} must make from 1 to {} attachments",
                        volume_count, reader_count, kMaxAttachmentCount);
    }
    threads_.resize(workload_.thread_count);
    for (ThreadState& thread : threads_) {
      auto stack = ClientStack::create(config);
      RAMVOL_RETURN_IF_ERROR(stack);
      thread.worker = std::make_unique<Worker>(std::move(*stack), workload_, is_interrupted_);
    }
    volumes_.resize(volume_count);
    shares_ = compute_zipf_shares(volume_count, workload_.zipf_exponent);
    for (std::size_t index = 0; index < volume_count; ++index) {
      BenchVolume& volume = volumes_[index];
      volume.index = index;
      volume.route.name = creates_volumes_
                              ? fmt::format("{}{:08x}-{}", kVolumeNamePrefix, run_id_, index)
                              : options_.volume_names[index];
      result_.volume_names.push_back(volume.route.name);
      threads_[index % threads_.size()].written_volumes.push_back(&volume);
      for (std::size_t reader_index = 0; reader_index < get_reader_count(volume); ++reader_index) {
        threads_[(index + 1 + reader_index) % threads_.size()].read_volumes.push_back(&volume);
      }
    }
    return {};
  }

  [[nodiscard]] std::uint32_t get_reader_count(const BenchVolume& volume) const {
    return volume.index == 0 && workload_.hot_reader_count != 0 ? workload_.hot_reader_count
                                                                : workload_.readers_per_volume;
  }

  Result<void> prepare_volumes() {
    if (creates_volumes_) {
      RAMVOL_RETURN_IF_ERROR(count_blocks("each volume", options_.volume_size));
    }
    Worker& worker = *threads_.front().worker;
    if (worker.get_stack().get_config().token.empty()) {
      auto anchor_pids = worker.find_local_anchors();
      RAMVOL_RETURN_IF_ERROR(anchor_pids);
      anchor_pids_ = std::move(*anchor_pids);
    }
    report_progress_(fmt::format("Attaching {} {} volume{}", volumes_.size(),
                                 creates_volumes_ ? "new" : "existing",
                                 volumes_.size() == 1 ? "" : "s"));
    RAMVOL_RETURN_IF_ERROR(run_on_threads(&Benchmark::resolve_volumes));
    if (options_.supervisor != nullptr) {
      RAMVOL_RETURN_IF_ERROR(options_.supervisor->prepare_load(result_.volume_names));
    }
    RAMVOL_RETURN_IF_ERROR(run_on_threads(&Benchmark::attach_volumes));
    if (!options_.skips_prefill) {
      report_progress_("Prefilling");
      RAMVOL_RETURN_IF_ERROR(run_on_threads(&Benchmark::prefill_volumes));
    }
    return check_interrupt();
  }

  Result<std::uint64_t> count_blocks(std::string_view volume_name, std::uint64_t size) const {
    const std::uint64_t working_set = options_.working_set != 0 ? options_.working_set : size;
    const std::uint64_t block_size = workload_.sizes.get_block_size();
    const std::uint64_t minimum = workload_.sizes.get_max_size();
    const std::uint64_t maximum = std::min(size, kMaxBlockCount / volumes_.size() * block_size);
    if (working_set < minimum || working_set > maximum) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the working set of {} is {}; it must be at least the operation size {}, "
                        "and at most {}; change --working-set, --volume-size or --size",
                        volume_name, format_size(working_set), format_size(minimum),
                        format_size(maximum));
    }
    return working_set / block_size;
  }

  Result<void> resolve_volumes(ThreadState& thread) {
    ClientStack& stack = thread.worker->get_stack();
    return thread.worker->run_requests(
        thread.written_volumes.size(), [&](std::size_t index, const Callback<void>& done) {
          BenchVolume* volume = thread.written_volumes[index];
          const auto handle_route = [this, &thread, &done, volume](Result<VolumeRoute> route) {
            if (route && creates_volumes_) {
              thread.created_volumes.push_back(volume);
            }
            done(route.and_then([&](const auto& value) { return accept_route(*volume, value); }));
          };
          if (creates_volumes_) {
            stack.get_root_client().create_volume(describe_volume(*volume), handle_route);
          } else {
            stack.find_route(volume->route.name, handle_route);
          }
        });
  }

  [[nodiscard]] CreateVolumeOptions describe_volume(const BenchVolume& volume) const {
    const std::vector<std::string>& nodes = options_.near_nodes;
    return {.name = volume.route.name,
            .parameters = {.size_bytes = options_.volume_size,
                           .ttl = kVolumeTtl,
                           .kind = VolumeKind::kBlock},
            .near_node = nodes.empty() ? "" : nodes[volume.index % nodes.size()]};
  }

  Result<void> accept_route(BenchVolume& volume, const VolumeRoute& route) const {
    if (route.parameters.kind != VolumeKind::kBlock) {
      return make_error(ErrorCode::kInvalidArgument,
                        "volume {} has the kind files; the benchmark needs a block volume",
                        route.name);
    }
    const auto block_count = count_blocks(route.name, route.parameters.size_bytes);
    RAMVOL_RETURN_IF_ERROR(block_count);
    volume.route = route;
    volume.block_count = *block_count;
    volume.checker = std::make_unique<VolumeChecker>(std::uint64_t{run_id_} << 32 | volume.index,
                                                     workload_.sizes.get_block_size(), *block_count,
                                                     /*is_initially_zero=*/creates_volumes_);
    return check_interrupt();
  }

  Result<void> attach_volumes(ThreadState& thread) {
    auto writers = thread.worker->attach_volumes(thread.written_volumes, /*is_writer=*/true);
    RAMVOL_RETURN_IF_ERROR(writers);
    thread.writers = std::move(*writers);
    auto readers = thread.worker->attach_volumes(thread.read_volumes, /*is_writer=*/false);
    RAMVOL_RETURN_IF_ERROR(readers);
    thread.readers = std::move(*readers);
    return {};
  }

  Result<void> prefill_volumes(ThreadState& thread) {
    thread.worker->run_sweep(thread.writers);
    const auto& error = thread.worker->get_generator().get_measurements().first_error;
    return error ? tl::unexpected(*error) : Result<void>();
  }

  void supervise_load() {
    const std::jthread load_thread([this] {
      std::ignore = run_on_threads(&Benchmark::generate_load);  // It records its own errors.
      std::ignore = run_on_threads(&Benchmark::confirm_attachments);
    });
    options_.supervisor->supervise_load(control_, load_start_time_);
    control_.is_stopped = true;
  }

  void measure_load() {
    const std::jthread cpu_sampler([this](const std::stop_token& stop_token) {
      sleep_until(load_start_time_ + workload_.warm_up, stop_token);
      result_.start_time = std::chrono::system_clock::now();
      report_progress_(fmt::format("Measuring for {}", format_duration(workload_.duration)));
      const CpuUsage initial_usage = read_cpu_usage(anchor_pids_);
      sleep_until(load_start_time_ + workload_.warm_up + workload_.duration, stop_token);
      result_.cpu_usage = read_cpu_usage(anchor_pids_) - initial_usage;
    });
    std::ignore = run_on_threads(&Benchmark::generate_load);  // It records its own errors.
    result_.duration = workload_.duration;
    result_.series_interval = workload_.series_interval;
    result_.local_node_count = anchor_pids_.size();
  }

  static void sleep_until(Time deadline, const std::stop_token& stop_token) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any().wait_for(lock, stop_token, deadline - read_clock(),
                                           [] { return false; });
  }

  Result<void> generate_load(ThreadState& thread) {
    std::vector<Target> targets;
    const auto add_target = [&](const Target& source, bool is_write, double share) {
      if (share > 0) {
        targets.push_back(
            {source.volume, source.attachment, is_write, share * shares_[source.volume->index]});
      }
    };
    for (const Target& writer : thread.writers) {
      add_target(writer, /*is_write=*/true, 1 - workload_.read_ratio);
      add_target(writer, /*is_write=*/false,
                 get_reader_count(*writer.volume) == 0 ? workload_.read_ratio : 0);
    }
    for (const Target& reader : thread.readers) {
      add_target(reader, /*is_write=*/false,
                 workload_.read_ratio / get_reader_count(*reader.volume));
    }
    thread.worker->run_load(targets, load_start_time_, control_);
    return {};
  }

  Result<void> confirm_attachments(ThreadState& thread) {
    if (!is_interrupted_) {
      thread.lost_attachment_indexes = thread.worker->find_lost_attachments(thread.writers);
    }
    return {};
  }

  // New read attachments work after a writer has failed, and have no cache.
  Result<void> read_back_volumes(ThreadState& thread) {
    const auto readers = thread.worker->attach_volumes(thread.written_volumes, /*is_writer=*/false);
    RAMVOL_RETURN_IF_ERROR(readers);
    thread.worker->run_sweep(*readers);
    return {};
  }

  Result<void> clean_up_volumes(ThreadState& thread) {
    const Result<void> release_outcome = thread.worker->release_attachments(thread.writers);
    thread.writers.clear();
    thread.readers.clear();
    RAMVOL_RETURN_IF_ERROR(thread.worker->run_requests(
        thread.created_volumes.size(), [&](std::size_t index, const Callback<void>& done) {
          thread.worker->get_stack().get_root_client().delete_volume(
              thread.created_volumes[index]->route.name, done);
        }));
    return creates_volumes_ ? Result<void>() : release_outcome;
  }

  // Returns the first error. A thread that finishes early keeps its attachments renewed.
  Result<void> run_on_threads(ThreadTask task) {
    std::vector<Result<void>> outcomes(threads_.size());
    std::atomic<std::size_t> busy_count = threads_.size();
    std::vector<std::jthread> system_threads(threads_.size());
    for (std::size_t index = 0; index < threads_.size(); ++index) {
      system_threads[index] = std::jthread([&, index] {
        outcomes[index] = (this->*task)(threads_[index]);
        if (--busy_count == 0) {
          std::ranges::for_each(threads_, [](ThreadState& thread) { thread.worker->wake(); });
        }
        threads_[index].worker->wait_for_workers(busy_count);
      });
    }
    system_threads.clear();
    for (const Result<void>& outcome : outcomes) {
      RAMVOL_RETURN_IF_ERROR(outcome);
    }
    return {};
  }

  [[nodiscard]] Result<void> check_interrupt() const {
    if (is_interrupted_) {
      return make_error(ErrorCode::kSystem, "the benchmark was interrupted by a signal");
    }
    return {};
  }

  const BenchOptions& options_;
  const Workload& workload_;
  const ProgressHandler& report_progress_;
  const std::atomic<bool>& is_interrupted_;
  const bool creates_volumes_;
  const std::uint32_t run_id_;

  std::vector<BenchVolume> volumes_;
  std::vector<double> shares_;
  std::vector<ThreadState> threads_;
  std::set<pid_t> anchor_pids_;
  Time load_start_time_{};
  LoadControl control_;
  BenchResult result_;
};

}  // namespace

Result<BenchResult> run_benchmark(const ClientConfig& config, const BenchOptions& options,
                                  const ProgressHandler& report_progress,
                                  const std::atomic<bool>& is_interrupted) {
  RAMVOL_RETURN_IF_ERROR(validate_workload(options.workload));
  return Benchmark(options, report_progress, is_interrupted).run_phases(config);
}

}  // namespace ramvol::bench
