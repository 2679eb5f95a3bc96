// Turns the calls of one channel into frames, within the windows of the nodes that get them.
#pragma once

#include "client/call.h"
#include "client/dispatcher.h"

namespace ramvol {

inline constexpr std::uint64_t kProbeCallId = 0;
// After this long without an answer, renewals and probes also use the priority links.
inline constexpr Duration kPriorityDelay = 1500ms;

// It must outlive the calls that it has admitted.
class RequestSender {
 public:
  RequestSender(Dispatcher& dispatcher, std::uint64_t channel_id, const VolumeRoute& route)
      : dispatcher_(dispatcher), channel_id_(channel_id), route_(route) {}

  // Returns false if the call must wait for the window of `member`. Ask again in the next poll.
  [[nodiscard]] bool admit_call(const Member& member, Call& call);

  // Both do nothing with kNoConnection. The response echoes `call_id` and `attempt`.
  void send_call(ConnectionId connection_id, const Member& member, std::uint64_t call_id,
                 std::uint64_t attempt, const Call& call, std::uint8_t flags = 0) const;
  void send_probe(ConnectionId connection_id, const Member& member, std::uint64_t attempt) const;

  // Returns whether calls wait behind payloads that are moving to or from a member.
  [[nodiscard]] bool is_path_congested() const;

  // Schedules Channel::send_calls().
  void request_send() const { dispatcher_.activate_channel(channel_id_); }

 private:
  Dispatcher& dispatcher_;
  std::uint64_t channel_id_;
  const VolumeRoute& route_;
  TransferWindow::Sender window_sender_;
};

}  // namespace ramvol
