// Tells the handovers of a leadership from the elections that follow a timeout.
#pragma once

#include <cstring>
#include <map>
#include <string>

#include "sim/runtime/log_listener.h"
#include "sim/runtime/network.h"
#include "wire/frame_type.h"
#include "wire/peer_messages.h"

namespace ramvol::sim {

// Counts the terms that start at a leader's request while it exists. Create it after the Scheduler.
class HandoverCounter {
 public:
  [[nodiscard]] std::uint64_t get_count(VolumeId volume_id) const {
    return counts_.contains(volume_id) ? counts_.at(volume_id) : 0;
  }

 private:
  void handle_line(std::string_view line) {
    if (line.find("campaigns by transfer") != std::string_view::npos) {
      ++counts_[VolumeId{std::stoull(std::string(line.substr(line.find('=') + 1)))}];
    }
  }

  std::map<VolumeId, std::uint64_t> counts_;
  LogListener listener_{std::bind_front(&HandoverCounter::handle_line, this)};
};

// Makes every follower report a high NodeDelay, so that a slow leader finds no successor.
inline void report_followers_as_slow(Network& network) {
  network.set_packet_editor([](const Host&, const Host&, Packet& packet) {
    if (packet.frame_type != FrameType::kRaftMessage) {
      return;
    }
    auto message = load_record<RaftMessage>(packet.get_frame().body);
    if (message.type == RaftMessageType::kAppendResponse) {
      auto body = message.get_body<AppendMatch>();
      body.node_delay = 1h;
      message.set_body(body);
      std::memcpy(packet.content.data(), &message, sizeof(message));
    }
  });
}

}  // namespace ramvol::sim
