// The hardware limit of a majority-acknowledged write on this machine. A client, a leader and two
// followers move payloads over loopback TCP into resident memory, with no consensus, index or
// checksum. Prints the JSON of `ramvol bench`.
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <sys/mman.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <array>
#include <future>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/check.h"
#include "bench/report.h"

namespace ramvol::bench {
namespace {

constexpr std::size_t kTotalStoreBytes = 128 * kMiB;  // Per copy; larger than the CPU caches.
constexpr std::size_t kHugePageBytes = 2 * kMiB;
constexpr Duration kDuration = 1s;

struct ProbeOptions {
  std::size_t write_size = 4 * kKiB;
  std::size_t batch_count = 1;
  std::size_t group_count = 1;
  bool is_spinning = false;
};

// The memory of one replica, overwritten cyclically. It lasts until the process exits.
class Store {
 public:
  explicit Store(std::size_t size)
      : size_(divide_rounding_up(size, kHugePageBytes) * kHugePageBytes),
        memory_(static_cast<std::byte*>(aligned_alloc(kHugePageBytes, size_))) {
    madvise(memory_, size_, MADV_HUGEPAGE);
    std::memset(memory_, 1, size_);
  }

  MutableBytes allocate_bytes(std::size_t size) {
    const std::size_t offset = next_offset_ + size > size_ ? 0 : next_offset_;
    next_offset_ = offset + size;
    return {memory_ + offset, size};
  }

 private:
  std::size_t size_;
  std::byte* memory_;
  std::size_t next_offset_ = 0;
};

// One end of a TCP connection.
struct Endpoint {
  void send_bytes(Bytes bytes) const {
    RAMVOL_CHECK(send(descriptor, bytes.data(), bytes.size(), 0) == std::ssize(bytes));
  }

  void receive_bytes(MutableBytes bytes) const {
    while (!bytes.empty()) {
      const ssize_t count = recv(descriptor, bytes.data(), bytes.size(), receive_flags);
      RAMVOL_CHECK(count > 0 || errno == EAGAIN, "errno={}", errno);
      bytes = bytes.subspan(std::max<ssize_t>(count, 0));
    }
  }

  void send_acknowledgement() const { send_bytes(to_bytes("a")); }

  void receive_acknowledgement() const {
    std::array<std::byte, 1> acknowledgement{};
    receive_bytes(acknowledgement);
  }

  int descriptor;
  int receive_flags;
};

struct Link {
  Endpoint sender;
  Endpoint receiver;
};

Link connect_link(const ProbeOptions& options) {
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* generic_address = reinterpret_cast<sockaddr*>(&address);
  socklen_t length = sizeof address;
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  const int sender = socket(AF_INET, SOCK_STREAM, 0);
  RAMVOL_CHECK(bind(listener, generic_address, length) == 0 && listen(listener, 1) == 0 &&
                   getsockname(listener, generic_address, &length) == 0 &&
                   connect(sender, generic_address, length) == 0,
               "errno={}", errno);
  const int receiver = accept(listener, nullptr, nullptr);
  close(listener);
  const int is_enabled = 1;
  for (const int descriptor : {sender, receiver}) {
    setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof is_enabled);
  }
  const int flags = options.is_spinning ? MSG_DONTWAIT : 0;
  return {{sender, flags}, {receiver, flags}};
}

[[noreturn]] void run_follower(Endpoint leader, Store store, std::size_t size) {
  while (true) {
    leader.receive_bytes(store.allocate_bytes(size));
    leader.send_acknowledgement();
  }
}

// The first follower completes the majority. The second is awaited after the reply.
[[noreturn]] void run_leader(Endpoint client, std::array<Endpoint, 2> followers, Store store,
                             std::size_t size) {
  while (true) {
    const MutableBytes payload = store.allocate_bytes(size);
    client.receive_bytes(payload);
    followers[0].send_bytes(payload);
    followers[1].send_bytes(payload);
    followers[0].receive_acknowledgement();
    client.send_acknowledgement();
    followers[1].receive_acknowledgement();
  }
}

// Starts a leader and two followers. Returns the client's endpoint.
Endpoint start_group(const ProbeOptions& options) {
  const std::size_t size = options.write_size * options.batch_count;
  const std::size_t store_size = std::max(kTotalStoreBytes / options.group_count, size);
  const std::array links{connect_link(options), connect_link(options), connect_link(options)};
  std::thread(run_leader, links[0].receiver, std::array{links[1].sender, links[2].sender},
              Store(store_size), size)
      .detach();
  std::thread(run_follower, links[1].receiver, Store(store_size), size).detach();
  std::thread(run_follower, links[2].receiver, Store(store_size), size).detach();
  return links[0].sender;
}

Measurements run_client(Endpoint leader, const ProbeOptions& options) {
  const std::vector<std::byte> payload(options.write_size * options.batch_count, std::byte{7});
  Measurements measurements;
  auto send_time = std::chrono::steady_clock::now();
  for (const auto end_time = send_time + kDuration; send_time < end_time;) {
    leader.send_bytes(payload);
    leader.receive_acknowledgement();
    const auto now = std::chrono::steady_clock::now();
    measurements.writes.latencies.record_latency(now - send_time);
    measurements.writes.operation_count += options.batch_count;
    measurements.writes.byte_count += payload.size();
    send_time = now;
  }
  return measurements;
}

BenchResult run_probe(const ProbeOptions& options) {
  std::vector<Endpoint> leaders(options.group_count);
  std::ranges::generate(leaders, [&] { return start_group(options); });
  BenchResult result{.duration = kDuration, .start_time = std::chrono::system_clock::now()};
  const CpuUsage initial_usage = read_cpu_usage({});
  std::vector<std::future<Measurements>> clients(leaders.size());
  std::ranges::transform(leaders, clients.begin(), [&](Endpoint leader) {
    return std::async(std::launch::async, run_client, leader, options);
  });
  for (auto& client : clients) {
    result.measurements.merge_measurements(client.get());
  }
  result.cpu_usage = read_cpu_usage({}) - initial_usage;
  return result;
}

}  // namespace
}  // namespace ramvol::bench

int main(int argument_count, char** arguments) {
  ramvol::bench::ProbeOptions options;
  CLI::App program("Measures replication over loopback TCP with no protocol");
  program.add_option("--size", options.write_size, "Bytes per write")
      ->check(CLI::Range(1, 1 << 21));
  program.add_option("--batch", options.batch_count, "Writes per round trip")
      ->check(CLI::Range(1, 128));
  program.add_option("--groups", options.group_count, "Independent groups, each with one client")
      ->check(CLI::Range(1, 256));
  program.add_flag("--spin", options.is_spinning, "Poll the sockets instead of sleeping");
  CLI11_PARSE(program, argument_count, arguments);
  fmt::print("{}\n", build_json_report(run_probe(options), /*lists_volumes=*/false).dump());
  std::fflush(stdout);
  std::_Exit(0);  // The replica threads never return.
}
