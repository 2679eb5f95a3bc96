#include "anchor/channel.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <array>

namespace ramvol {
namespace {

class ChannelTest : public testing::Test {
 protected:
  void SetUp() override {
    std::array<int, 2> sockets{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_SEQPACKET, 0, sockets.data()), 0);
    sender_.reset(sockets[0]);
    receiver_.reset(sockets[1]);
  }

  FileDescriptor sender_;
  FileDescriptor receiver_;
};

TEST_F(ChannelTest, CarriesTheStartParametersAndIgnoresUnknownFields) {
  const StartParameters parameters{
      .node = {.name = "a",
               .failure_domain = "rack",
               .address = resolve_address("127.0.0.1:1").value(),
               .seed_addresses = {resolve_address("[::1]:2").value(), Address{.port = 3}},
               .incarnation = {UINT64_MAX, 4},
               .anchor_pid = 5,
               .generation = 6,
               .daemon_pid = 7,
               .daemon_path = "/a=b,c\n",
               .last_upgrade = {8, "key=value"}},
      .secret = generate_key(),
      .tls_policy = "never",
      .allows_threads = true};
  ChannelMessage message = encode_start_message(parameters);
  message.fields["added_later"] = "1";
  ASSERT_TRUE(send_message(sender_.get(), message, std::array{sender_.get(), sender_.get()}));

  const ReceivedMessage received = receive_message(receiver_.get(), MSG_DONTWAIT).value();
  EXPECT_EQ(received.type, kStartMessage);
  EXPECT_EQ(received.descriptors.size(), 2);
  EXPECT_EQ(encode_start_message(decode_start_message(received).value()).fields,
            encode_start_message(parameters).fields);
}

TEST_F(ChannelTest, AValueCannotAddAField) {
  using namespace std::string_literals;
  ASSERT_TRUE(send_message(sender_.get(), {kUpgradeMessage, {{"path", "/a\0upgrade_id=9"s}}}));
  const ReceivedMessage received = receive_message(receiver_.get(), MSG_DONTWAIT).value();
  EXPECT_EQ(received.get_text("path"), "/a");
  EXPECT_EQ(received.get_number("upgrade_id"), 0);
}

TEST_F(ChannelTest, SendFailsInsteadOfBlockingOnAStoppedReceiver) {
  int sent_count = 0;
  while (send_message(sender_.get(), {kProgressMessage})) {
    ++sent_count;
  }
  EXPECT_GT(sent_count, 0);
}

}  // namespace
}  // namespace ramvol
