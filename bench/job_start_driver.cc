// The jobs of one machine for bench/job_starts.py. Each makes the calls of `ramvol run` without its
// process and its mount, which 32 cores could not start 2,000 times per second. Like that process,
// each job has its own client of the root group, and so its own connections.
#include <CLI/CLI.hpp>
#include <cstdio>
#include <iostream>
#include <list>
#include <random>

#include "api/client_stack.h"
#include "base/error.h"
#include "net/local_nodes.h"
#include "net/socket.h"
#include "root_client/root_client.h"
#include "wire/clocked_volume_io.h"

namespace ramvol {
namespace {

struct LoadOptions {
  std::string name_prefix;
  std::string mode = "rm";
  double rate = 0;
  double seconds = 0;
  double job_seconds = 0;
  std::size_t burst_count = 0;
};

class JobStartLoad {
 public:
  JobStartLoad(ClientStack& stack, LoadOptions options)
      : stack_(stack), loop_(stack.get_loop()), options_(std::move(options)), timers_(loop_) {}

  // Prints one line for each job: the times of its start, its first acknowledged write and its end,
  // in seconds of the load, and its error.
  void run_jobs() {
    start_time_ = loop_.get_time();
    std::vector<double> start_seconds(options_.burst_count, 0);
    for (double seconds = 0; options_.rate > 0;) {
      seconds += std::exponential_distribution(options_.rate)(random_);
      if (seconds >= options_.seconds) {
        break;
      }
      start_seconds.push_back(seconds);
    }
    for (const double seconds : start_seconds) {
      timers_.schedule(convert_seconds(seconds), [this, seconds] { start_job(seconds); });
    }
    loop_.request_poll();
    while (finished_count_ < start_seconds.size()) {
      loop_.run_once();
    }
  }

 private:
  static constexpr std::uint64_t kVolumeBytes = 4 * kMiB;
  static constexpr std::size_t kPipelineKeyCount = 16;
  static constexpr std::size_t kMaxKeptLayerCount = 3;

  struct Job {
    std::string name;
    double start_seconds = 0;
    double write_seconds = 0;
    std::optional<RootClient> root;
    VolumeId volume_id{};
    std::shared_ptr<VolumeIo> writer;
    bool drops_layers = false;
    // These three only in the mode "pipeline".
    std::string key;
    VolumeId output_id{};
    std::shared_ptr<VolumeIo> output_writer;
  };

  using JobHandle = std::list<Job>::iterator;

  static Duration convert_seconds(double seconds) {
    return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
  }

  double get_seconds() { return to_seconds(loop_.get_time() - start_time_); }

  // Returns a callback that passes a result to `step`, and ends the job at an error.
  template <typename Step>
  auto make_step(JobHandle job, const Step& step) {
    return [this, job, step](const auto& result) {
      if (result) {
        step(result);
      } else {
        finish_job(job, format_error(result.error()));
      }
    };
  }

  void start_job(double start_seconds) {
    const auto job = jobs_.emplace(jobs_.end());
    job->name = fmt::format("{}{}", options_.name_prefix, started_count_++);
    job->start_seconds = start_seconds;
    job->root.emplace(loop_, RootClientOptions{.seed_addresses = stack_.get_config().seeds,
                                               .local_node_addresses = local_node_addresses_,
                                               .refreshes_view = true});
    if (options_.mode == "pipeline") {
      job->key = fmt::format("deps/{}", key_distribution_(random_));
      return create_output(job);
    }
    if (options_.mode != "rm") {
      return clone_cache(job, {job->name, "main"});
    }
    create_volume(job);
  }

  void create_output(JobHandle job) {
    job->root->create_output({.name = job->name,
                              .parameters = {kVolumeBytes, 1min},
                              .near_addresses = interface_addresses_},
                             make_step(job, [=, this](const auto& route) {
                               job->output_id = route->volume_id;
                               stack_.get_data_client().attach(
                                   {.route = *route, .is_writer = true},
                                   make_step(job, [=, this](const auto& writer) {
                                     job->output_writer = *writer;
                                     clone_cache(job, {job->key});
                                   }));
                             }));
  }

  void clone_cache(JobHandle job, std::vector<std::string> keys) {
    job->root->clone_cache(
        {.keys = std::move(keys),
         .default_size_bytes = kVolumeBytes,
         .ttl = 1min,
         .near_addresses = interface_addresses_},
        make_step(job, [=, this](const auto& clone) { attach_volume(job, clone->route); }));
  }

  void create_volume(JobHandle job) {
    job->root->create_volume(
        {.name = job->name,
         .parameters = {kVolumeBytes, 1min},
         .accepts_existing = true,
         .near_addresses = interface_addresses_},
        make_step(job, [=, this](const auto& route) { attach_volume(job, *route); }));
  }

  void attach_volume(JobHandle job, const VolumeRoute& route) {
    job->volume_id = route.volume_id;
    job->drops_layers = route.layers.size() > kMaxKeptLayerCount;
    stack_.get_data_client().attach({.route = route, .is_writer = true},
                                    make_step(job, [=, this](const auto& writer) {
                                      job->writer = *writer;
                                      write_name(job);
                                    }));
  }

