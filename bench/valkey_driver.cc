// Loads Valkey primaries with the data, sizes and skew of `ramvol bench`, and prints the same JSON.
// Each connection has one thread, and pipelines a batch of commands per round trip. A batch of SETs
// ends with WAIT 1, so that a write is in RAM on two of three servers when it counts.
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/check.h"
#include "base/file_descriptor.h"
#include "base/units.h"
#include "bench/report.h"
#include "bench/workload.h"

namespace ramvol::bench {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::size_t kKeyRangeCount = 8;  // Per connection. Each stands for one volume.
constexpr std::size_t kMixMeanBytes = 184 * kKiB;
constexpr int kSocketBufferBytes = 4 << 20;
constexpr std::size_t kMaxHeaderBytes = 64;

struct DriverOptions {
  std::string operation = "writes";
  Workload workload;  // thread_count is the number of connections.
  std::uint64_t working_set_bytes = kGiB;
  std::vector<std::string> socket_paths;
  std::vector<pid_t> server_pids;
};

class Connection {
 public:
  Connection(const DriverOptions& options, std::size_t index)
      : options_(options),
        socket_(socket(AF_UNIX, SOCK_STREAM, 0)),
        generator_(std::random_device()()),
        is_read_(options.operation == "reads") {
    const std::size_t shard_count = options.socket_paths.size();
    const SizeDistribution& sizes = options.workload.sizes;
    const std::size_t mean_size = sizes.is_mix() ? kMixMeanBytes : sizes.get_max_size();
    key_count_ = options.working_set_bytes / mean_size / options.workload.thread_count;
    RAMVOL_CHECK(key_count_ > 0, "--working-set is less than one value per connection");
    first_key_ = index / shard_count * key_count_;
    const auto shares = compute_zipf_shares(kKeyRangeCount, options.workload.zipf_exponent);
    key_ranges_ = std::discrete_distribution<std::size_t>(shares.begin(), shares.end());
    buffer_.resize((options.workload.depth + 1) * (sizes.get_max_size() + kMaxHeaderBytes));

    sockaddr_un address{.sun_family = AF_UNIX};
    options.socket_paths[index % shard_count].copy(address.sun_path, sizeof address.sun_path - 1);
    RAMVOL_CHECK(connect(socket_.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) == 0,
                 "path={} errno={}", address.sun_path, errno);
    setsockopt(socket_.get(), SOL_SOCKET, SO_SNDBUF, &kSocketBufferBytes, sizeof(int));
  }

  void prefill_keys() {
    for (std::size_t offset = 0; offset < key_count_;) {
      keys_.clear();
      while (offset < key_count_ && keys_.size() < options_.workload.depth) {
        keys_.push_back(first_key_ + offset++);
      }
      encode_batch();
      execute_batch();
    }
  }

  // In an open loop, a batch holds the operations that are due, up to the depth.
  void run_load(Clock::time_point start_time, Clock::time_point end_time) {
    const Workload& workload = options_.workload;
    OperationMeasurements& totals = is_read_ ? measurements.reads : measurements.writes;
    std::vector<Clock::time_point> scheduled_times;
    for (auto next_time = Clock::now(); std::max(next_time, Clock::now()) < end_time;) {
      std::this_thread::sleep_until(next_time);
      keys_.clear();
      scheduled_times.clear();
      while (keys_.size() < workload.depth && next_time <= Clock::now()) {
        keys_.push_back(draw_key());
        scheduled_times.push_back(next_time);
        next_time += draw_arrival_gap();
      }
      const std::size_t byte_count = encode_batch();
      const auto send_time = Clock::now();
      execute_batch();
      const auto now = Clock::now();
      if (now < start_time || now >= end_time) {
        continue;
      }
      totals.operation_count += keys_.size();
      totals.byte_count += byte_count;
      for (const auto scheduled_time : scheduled_times) {
        totals.latencies.record_latency(now - (workload.rate > 0 ? scheduled_time : send_time));
      }
    }
  }

  Measurements measurements;

 private:
  std::size_t draw_key() {
    const std::size_t position = key_ranges_(generator_) * key_count_ + generator_() % key_count_;
    return first_key_ + position / kKeyRangeCount;
  }

  Duration draw_arrival_gap() {
    const double rate = options_.workload.rate / options_.workload.thread_count;
    const double seconds = rate > 0 ? std::exponential_distribution<>(rate)(generator_) : 0;
    return std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
  }

  // Returns the bytes of the values.
  std::size_t encode_batch() {
    char* end = buffer_.data();
    std::size_t byte_count = 0;
    for (const std::size_t key : keys_) {
      const std::size_t size = options_.workload.sizes.draw_size(generator_);
      byte_count += size;
      if (is_read_) {
        end = fmt::format_to(end, "*2\r\n$3\r\nGET\r\n$8\r\n{:08x}\r\n", key);
        continue;
      }
      end = fmt::format_to(end, "*3\r\n$3\r\nSET\r\n$8\r\n{:08x}\r\n${}\r\n", key, size);
      const std::size_t block_size = options_.workload.sizes.get_block_size();
      for (const char* value_end = end + size; end < value_end; end += block_size) {
        pattern_.fill_block(std::as_writable_bytes(std::span(end, block_size)), key, ++version_);
      }
      end = fmt::format_to(end, "\r\n");
    }
    if (!is_read_) {
      end = fmt::format_to(end, "*3\r\n$4\r\nWAIT\r\n$1\r\n1\r\n$1\r\n0\r\n");
    }
    request_size_ = end - buffer_.data();
    return byte_count;
  }

