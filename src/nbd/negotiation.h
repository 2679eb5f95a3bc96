// The start of an NBD connection, up to its first request. Performs no I/O.
#pragma once

#include "nbd/protocol.h"
#include "ramvol/error.h"

namespace ramvol::nbd {

class Negotiation {
 public:
  enum class State : std::uint8_t { kClientFlags, kOptions, kComplete, kAborted };

  // Appends the greeting, and later every reply, to `output`.
  Negotiation(ExportInfo info, std::vector<std::byte>& output);

  [[nodiscard]] State get_state() const { return state_; }

  // Returns the size of the message that `input` starts with, or that of its header if it is too
  // short to tell. After an error the connection must be closed.
  [[nodiscard]] Result<std::size_t> get_message_bytes(Bytes input) const;

  // `message` has the size that get_message_bytes() returned for it.
  Result<void> handle_message(Bytes message);

 private:
  Result<void> handle_option(std::uint32_t option, Bytes data);
  void handle_info_option(std::uint32_t option, Bytes data);
  [[nodiscard]] Result<void> check_export_name(Bytes export_name) const;
  void append_export_info();
  void append_reply_header(std::uint32_t option, std::uint32_t type, std::uint32_t length = 0);

  ExportInfo info_;
  std::vector<std::byte>& output_;
  State state_ = State::kClientFlags;
  bool omits_padding_ = false;
};

}  // namespace ramvol::nbd