  void write_name(JobHandle job) {
    WriteBatch batch;
    batch.add_write(1, 0, to_bytes(job->name));
    job->writer->write_async(std::move(batch), make_step(job, [=, this](const auto&) {
                               job->write_seconds = get_seconds();
                               timers_.schedule(convert_seconds(options_.job_seconds),
                                                [=, this] { check_name(job); });
                             }));
  }

  void check_name(JobHandle job) {
    job->writer->read_async({.extents = {{1, 0, job->name.size()}}},
                            make_step(job, [=, this](const auto& read) {
                              if (to_string_view(read->data) == job->name) {
                                release_volume(job);
                              } else {
                                finish_job(job, "the read has returned other bytes");
                              }
                            }));
  }

  void seal_volume(JobHandle job, VolumeIo& writer, bool drops_layers,
                   const std::function<void()>& next_step) {
    dynamic_cast<ClockedVolumeIo&>(writer).release_with_action(
        drops_layers ? ReleaseAction::kSealWithoutLayers : ReleaseAction::kSeal,
        make_step(job, [=](const auto&) { next_step(); }));
  }

  void publish_output_and_cache(JobHandle job) {
    const auto publish_cache = make_step(job, [=, this](const auto&) {
      job->root->publish_cache(job->key, job->volume_id, 1h,
                               make_step(job, [=, this](const auto&) { finish_job(job, ""); }));
    });
    seal_volume(job, *job->writer, job->drops_layers, [=, this] {
      seal_volume(job, *job->output_writer, /*drops_layers=*/false,
                  [=] { job->root->publish_output(job->name, job->output_id, 0s, publish_cache); });
    });
  }

  void release_volume(JobHandle job) {
    if (options_.mode == "pipeline") {
      return publish_output_and_cache(job);
    }
    const bool publishes = options_.mode == "cache-publish";
    const auto finish = make_step(job, [=, this](const auto&) { finish_job(job, ""); });
    dynamic_cast<ClockedVolumeIo&>(*job->writer)
        .release_with_action(publishes ? ReleaseAction::kSeal : ReleaseAction::kRetire,
                             make_step(job, [=](const auto&) {
                               if (publishes) {
                                 job->root->publish_cache(job->name, job->volume_id, 5s, finish);
                               } else {
                                 job->root->delete_volume_by_id(job->volume_id, finish);
                               }
                             }));
  }

  void finish_job(JobHandle job, const std::string& error) {
    fmt::print("{:.6f} {:.6f} {:.6f} {}\n", job->start_seconds, job->write_seconds, get_seconds(),
               error);
    timers_.schedule(0s, [this, job] {
      jobs_.erase(job);
      ++finished_count_;
    });
  }

  ClientStack& stack_;
  EventLoop& loop_;
  LoadOptions options_;
  TimerQueue timers_;
  std::vector<Address> interface_addresses_ = net::list_interface_addresses();
  std::vector<Address> local_node_addresses_ = net::list_local_nodes(stack_.get_config().seeds);
  std::mt19937_64 random_{loop_.generate_random()};
  // Zipf's law. The argument is the middle of a key's interval.
  std::discrete_distribution<int> key_distribution_{kPipelineKeyCount, 0, kPipelineKeyCount,
                                                    [](double rank) { return 1 / (rank + 0.5); }};
  std::list<Job> jobs_;
  Time start_time_{};
  std::size_t started_count_ = 0;
  std::size_t finished_count_ = 0;
};

int run_job_start_driver(int argument_count, char** arguments) {
  CLI::App program(
      "The jobs of one machine. RAMVOL_CONFIG names the cluster. They start once standard input "
      "has ended.");
  LoadOptions options;
  program.add_option("NAME_PREFIX", options.name_prefix)->required();
  program.add_option("--mode", options.mode)
      ->check(CLI::IsMember({"rm", "cache-read", "cache-publish", "pipeline"}));
  program.add_option("--rate", options.rate, "Starts per second, in an open loop");
  program.add_option("--seconds", options.seconds);
  program.add_option("--job-seconds", options.job_seconds, "From a job's write until its end");
  program.add_option("--burst", options.burst_count, "Jobs that all start at the beginning");
  CLI11_PARSE(program, argument_count, arguments);
  const auto stack = load_client_config({}).and_then(
      [](const ClientConfig& config) { return ClientStack::create(config); });
  if (!stack) {
    fmt::print(stderr, "{}\n", format_error(stack.error()));
    return 1;
  }
  JobStartLoad load(**stack, options);
  std::cout << "ready\n" << std::flush;
  std::cin.ignore(std::numeric_limits<std::streamsize>::max());
  load.run_jobs();
  return 0;
}

}  // namespace
}  // namespace ramvol

int main(int argument_count, char** arguments) {
  return ramvol::run_job_start_driver(argument_count, arguments);
}
