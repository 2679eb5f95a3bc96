// Turns the calls of one channel into frames.
#pragma once

#include "client/call.h"
#include "client/dispatcher.h"

namespace ramvol {

inline constexpr std::uint64_t kProbeCallId = 0;

class RequestSender {
 public:
  RequestSender(Dispatcher& dispatcher, std::uint64_t channel_id, const VolumeRoute& route)
      : dispatcher_(dispatcher), channel_id_(channel_id), route_(route) {}

  // Returns false if the call must wait for credit. Ask again in the next poll.
  [[nodiscard]] bool acquire_turn(ConnectionId connection_id, const Call& call);

  // Both do nothing with kNoConnection. The response echoes `call_id` and `attempt`.
  void send_call(ConnectionId connection_id, const Member& member, std::uint64_t call_id,
                 std::uint64_t attempt, const Call& call, std::uint8_t flags = 0) const;
  void send_probe(ConnectionId connection_id, const Member& member, std::uint64_t attempt,
                  CallWait wait = {}) const;

  // Returns whether payloads wait on the link to any member, and are moving.
  [[nodiscard]] bool is_queue_moving(Duration max_age = Duration::max()) const;

  // Schedules Channel::send_calls().
  void request_send() const { dispatcher_.activate_channel(channel_id_); }
  // Returns whether LinkTable::is_receiving_large_frame() holds for any member.
  [[nodiscard]] bool is_receiving_large_frame() const;

 private:
  Dispatcher& dispatcher_;
  std::uint64_t channel_id_;
  const VolumeRoute& route_;
  Flow flow_;
};

}  // namespace ramvol
