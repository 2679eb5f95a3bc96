// Decoding of frames, for traces and for the frame filters of scenario tests.
#pragma once

#include <optional>
#include <string>

#include "base/runtime.h"
#include "wire/client_messages.h"
#include "wire/entry.h"
#include "wire/peer_messages.h"

namespace ramvol::sim {

// Each returns nothing if `frame` is something else.
std::optional<RaftMessage> parse_raft_message(const Frame& frame);
std::optional<EntryHeader> parse_entry_header(const Frame& frame);
std::optional<ClientRequest> parse_client_request(const Frame& frame);
std::optional<ClientResponse> parse_client_response(const Frame& frame);

bool is_raft_message(const Frame& frame, RaftMessageType type);

// Returns one line of text.
std::string describe_frame(const Frame& frame);

}  // namespace ramvol::sim
