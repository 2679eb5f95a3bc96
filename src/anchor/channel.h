// The protocol between an anchor and one of its daemons, over a SOCK_SEQPACKET socket pair.
//
//   daemon: loaded    The binary runs. It has no access to the segment yet.
//   anchor: start     The parameters, with the segment and the listeners. Sent only while no other
//                     process has the segment.
//   daemon: ready     The segment is recovered. Or `failed`, with a reason, and the daemon exits.
//   daemon: progress  Every kProgressInterval, from the event loop.
//   daemon: upgrade   Asks for another binary.
//
// An anchor outlives many daemon versions. So a message is a set of named fields, the receiver
// ignores unknown types and fields, and no name or meaning here may change.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/node_info.h"
#include "base/secret_file.h"
#include "base/time.h"
#include "os/message_channel.h"

namespace ramvol {

// The environment variable that holds the daemon's descriptor of the channel.
inline constexpr const char* kChannelVariable = "RAMVOL_ANCHOR_CHANNEL";
inline constexpr Duration kProgressInterval = 1s;
inline constexpr std::size_t kMaxFailureLength = 1000;  // Of a text from a daemon.

inline constexpr const char* kLoadedMessage = "loaded";
inline constexpr const char* kStartMessage = "start";
inline constexpr const char* kReadyMessage = "ready";
inline constexpr const char* kFailedMessage = "failed";
inline constexpr const char* kProgressMessage = "progress";
inline constexpr const char* kUpgradeMessage = "upgrade";

// The descriptors of a start message, in this order. An exiting process releases its lowest
// descriptor last. So when a node dies, its peers see the sockets close before the kernel spends
// seconds on freeing the segment.
enum StartDescriptor : std::uint8_t {
  kSegment,
  kTcpListener,
  kUnixListener,
  kStartDescriptorCount
};
static_assert(kStartDescriptorCount <= kMaxMessageDescriptorCount);

struct StartParameters {
  NodeInfo node;
  Key secret{};
  std::string tls_policy;
  std::optional<std::uint64_t> node_cache_bytes;  // Empty: the daemon's default.
  // Anchors of 0.3.0 and 0.4.0 omit it. They can abort when a second thread of their daemon exits.
  bool allows_threads = false;
};

ChannelMessage encode_start_message(const StartParameters& parameters);
Result<StartParameters> decode_start_message(const ChannelMessage& message);

}  // namespace ramvol
