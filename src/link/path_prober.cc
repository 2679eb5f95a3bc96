#include "link/path_prober.h"

namespace ramvol {

ConnectionId connect_path(Runtime& runtime, const Path& path, std::initializer_list<Bytes> hello,
                          ConnectionHandler& handler) {
  const ConnectionId connection_id = open_path(runtime, path, handler);
  runtime.send(connection_id, FrameType::kHello, hello, {});
  return connection_id;
}

PathProber::~PathProber() {
  cancel_probes([](const Probe&) { return true; });
}

void PathProber::start_probe(Incarnation node, const Path& path, Time deadline, bool is_padded) {
  const Hello hello{.receiver = node};
  static constexpr std::array<std::byte, kProbePaddingBytes> kPadding{};
  probes_[connect_path(runtime_, path, {get_record_bytes(hello), is_padded ? kPadding : Bytes()},
                       *this)] = {node, path, deadline};
}

bool PathProber::expire_probes(Time now) {
  cancel_probes([&](const Probe& probe) { return probe.deadline <= now; });
  return !probes_.empty();
}

void PathProber::cancel_probes(const std::function<bool(const Probe&)>& predicate) {
  std::erase_if(probes_, [&](const auto& entry) {
    const bool is_cancelled = predicate(entry.second);
    if (is_cancelled) {
      runtime_.close(entry.first);
    }
    return is_cancelled;
  });
}

void PathProber::handle_frame(ConnectionId connection_id, const Frame& frame) {
  const Probe probe = probes_.extract(connection_id).mapped();
  runtime_.close(connection_id);
  Bytes body = frame.body;
  const auto hello = consume_record<Hello>(body);
  if (frame.type == FrameType::kHello && hello && hello->sender == probe.node) {
    cancel_probes([&](const Probe& other) { return other.node == probe.node; });
    handle_success_(probe.node, probe.path);
  }
}

void PathProber::handle_close(ConnectionId connection_id, CloseReason /*reason*/) {
  probes_.erase(connection_id);
}

}  // namespace ramvol
