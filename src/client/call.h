// One request to a volume's group, and its reply.
#pragma once

#include <functional>
#include <optional>

#include "wire/batch.h"
#include "wire/client_messages.h"

namespace ramvol {

// The spans are valid only during the callback.
struct Reply {
  ClientResponse response;
  Bytes trailer;
  Bytes payload;
};

struct Call {
  ClientRequest request;  // The channel sets the tag and the routing fields.
  BodyBuffer trailer;
  WriteBatch batch;  // Holds the payload.

  // Gets the call back, with a verdict that is not a request to retry or with an error that says
  // why none came. A call that fails with first_send_time unset was never sent.
  std::function<void(Call& call, const Result<Reply>& reply)> callback;

  Time submit_time{};  // For the callback's own use.
  std::optional<Time> first_send_time;
  Duration deadline{};         // In running time. Set by the channel.
  std::uint64_t batch_id = 0;  // Of the ReadBatch that a read is in, or 0.
};

}  // namespace ramvol
