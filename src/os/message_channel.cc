#include "os/message_channel.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <sys/socket.h>

#include <array>
#include <cstring>

#include "base/bytes.h"
#include "base/check.h"
#include "base/error.h"

namespace ramvol {
namespace {

constexpr std::size_t kMaxMessageBytes = 32 * kKiB;

struct alignas(cmsghdr) ControlBuffer {
  std::array<char, CMSG_SPACE(kMaxMessageDescriptorCount * sizeof(int))> bytes{};
};

// The type and then each "name=value", separated by zero bytes.
std::string serialize_message(const ChannelMessage& message) {
  std::string text = message.type;
  for (const auto& [name, value] : message.fields) {
    text += fmt::format("{}{}={}", '\0', name, value.substr(0, value.find('\0')));
  }
  return text;
}

ChannelMessage parse_message(const std::string& text) {
  const std::vector<std::string> parts = absl::StrSplit(text, '\0');
  ChannelMessage message{.type = parts.front()};
  for (const std::string& part : std::span(parts).subspan(1)) {
    message.fields.insert(absl::StrSplit(part, absl::MaxSplits('=', 1)));
  }
  return message;
}

}  // namespace

std::string ChannelMessage::get_text(const std::string& name) const {
  const auto field = fields.find(name);
  return field == fields.end() ? "" : field->second;
}

std::uint64_t ChannelMessage::get_number(const std::string& name) const {
  std::uint64_t number = 0;
  return absl::SimpleAtoi(get_text(name), &number) ? number : 0;
}

Result<void> send_message(int channel, const ChannelMessage& message,
                          std::span<const int> descriptors) {
  RAMVOL_CHECK(descriptors.size() <= kMaxMessageDescriptorCount);
  std::string text = serialize_message(message);
  if (text.size() > kMaxMessageBytes) {
    return make_error(ErrorCode::kInvalidArgument, "message={} has {} bytes; max_message_bytes={}",
                      message.type, text.size(), kMaxMessageBytes);
  }
  iovec data{text.data(), text.size()};
  msghdr header{.msg_iov = &data, .msg_iovlen = 1};
  ControlBuffer control;
  if (!descriptors.empty()) {
    header.msg_control = control.bytes.data();
    header.msg_controllen = CMSG_SPACE(descriptors.size_bytes());
    cmsghdr* rights = CMSG_FIRSTHDR(&header);
    rights->cmsg_len = CMSG_LEN(descriptors.size_bytes());
    rights->cmsg_level = SOL_SOCKET;
    rights->cmsg_type = SCM_RIGHTS;
    std::memcpy(CMSG_DATA(rights), descriptors.data(), descriptors.size_bytes());
  }
  if (sendmsg(channel, &header, MSG_DONTWAIT | MSG_NOSIGNAL) < 0) {
    return make_system_error(fmt::format("cannot send message={}", message.type));
  }
  return {};
}

std::optional<ReceivedMessage> receive_message(int channel, int flags) {
  std::array<char, kMaxMessageBytes> buffer;
  iovec data{buffer.data(), buffer.size()};
  ControlBuffer control;
  msghdr header{.msg_iov = &data,
                .msg_iovlen = 1,
                .msg_control = control.bytes.data(),
                .msg_controllen = control.bytes.size()};
  const ssize_t length = TEMP_FAILURE_RETRY(recvmsg(channel, &header, flags | MSG_CMSG_CLOEXEC));
  if (length <= 0) {
    return std::nullopt;
  }
  ReceivedMessage message{parse_message({buffer.data(), static_cast<std::size_t>(length)})};
  if (cmsghdr* rights = CMSG_FIRSTHDR(&header); rights && rights->cmsg_type == SCM_RIGHTS) {
    Bytes input(reinterpret_cast<std::byte*>(CMSG_DATA(rights)), rights->cmsg_len - CMSG_LEN(0));
    while (const std::optional<int> descriptor = consume_record<int>(input)) {
      message.descriptors.emplace_back(*descriptor);
    }
  }
  return message;
}

}  // namespace ramvol
