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

// In running time.
struct CallTime {
  Duration start_time{};
  Duration queue_time{};           // A reading of the total in CallClock.
  std::uint64_t target_count = 0;  // A reading of the total in CallClock.
  bool is_deferred = false;        // The call has passed the failover bound in a queue.
};

struct Call {
  ClientRequest request;  // The channel sets the tag and the routing fields.
  BodyBuffer trailer;
  WriteBatch batch;  // Holds the payload.

  // Gets the call back, with a verdict that is not a request to retry or with an error that says
  // why none came. A call that fails with first_send_time unset was never sent.
  std::function<void(Call& call, const Result<Reply>& reply)> callback;

  std::optional<LogIndex> min_log_index;  // Of a read that needs no confirmation.
  Time submit_time{};                     // For the callback's own use.
  std::optional<Time> first_send_time;
  bool is_bulk = false;      // Of a read.
  Duration spent_time{};     // The part of its timeout that has passed before its submission.
  Duration wait_duration{};  // For how long the leader may keep it, without that being a stall.
  // If its reply is late, it is repeated on the control connection, because the data connection
  // can stall for longer than a reader's lease.
  bool is_duplicated = false;

  // The rest is set by the channel.
  CallTime time;
  std::uint64_t attempt = 0;     // Of the latest copy that was sent to the target.
  bool has_waited = false;       // A read that was submitted while the window of reads was full.
  std::uint64_t batch_id = 0;    // Of the ReadBatch that a read is in, or 0.
  int unanswered_count = 0;      // Of the copies sent to targets. Each may still be applied.
  Time duplicate_time = kNever;  // When to send it on the control connection too.
};

// Returns the bytes that a write sends, or a read asks for.
inline std::size_t get_transfer_bytes(const Call& call) {
  std::size_t total_bytes = call.batch.get_payload_bytes();
  if (call.request.type == RequestType::kRead) {
    for (std::size_t index = 0; index < call.request.extent_count; ++index) {
      total_bytes += load_record<Extent>(call.trailer, index).length;
    }
  }
  return total_bytes;
}

// Only the calls of one lane are sent in order, so writes that wait for credit delay nothing else.
enum class Lane : std::uint8_t { kControl, kWrite, kRead };

inline Lane get_lane(const Call& call) {
  const RequestType type = call.request.type;
  return type == RequestType::kWrite  ? Lane::kWrite
         : type == RequestType::kRead ? Lane::kRead
                                      : Lane::kControl;
}

// What a probe tells the leader about the oldest call, if that is a read or a write.
struct CallWait {
  Duration duration{};
  bool is_read = false;
};

// Returns whether the call is still sent once its attachment has ended. Only the group knows the
// outcome of a write that was sent, and a release lets a successor attach sooner.
inline bool outlives_attachment(const Call& call) {
  return call.request.type == RequestType::kRelease ||
         call.request.type == RequestType::kSealByHolder ||
         call.request.type == RequestType::kRetireByHolder ||
         (call.request.type == RequestType::kWrite && call.first_send_time);
}

// Returns whether the response comes from a replica that does not lead, or from a node without one.
bool is_misdirected(const ClientResponse& response);

// Returns whether `reply` asks for a retry, or has data that fails its checksums.
bool needs_retry(const Call& call, const Reply& reply);

}  // namespace ramvol