  void execute_batch() {
    RAMVOL_CHECK(send(socket_.get(), buffer_.data(), request_size_, 0) == request_size_);
    reply_ = {buffer_.data(), 0};
    for (const std::size_t key : keys_) {
      if (is_read_) {
        check_value(key);
      } else {
        expect_reply("+OK\r\n");
      }
    }
    if (!is_read_) {
      const std::string_view replica_count = receive_reply(4);
      RAMVOL_CHECK(replica_count == ":1\r\n" || replica_count == ":2\r\n");
    }
  }

  void check_value(std::size_t key) {
    const SizeDistribution& sizes = options_.workload.sizes;
    expect_reply(fmt::format("${}\r\n", sizes.get_max_size()));
    for (std::size_t offset = 0; offset < sizes.get_max_size(); offset += sizes.get_block_size()) {
      RAMVOL_CHECK(pattern_.decode_block(to_bytes(receive_reply(sizes.get_block_size())), key));
    }
    expect_reply("\r\n");
    measurements.checked_byte_count += sizes.get_max_size();
  }

  void expect_reply(std::string_view expected) {
    const std::string_view actual = receive_reply(expected.size());
    RAMVOL_CHECK(actual == expected, "actual={} expected={}", actual, expected);
  }

  // Consumes the next `size` bytes of the replies to the current batch.
  std::string_view receive_reply(std::size_t size) {
    while (reply_.size() < size) {
      char* end = reply_.data() + reply_.size();
      const ssize_t count = recv(socket_.get(), end, buffer_.data() + buffer_.size() - end, 0);
      RAMVOL_CHECK(count > 0, "errno={}", errno);
      reply_ = {reply_.data(), end + count};
    }
    return {std::exchange(reply_, reply_.subspan(size)).data(), size};
  }

  const DriverOptions& options_;
  FileDescriptor socket_;
  RandomGenerator generator_;
  bool is_read_;
  BlockPattern pattern_{/*seed=*/1};
  Version version_ = 0;
  std::size_t first_key_ = 0;
  std::size_t key_count_ = 0;
  std::discrete_distribution<std::size_t> key_ranges_;
  std::vector<std::size_t> keys_;  // Of the current batch.
  std::vector<char> buffer_;       // Holds the request, and then the replies.
  ssize_t request_size_ = 0;
  std::span<char> reply_;  // Received and not yet consumed.
};

BenchResult run_driver(const DriverOptions& options) {
  const Workload& workload = options.workload;
  std::vector<std::unique_ptr<Connection>> connections(workload.thread_count);
  for (std::size_t index = 0; index < connections.size(); ++index) {
    connections[index] = std::make_unique<Connection>(options, index);
  }
  prctl(PR_SET_TIMERSLACK, 1);
  const bool is_prefill = options.operation == "prefill";
  const auto start_time = Clock::now() + workload.warm_up;
  const auto end_time = start_time + workload.duration;
  std::vector<std::jthread> threads;
  threads.reserve(connections.size());
  for (const auto& connection : connections) {
    threads.emplace_back([&] {
      is_prefill ? connection->prefill_keys() : connection->run_load(start_time, end_time);
    });
  }
  BenchResult result{.duration = workload.duration, .local_node_count = options.server_pids.size()};
  if (!is_prefill) {
    const std::set<pid_t> pids(options.server_pids.begin(), options.server_pids.end());
    std::this_thread::sleep_until(start_time);
    result.start_time = std::chrono::system_clock::now();
    const CpuUsage initial_usage = read_cpu_usage(pids);
    std::this_thread::sleep_until(end_time);
    result.cpu_usage = read_cpu_usage(pids) - initial_usage;
  }
  threads.clear();
  for (const auto& connection : connections) {
    result.measurements.merge_measurements(connection->measurements);
  }
  return result;
}

template <typename T>
void add_parsed_option(CLI::App& program, const std::string& name, T& target,
                       Result<T> (*parse)(std::string_view)) {
  program.add_option_function<std::string>(name, [name, &target, parse](const std::string& text) {
    const Result<T> value = parse(text);
    if (!value) {
      throw CLI::ValidationError(name, value.error().message);
    }
    target = *value;
  });
}

}  // namespace
}  // namespace ramvol::bench

int main(int argument_count, char** arguments) {
  using namespace ramvol::bench;
  DriverOptions options;
  Workload& workload = options.workload;
  CLI::App program("Loads Valkey. Options that `ramvol bench` has mean the same here");
  program.add_option("--operation", options.operation, "Reads need a fixed size, and a prefill")
      ->check(CLI::IsMember({"writes", "reads", "prefill"}));
  add_parsed_option(program, "--size", workload.sizes, SizeDistribution::parse_sizes);
  add_parsed_option(program, "--working-set", options.working_set_bytes, ramvol::parse_size);
  add_parsed_option(program, "--warm-up", workload.warm_up, ramvol::parse_duration);
  add_parsed_option(program, "--duration", workload.duration, ramvol::parse_duration);
  program.add_option("--connections", workload.thread_count, "A multiple of the socket count");
  program.add_option("--depth", workload.depth, "Commands per round trip");
  program.add_option("--rate", workload.rate);
  program.add_option("--sockets", options.socket_paths, "The Unix socket of each primary")
      ->required();
  program.add_option("--server-pids", options.server_pids, "Processes whose CPU time counts");
  CLI11_PARSE(program, argument_count, arguments);
  if (const auto result = validate_workload(workload); !result) {
    fmt::print(stderr, "{}\n", ramvol::format_error(result.error()));
    return 2;
  }
  fmt::print("{}\n", build_json_report(run_driver(options), /*lists_volumes=*/false).dump());
}
