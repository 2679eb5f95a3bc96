// Real event loops on loopback, all stepped by the test's thread.
#pragma once

#include <gtest/gtest.h>

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/listener.h"
#include "net/event_loop.h"
#include "wire/frame_type.h"

namespace ramvol::net {

struct ReceivedFrame {
  FrameType type;
  std::string body;
  std::string payload;

  bool operator==(const ReceivedFrame&) const = default;
};

// A loop that records what happens to its connections.
struct Endpoint : ConnectionHandler {
  explicit Endpoint(TransportOptions options) {
    options.warning_handler = [this](const std::string& message) { warnings += message; };
    loop = EventLoop::create(std::move(options)).value();
  }

  void handle_accept(ConnectionId connection_id, const Principal& principal) override {
    accepted[connection_id] = principal;
  }
  void handle_frame(ConnectionId connection_id, const Frame& frame) override {
    frames.push_back({frame.type, std::string(to_string_view(frame.body)),
                      std::string(to_string_view(frame.payload))});
    if (frame_observer) {
      frame_observer(connection_id);
    }
  }
  void handle_close(ConnectionId connection_id, CloseReason reason) override {
    EXPECT_TRUE(closed.emplace(connection_id, reason).second);
  }

  // Binds both listeners, and returns the node's address.
  Address start_listening(std::string_view address_text = "127.0.0.1:0") {
    FileDescriptor listener = bind_tcp_listener(resolve_address(address_text).value()).value();
    const Address address = get_bound_address(listener.get()).value();
    loop->add_listener(std::move(listener), address);
    loop->add_listener(bind_unix_listener(address).value(), address);
    loop->set_accept_handler(*this);
    return address;
  }

  ConnectionId connect(const Address& address) { return loop->connect(address, *this); }

  // Flushes, so that the payload need not outlive the call.
  void send_frame(ConnectionId connection_id, std::string_view body,
                  std::string_view payload = {}) const {
    loop->send(connection_id, FrameType::kControl, {to_bytes(body)}, std::array{to_bytes(payload)});
    loop->flush();
  }

  std::unique_ptr<EventLoop> loop;
  std::map<ConnectionId, Principal> accepted;
  std::map<ConnectionId, CloseReason> closed;
  std::vector<ReceivedFrame> frames;
  std::string warnings;
  std::function<void(ConnectionId)> frame_observer;
};

// Returns false if `condition` is still false after `timeout`.
[[nodiscard]] inline bool run_until(std::initializer_list<Endpoint*> endpoints,
                                    const std::function<bool()>& condition,
                                    Duration timeout = 60s) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (!condition() && std::chrono::steady_clock::now() < deadline) {
    for (Endpoint* endpoint : endpoints) {
      endpoint->loop->run_once(100us);
    }
  }
  return condition();
}

// Returns bytes that depend on both `seed` and their position.
inline std::string make_pattern(std::size_t size, std::uint64_t seed) {
  std::string text(size, '\0');
  for (char& character : text) {
    seed = seed * 6364136223846793005 + 1442695040888963407;
    character = static_cast<char>(seed >> 56);
  }
  return text;
}

}  // namespace ramvol::net
