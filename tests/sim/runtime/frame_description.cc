#include "sim/runtime/frame_description.h"

#include <array>

#include "control/control.pb.h"
#include "wire/flow_messages.h"

namespace ramvol::sim {
namespace {

constexpr std::array kRaftMessageNames = {"",
                                          "pre_vote",
                                          "pre_vote_response",
                                          "vote",
                                          "vote_response",
                                          "append",
                                          "append_response",
                                          "read_index",
                                          "read_index_response",
                                          "timeout_now",
                                          "",
                                          "",
                                          "relay_request",
                                          "relay_refusal",
                                          "renewal",
                                          "renewal_response",
                                          "start_copy_log",
                                          "start_dormancy",
                                          "end_dormancy",
                                          "node_heartbeat"};

template <Record T>
std::optional<T> parse_record(const Frame& frame, FrameType expected_type) {
  Bytes body = frame.body;
  return frame.type == expected_type ? consume_record<T>(body) : std::nullopt;
}

std::string describe_raft_message(const RaftMessage& message, const Frame& frame) {
  std::string text = fmt::format(
      "{} volume_id={} {}->{} term={} body={} round={:x} "
      "flags={:#x}",
      kRaftMessageNames.at(get_value(message.type)), message.volume_id, message.sender_id,
      message.receiver_id, message.term, fmt::join(message.body, ","), message.read_round,
      message.flags);
  if (const auto entry = parse_entry_header(frame)) {
    text += fmt::format(" entry: kind={} writer_term={} argument={} flags={} payload_bytes={}",
                        entry->kind, entry->writer_term, entry->argument, entry->flags,
                        frame.payload.size());
  }
  return text;
}

// The lite protobuf runtime has no text format, so this prints field numbers.
std::string describe_envelope(const Frame& frame) {
  control::Envelope envelope;
  envelope.ParseFromArray(frame.body.data(), static_cast<int>(frame.body.size()));
  if (envelope.has_report()) {
    return fmt::format("report has_registration={} replica_count={}",
                       envelope.report().has_registration(), envelope.report().replicas_size());
  }
  if (envelope.has_command()) {
    return fmt::format("command field={}", static_cast<int>(envelope.command().body_case()));
  }
  return envelope.has_request() ? fmt::format("root_request field={}",
                                              static_cast<int>(envelope.request().body_case()))
                                : fmt::format("root_response field={}",
                                              static_cast<int>(envelope.response().body_case()));
}

}  // namespace

std::optional<RaftMessage> parse_raft_message(const Frame& frame) {
  return parse_record<RaftMessage>(frame, FrameType::kRaftMessage);
}

std::optional<EntryHeader> parse_entry_header(const Frame& frame) {
  const auto message = parse_raft_message(frame);
  if (!message || !message->has_flag(RaftMessage::kHasEntry)) {
    return std::nullopt;
  }
  Bytes trailer = frame.body.subspan(sizeof(RaftMessage));
  return consume_record<EntryHeader>(trailer);
}

std::optional<ClientRequest> parse_client_request(const Frame& frame) {
  return parse_record<ClientRequest>(frame, FrameType::kClientRequest);
}

std::optional<ClientResponse> parse_client_response(const Frame& frame) {
  return parse_record<ClientResponse>(frame, FrameType::kClientResponse);
}

bool is_raft_message(const Frame& frame, RaftMessageType type) {
  const auto message = parse_raft_message(frame);
  return message && message->type == type;
}

std::string describe_frame(const Frame& frame) {
  if (const auto message = parse_raft_message(frame)) {
    return describe_raft_message(*message, frame);
  }
  if (const auto request = parse_client_request(frame)) {
    return fmt::format(
        "request {}.{}.{} volume_id={} replica_id={} type={} writer_term={} argument={} "
        "payload_bytes={}",
        request->tag.channel_id, request->tag.call_id, request->tag.attempt, request->volume_id,
        request->replica_id, request->type, request->writer_term, request->argument,
        frame.payload.size());
  }
  if (const auto response = parse_client_response(frame)) {
    return fmt::format("response {}.{}.{} replica_id={} verdict={} flags={} term={} log_index={}",
                       response->tag.channel_id, response->tag.call_id, response->tag.attempt,
                       response->replica_id, response->verdict, response->flags,
                       response->raft_term, response->log_index);
  }
  if (const auto request = parse_record<CopyRequest>(frame, FrameType::kCopyRequest)) {
    return fmt::format("copy volume_id={} request_id={:x} base_index={} floor_index={} key={}:{}",
                       request->volume_id, request->request_id, request->base_index,
                       request->floor_index, request->first_key.stream_id,
                       request->first_key.page_number);
  }
  if (const auto response = parse_record<CopyResponse>(frame, FrameType::kCopyResponse)) {
    return fmt::format("copy_response volume_id={} request_id={:x} page_count={} is_refused={}",
                       response->volume_id, response->request_id, response->page_count,
                       response->is_refused);
  }
  if (const auto status = parse_record<FlowStatus>(frame, FrameType::kFlowStatus)) {
    return fmt::format(
        "status sent_bytes={} received_bytes={} credit_limit={} backlog_class={} flags={}",
        status->sent_bytes, status->received_bytes, status->credit_limit,
        get_value(status->backlog_class), status->flags);
  }
  if (frame.type == FrameType::kControl) {
    return describe_envelope(frame);
  }
  return fmt::format("frame_type={} body_bytes={} payload_bytes={}", frame.type, frame.body.size(),
                     frame.payload.size());
}

}  // namespace ramvol::sim
