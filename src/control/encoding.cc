#include "control/encoding.h"

#include <cstddef>
#include <utility>

#include "wire/frame_type.h"

namespace ramvol {
namespace {

std::size_t get_encoded_size(std::uint64_t member_count) {
  return offsetof(Configuration, members) + member_count * sizeof(Member);
}

auto get_view_order(const control::ClusterView& view) {
  return std::pair(view.epoch(), decode_configuration(view.configuration()).version);
}

}  // namespace

std::string encode_configuration(const Configuration& configuration) {
  const Bytes bytes = get_record_bytes(configuration);
  return std::string(to_string_view(bytes.first(get_encoded_size(configuration.member_count))));
}

Configuration decode_configuration(std::string_view bytes) {
  Configuration configuration;
  bytes.copy(reinterpret_cast<char*>(&configuration), sizeof(configuration));
  const bool is_valid = configuration.member_count <= kMaxMembers &&
                        bytes.size() == get_encoded_size(configuration.member_count);
  return is_valid ? configuration : Configuration{};
}

void send_envelope(Runtime& runtime, ConnectionId connection_id,
                   const control::Envelope& envelope) {
  runtime.send(connection_id, FrameType::kControl, {to_bytes(envelope.SerializeAsString())}, {});
}

void send_node_command(Runtime& runtime, ConnectionId connection_id, control::NodeCommand command) {
  control::Envelope envelope;
  *envelope.mutable_command() = std::move(command);
  send_envelope(runtime, connection_id, envelope);
}

std::optional<control::Envelope> parse_envelope(const Frame& frame) {
  control::Envelope envelope;
  if (frame.type != FrameType::kControl ||
      !envelope.ParseFromArray(frame.body.data(), static_cast<int>(frame.body.size()))) {
    return std::nullopt;
  }
  return envelope;
}

void send_response(Runtime& runtime, const RequestOrigin& origin, control::Response response) {
  control::Envelope envelope;
  envelope.set_request_id(origin.request_id);
  *envelope.mutable_response() = std::move(response);
  send_envelope(runtime, origin.connection_id, envelope);
}

control::Response encode_error(const Error& error) {
  control::Response response;
  response.mutable_error()->set_code(get_value(error.code));
  response.mutable_error()->set_message(error.message);
  return response;
}

Error decode_error(const control::ErrorResponse& response) {
  return {static_cast<ErrorCode>(response.code()), response.message()};
}

bool merge_view(control::ClusterView& view, const control::ClusterView& other) {
  const bool is_foreign = !view.cluster_id().empty() && view.cluster_id() != other.cluster_id();
  if (is_foreign || other.cluster_id().empty() || other.epoch() < view.epoch()) {
    return false;
  }
  if (!other.leader_address().empty() &&
      (other.epoch() > view.epoch() || other.raft_term() >= view.raft_term())) {
    view.set_leader_address(other.leader_address());
    view.set_raft_term(other.raft_term());
  } else if (other.epoch() > view.epoch()) {
    view.clear_leader_address();
    view.clear_raft_term();
  }
  if (view.other_addresses().empty()) {
    *view.mutable_other_addresses() = other.other_addresses();
    view.set_node_count(other.node_count());
  }
  const bool has_higher_level = other.feature_level() > view.feature_level();
  view.set_feature_level(std::max(view.feature_level(), other.feature_level()));
  if (get_view_order(other) <= get_view_order(view)) {
    return has_higher_level;
  }
  view.set_cluster_id(other.cluster_id());
  view.set_cell_size(std::max(view.cell_size(), other.cell_size()));
  if (other.epoch() > view.epoch()) {
    view.set_previous_epoch(other.previous_epoch());
    view.set_restores_keys(other.restores_keys());
  }
  view.set_epoch(other.epoch());
  view.set_configuration(other.configuration());
  return true;
}

Duration generate_random_delay(Runtime& runtime, Duration limit) {
  return Duration(runtime.generate_random() % (static_cast<std::uint64_t>(limit.count()) + 1));
}

std::vector<VolumeId> decode_volume_ids(
    const google::protobuf::RepeatedField<std::uint64_t>& values) {
  std::vector<VolumeId> volume_ids;
  for (const std::uint64_t value : values) {
    volume_ids.push_back(VolumeId{value});
  }
  return volume_ids;
}

}  // namespace ramvol
