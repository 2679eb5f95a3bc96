#include "monitor/http_server.h"

#include <httplib.h>

#include <mutex>
#include <thread>

#include "base/bytes.h"
#include "base/error.h"
#include "base/file_descriptor.h"
#include "base/listener.h"
#include "base/time.h"

namespace ramvol {
namespace {

constexpr std::size_t kMaxRequestBytes = 16 * kKiB;
constexpr std::chrono::seconds kRequestTimeout = 5s;
constexpr const char* kPlainText = "text/plain; charset=utf-8";

constexpr const char* kPageHtml =
#include "page/status.html.inc"
    ;
constexpr const char* kPageStyle =
#include "page/status.css.inc"
    ;
constexpr const char* kPageScript =
#include "page/status.js.inc"
    ;

// cpp-httplib 0.11 limits neither the length of a header nor the duration of a request.
class LimitedStream final : public httplib::Stream {
 public:
  explicit LimitedStream(httplib::Stream& stream) : stream_(stream) {}

  ssize_t read(char* data, std::size_t size) override {
    if (remaining_bytes_ == 0 || std::chrono::steady_clock::now() > deadline_) {
      return -1;
    }
    const ssize_t byte_count = stream_.read(data, std::min(size, remaining_bytes_));
    remaining_bytes_ -= std::max<ssize_t>(byte_count, 0);
    return byte_count;
  }

  ssize_t write(const char* data, std::size_t size) override { return stream_.write(data, size); }
  [[nodiscard]] bool is_readable() const override { return stream_.is_readable(); }
  [[nodiscard]] bool is_writable() const override { return stream_.is_writable(); }
  [[nodiscard]] socket_t socket() const override { return stream_.socket(); }
  void get_remote_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  void get_local_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}

 private:
  httplib::Stream& stream_;
  std::size_t remaining_bytes_ = kMaxRequestBytes;
  std::chrono::steady_clock::time_point deadline_ =
      std::chrono::steady_clock::now() + kRequestTimeout;
};

void answer_readiness(const MonitorSnapshot& snapshot, const httplib::Request& request,
                      httplib::Response& response) {
  std::string error = snapshot.error;
  if (error.empty() && request.has_param("node") &&
      !snapshot.up_node_names.contains(request.get_param_value("node"))) {
    error = "no node of that name is up";
  }
  response.status = error.empty() ? 200 : 503;
  response.set_content((error.empty() ? "ok" : error) + "\n", kPlainText);
}

class SnapshotServer final : public HttpServer, private httplib::Server {
 public:
  SnapshotServer(FileDescriptor listener, const Address& address, MonitorSnapshot snapshot)
      : address_(address), snapshot_(std::make_shared<MonitorSnapshot>(std::move(snapshot))) {
    set_default_headers({{"Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'"},
                         {"X-Content-Type-Options", "nosniff"},
                         {"Cache-Control", "no-store"}});
    add_constant("/", kPageHtml, "text/html; charset=utf-8");
    add_constant("/status.css", kPageStyle, "text/css; charset=utf-8");
    add_constant("/status.js", kPageScript, "text/javascript; charset=utf-8");
    add_constant("/healthz", "ok\n", kPlainText);
    add_snapshot_field("/status.json", &MonitorSnapshot::status_json, "application/json");
    add_snapshot_field("/metrics", &MonitorSnapshot::metrics, "text/plain; version=0.0.4");
    Get("/readyz", [this](const httplib::Request& request, httplib::Response& response) {
      answer_readiness(*get_snapshot(), request, response);
    });
    set_pre_routing_handler(refuse_other_methods);
    svr_sock_ = listener.release();
    thread_ = std::jthread([this] { listen_after_bind(); });
    while (!is_running()) {  // Until then stop() has no effect.
      std::this_thread::yield();
    }
  }

  ~SnapshotServer() override { stop(); }

  [[nodiscard]] Address get_address() const override { return address_; }

  void publish_snapshot(MonitorSnapshot snapshot) override {
    const std::lock_guard lock(snapshot_mutex_);
    snapshot_ = std::make_shared<MonitorSnapshot>(std::move(snapshot));
  }

 private:
  // Runs before a body is read or decompressed.
  static HandlerResponse refuse_other_methods(const httplib::Request& request,
                                              httplib::Response& response) {
    if (request.method == "GET" || request.method == "HEAD") {
      return HandlerResponse::Unhandled;
    }
    response.status = 405;
    return HandlerResponse::Handled;
  }

  void add_constant(const char* path, const char* content, const char* content_type) {
    Get(path, [=](const httplib::Request& /*request*/, httplib::Response& response) {
      response.set_content(content, content_type);
    });
  }

  std::shared_ptr<const MonitorSnapshot> get_snapshot() {
    const std::lock_guard lock(snapshot_mutex_);
    return snapshot_;
  }

  void add_snapshot_field(const char* path, std::string MonitorSnapshot::* field,
                          const char* content_type) {
    Get(path, [=, this](const httplib::Request& /*request*/, httplib::Response& response) {
      response.set_content((*get_snapshot()).*field, content_type);
    });
  }

  // One request per connection, so that an idle client holds no thread.
  bool process_and_close_socket(socket_t socket) override {
    const FileDescriptor connection(socket);
    return httplib::detail::process_client_socket(
        socket, kRequestTimeout.count(), 0, kRequestTimeout.count(), 0,
        [this](httplib::Stream& stream) {
          LimitedStream limited_stream(stream);
          bool is_closed = false;
          return process_request(limited_stream, /*close_connection=*/true, is_closed,
                                 remove_costly_options);
        });
  }

  // Many ranges would multiply the size of a response, and Brotli takes seconds for a large one.
  static void remove_costly_options(httplib::Request& request) {
    request.ranges.clear();
    request.headers.erase("Accept-Encoding");
  }

  Address address_;
  std::mutex snapshot_mutex_;  // The atomic shared_ptr of GCC 12 has a data race.
  std::shared_ptr<const MonitorSnapshot> snapshot_;
  std::jthread thread_;
};

}  // namespace

Result<std::unique_ptr<HttpServer>> HttpServer::start(const Address& address,
                                                      MonitorSnapshot snapshot) {
  Result<FileDescriptor> listener = bind_tcp_listener(address);
  RAMVOL_RETURN_IF_ERROR(listener);
  fcntl(listener->get(), F_SETFL, 0);  // cpp-httplib needs a blocking socket.
  const Result<Address> bound_address = get_bound_address(listener->get());
  RAMVOL_RETURN_IF_ERROR(bound_address);
  return std::make_unique<SnapshotServer>(std::move(*listener), *bound_address,
                                          std::move(snapshot));
}

}  // namespace ramvol
