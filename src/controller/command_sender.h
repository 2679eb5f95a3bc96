// Sends the leader's commands on the nodes' sessions, in call order, once the changes before them
// have committed. A deferred command waits for the session's next message, so that it costs no
// packet and no wake-up of its own. The answers to heartbeats bound that wait. Not thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>
#include <vector>

#include "controller/session_streams.h"
#include "controller/state/record_store.h"

namespace ramvol {

class CommandSender {
 public:
  CommandSender(SessionStreams& streams, RecordStore& store) : streams_(streams), store_(store) {}

  void send_command(ConnectionId session_id, control::NodeCommand command) {
    // The commit takes so long that the message would have left the CPU's cache.
    control::Envelope envelope;
    *envelope.mutable_command() = std::move(command);
    store_.run_after_commit([this, session_id, is_deferred = envelope.command().is_deferred(),
                             bytes = envelope.SerializeAsString()]() mutable {
      if (is_deferred) {
        deferred_commands_[session_id].push_back(std::move(bytes));
      } else {
        send_deferred_commands(session_id);
        streams_.send_encoded_envelope(session_id, std::move(bytes));
      }
    });
  }

  // Call it before any other message on the session.
  void send_deferred_commands(ConnectionId session_id) {
    if (const auto entry = deferred_commands_.extract(session_id)) {
      for (std::string& bytes : entry.mapped()) {
        streams_.send_encoded_envelope(session_id, std::move(bytes));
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
  absl::flat_hash_map<ConnectionId, std::vector<std::string>> deferred_commands_;  // Envelopes.
};

}  // namespace ramvol
