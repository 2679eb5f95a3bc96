// Measures the transport alone: one process acknowledges the frames that another one sends.
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <deque>
#include <random>

#include "base/error.h"
#include "base/listener.h"
#include "net/event_loop.h"
#include "wire/frame_type.h"

namespace ramvol {
namespace {

struct ProbeOptions {
  std::string address;
  std::string secret_file;
  std::string tls = "between-hosts";
  bool is_server = false;
  bool uses_unix_socket = false;
  std::size_t payload_bytes = 4 * kKiB;
  std::size_t depth = 1;
  double seconds = 1;
  double frames_per_second = 0;
  std::int64_t spin_microseconds = TransportOptions().max_spin / 1us;
};

// The body of an acknowledgement.
struct Usage {
  std::int64_t cpu_microseconds = 0;
};

Usage read_usage() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return {(usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) * 1'000'000 + usage.ru_utime.tv_usec +
          usage.ru_stime.tv_usec};
}

class Responder final : public ConnectionHandler {
 public:
  explicit Responder(Runtime& runtime) : runtime_(runtime) {}

  // A frame without a payload asks for the CPU time.
  void handle_frame(ConnectionId connection_id, const Frame& frame) override {
    const Usage usage = frame.payload.empty() ? read_usage() : Usage{};
    runtime_.send(connection_id, frame.type, {get_record_bytes(usage)}, {});
  }
  void handle_close(ConnectionId, CloseReason) override {}

 private:
  Runtime& runtime_;
};

class Sender final : public ConnectionHandler {
 public:
  Sender(EventLoop& loop, const Address& address)
      : loop_(loop), connection_id_(loop.connect(address, *this)) {}

  Result<void> measure_transport(const ProbeOptions& options) {
    const std::int64_t start_cpu = fetch_total_cpu_microseconds();
    const Duration first_reply_latency = is_closed_ ? Duration{} : latencies_.front();
    latencies_.clear();
    const std::vector<std::byte> payload(options.payload_bytes, std::byte{1});
    const Time start_time = loop_.get_time();
    send_frames(options, payload, start_time);
    const std::int64_t cpu_microseconds = fetch_total_cpu_microseconds() - start_cpu;
    if (is_closed_) {
      return make_error(ErrorCode::kSystem, "the connection was closed");
    }
    const auto frame_count = static_cast<double>(latencies_.size());
    std::ranges::sort(latencies_);
    fmt::print(
        "{{\"first_reply_us\": {:.0f}, \"frames_per_second\": {:.0f}, \"p50_us\": {:.1f}, "
        "\"p99_us\": {:.1f}, \"cpu_us_per_frame\": {:.2f}}}\n",
        to_seconds(first_reply_latency) * 1e6,
        frame_count / to_seconds(loop_.get_time() - start_time),
        to_seconds(latencies_[latencies_.size() / 2]) * 1e6,
        to_seconds(latencies_[latencies_.size() * 99 / 100]) * 1e6,
        static_cast<double>(cpu_microseconds) / frame_count);
    return {};
  }

  void handle_frame(ConnectionId, const Frame& frame) override {
    Bytes body = frame.body;
    server_usage_ = consume_record<Usage>(body).value();
    latencies_.push_back(loop_.get_time() - send_times_.front());
    send_times_.pop_front();
  }
  void handle_close(ConnectionId, CloseReason) override { is_closed_ = true; }

 private:
  void send_frames(const ProbeOptions& options, Bytes payload, Time start_time) {
    const bool is_open_loop = options.frames_per_second > 0;
    std::mt19937_64 random(loop_.generate_random());
    std::exponential_distribution<double> gap(is_open_loop ? options.frames_per_second / 1e9 : 1);
    Time due_time = start_time;
    while (!is_closed_ && to_seconds(loop_.get_time() - start_time) < options.seconds) {
      while (is_open_loop ? due_time <= loop_.get_time() : send_times_.size() < options.depth) {
        send_frame(payload);
        due_time += Duration(static_cast<std::int64_t>(gap(random)));
      }
      loop_.flush();
      loop_.run_once(is_open_loop ? due_time - loop_.get_time() : Duration::max());
    }
  }

