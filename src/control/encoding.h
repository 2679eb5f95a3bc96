// Conversions between the control messages and the types of the rest of the program.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/runtime.h"
#include "control/control.pb.h"
#include "wire/configuration.h"

namespace ramvol {

template <Record T>
std::string encode_record(const T& record) {
  return std::string(to_string_view(get_record_bytes(record)));
}

// Returns a value-initialized record if `bytes` is too short.
template <Record T>
T decode_record(std::string_view bytes) {
  Bytes input = to_bytes(bytes);
  return consume_record<T>(input).value_or(T{});
}

// Leaves out the unused members.
std::string encode_configuration(const Configuration& configuration);

// Returns an empty configuration if `bytes` is malformed.
Configuration decode_configuration(std::string_view bytes);

void send_envelope(Runtime& runtime, ConnectionId connection_id, const control::Envelope& envelope);

void send_node_command(Runtime& runtime, ConnectionId connection_id, control::NodeCommand command);

// Returns nothing unless `frame` is a well-formed kControl frame.
std::optional<control::Envelope> parse_envelope(const Frame& frame);

// Where the response to one request goes.
struct RequestOrigin {
  ConnectionId connection_id{};
  std::uint64_t request_id = 0;
  bool needs_lease = false;     // The root leader answers only while it holds its lease on names.
  std::uint64_t caller_id = 0;  // Not 0: the connection is the session of a gateway.

  auto operator<=>(const RequestOrigin&) const = default;
};

void send_response(Runtime& runtime, const RequestOrigin& origin, control::Response response);

control::Response encode_error(const Error& error);
Error decode_error(const control::ErrorResponse& response);

constexpr std::uint64_t get_epoch_base(std::uint64_t epoch) { return epoch << kRootEpochShift; }

constexpr VolumeId get_root_volume_id(std::uint64_t epoch) {
  return VolumeId{get_epoch_base(epoch)};
}

// Copies into `view` whatever `other` knows better, and returns whether the root group's members
// changed. Ignores a view of another cluster.
bool merge_view(control::ClusterView& view, const control::ClusterView& other);

// Returns a duration from 0 to `limit`.
Duration generate_random_delay(Runtime& runtime, Duration limit);

// In a Refresh: every replica whose status or usage has changed.
inline constexpr VolumeId kEveryVolume{UINT64_MAX};

std::vector<VolumeId> decode_volume_ids(
    const google::protobuf::RepeatedField<std::uint64_t>& values);

}  // namespace ramvol
