// Sends the leader's commands on the nodes' sessions, in call order, once the changes before them
// have committed. A deferred command waits for the session's next message, so that it costs no
// packet and no wake-up of its own. The answers to heartbeats bound that wait. Not thread-safe.
#pragma once

#include <map>
#include <vector>

#include "controller/session_streams.h"
#include "controller/state/record_store.h"

namespace ramvol {

class CommandSender {
 public:
  CommandSender(SessionStreams& streams, RecordStore& store) : streams_(streams), store_(store) {}

  void send_command(ConnectionId session_id, control::NodeCommand command) {
    store_.run_after_commit([this, session_id, command = std::move(command)]() mutable {
      if (command.is_deferred()) {
        deferred_commands_[session_id].push_back(std::move(command));
      } else {
        send_deferred_commands(session_id);
        streams_.send_command(session_id, std::move(command));
      }
    });
  }

  // Call it before any other message on the session.
  void send_deferred_commands(ConnectionId session_id) {
    if (const auto entry = deferred_commands_.extract(session_id)) {
      for (control::NodeCommand& command : entry.mapped()) {
        streams_.send_command(session_id, std::move(command));
      }
    }
  }

  // The node's next session gets its commands again.
  void drop_session(ConnectionId session_id) {
    store_.run_after_commit([this, session_id] { deferred_commands_.erase(session_id); });
  }

 private:
  SessionStreams& streams_;
  RecordStore& store_;
  std::map<ConnectionId, std::vector<control::NodeCommand>> deferred_commands_;
};

}  // namespace ramvol