  void send_frame(Bytes payload) {
    const std::array<std::byte, 128> body{};
    send_times_.push_back(loop_.get_time());
    loop_.send(connection_id_, FrameType::kClientRequest, {body}, {&payload, 1});
  }

  // Of both processes. Waits for all acknowledgements.
  std::int64_t fetch_total_cpu_microseconds() {
    send_frame({});
    while (!send_times_.empty() && !is_closed_) {
      loop_.run_once();
    }
    return server_usage_.cpu_microseconds + read_usage().cpu_microseconds;
  }

  EventLoop& loop_;
  std::deque<Time> send_times_;
  std::vector<Duration> latencies_;
  Usage server_usage_;
  bool is_closed_ = false;
  ConnectionId connection_id_;
};

Result<void> serve_frames(EventLoop& loop, const Address& requested_address) {
  Result<FileDescriptor> tcp_listener = bind_tcp_listener(requested_address);
  RAMVOL_RETURN_IF_ERROR(tcp_listener);
  const Address address = get_bound_address(tcp_listener->get()).value();
  Result<FileDescriptor> unix_listener = bind_unix_listener(address);
  RAMVOL_RETURN_IF_ERROR(unix_listener);
  loop.add_listener(std::move(*tcp_listener), address);
  loop.add_listener(std::move(*unix_listener), address);
  Responder responder(loop);
  loop.set_accept_handler(responder);
  fmt::print("{}\n", address);
  std::fflush(stdout);
  loop.run();
  return {};
}

Result<void> run_probe(const ProbeOptions& options) {
  const Result<Address> address = resolve_address(options.address);
  RAMVOL_RETURN_IF_ERROR(address);
  const Result<Key> secret = load_secret_file(options.secret_file);
  RAMVOL_RETURN_IF_ERROR(secret);
  const Result<TlsPolicy> tls_policy = parse_tls_policy(options.tls);
  RAMVOL_RETURN_IF_ERROR(tls_policy);
  const auto loop = EventLoop::create(
      {.credential = {.key = *secret},
       .prefers_unix_socket = options.uses_unix_socket,
       .tls_policy = *tls_policy,
       .max_spin = std::chrono::microseconds(options.spin_microseconds),
       .warning_handler = [](const std::string& message) { fmt::print(stderr, "{}\n", message); }});
  RAMVOL_RETURN_IF_ERROR(loop);
  if (options.is_server) {
    return serve_frames(**loop, *address);
  }
  return Sender(**loop, *address).measure_transport(options);
}

}  // namespace
}  // namespace ramvol

int main(int argument_count, char** arguments) {
  ramvol::ProbeOptions options;
  CLI::App app("Measures the latency and CPU cost of the ramvol transport.");
  app.add_option("address", options.address, "HOST:PORT of the server")->required();
  app.add_option("--secret-file", options.secret_file)->required();
  app.add_option("--tls", options.tls, "between-hosts, always or never");
  app.add_flag("--serve", options.is_server, "Print the bound address, and acknowledge frames");
  app.add_flag("--unix", options.uses_unix_socket, "Connect through the Unix socket");
  app.add_option("--payload-bytes", options.payload_bytes)
      ->check(CLI::Range(std::size_t{1}, ramvol::kMaxFramePayloadBytes));
  app.add_option("--depth", options.depth, "Frames in flight")->check(CLI::PositiveNumber);
  app.add_option("--rate", options.frames_per_second, "Poisson arrivals, instead of --depth");
  app.add_option("--seconds", options.seconds);
  app.add_option("--spin-microseconds", options.spin_microseconds);
  CLI11_PARSE(app, argument_count, arguments);
  const ramvol::Result<void> result = ramvol::run_probe(options);
  return result ? 0 : ramvol::report_error(result.error());
}
