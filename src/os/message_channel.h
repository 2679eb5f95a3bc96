// Messages of named fields and descriptors, over a SOCK_SEQPACKET socket.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "ramvol/error.h"

namespace ramvol {

inline constexpr std::size_t kMaxMessageDescriptorCount = 3;

struct ChannelMessage {
  std::string type;
  std::map<std::string, std::string> fields;  // A value ends at its first zero byte.

  // Return an empty string and 0 for a field that is absent or malformed.
  [[nodiscard]] std::string get_text(const std::string& name) const;
  [[nodiscard]] std::uint64_t get_number(const std::string& name) const;
};

// Never blocks. Fails if the socket is full or closed.
Result<void> send_message(int channel, const ChannelMessage& message,
                          std::span<const int> descriptors = {});

struct ReceivedMessage : ChannelMessage {
  std::vector<FileDescriptor> descriptors;
};

// `flags` are those of recvmsg(). Returns nothing if no message is queued, or at end of stream.
std::optional<ReceivedMessage> receive_message(int channel, int flags);

}  // namespace ramvol
