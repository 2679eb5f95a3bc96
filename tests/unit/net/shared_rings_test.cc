#include "net/shared_rings.h"

#include <gtest/gtest.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <random>
#include <thread>
#include <vector>

#include "base/byte_queue.h"

namespace ramvol::net {
namespace {

class SharedRingsTest : public testing::Test {
 protected:
  void SetUp() override {
    std::array<int, 2> sockets{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()), 0);
    acceptor_socket_ = FileDescriptor(sockets[0]);
    initiator_socket_ = FileDescriptor(sockets[1]);
    acceptor_ = SharedRings::map_memory(memory_, SharedRings::Side::kAcceptor, sockets[0]).value();
    initiator_ =
        SharedRings::map_memory(memory_, SharedRings::Side::kInitiator, sockets[1]).value();
  }

  static bool wait_for_signal(const FileDescriptor& socket) {
    pollfd descriptor{.fd = socket.get(), .events = POLLIN};
    std::array<char, 64> signals{};
    return poll(&descriptor, 1, 20000) == 1 &&
           read(socket.get(), signals.data(), signals.size()) > 0;
  }

  FileDescriptor memory_ = SharedRings::create_memory().value();
  FileDescriptor acceptor_socket_;
  FileDescriptor initiator_socket_;
  std::shared_ptr<SharedRings> acceptor_;
  std::shared_ptr<SharedRings> initiator_;
};

// Each side sleeps whenever it cannot go on, so one lost signal fails the test.
TEST_F(SharedRingsTest, CarriesAStreamAndLosesNoSignal) {
  std::vector<std::byte> sent(64 * kMiB);
  std::mt19937 random(1);
  std::ranges::generate(sent, [&] { return static_cast<std::byte>(random()); });
  const std::jthread writer([&] {
    for (Bytes rest = sent; !rest.empty();) {
      const std::size_t size = 1 + random() % (random() % 500 == 0 ? 3 * kMiB : 300);
      const iovec part = to_iovec(rest.first(std::min(size, rest.size())));
      const std::size_t byte_count = initiator_->write_parts({&part, 1}).value();
      rest = rest.subspan(byte_count);
      ASSERT_TRUE(byte_count == part.iov_len || wait_for_signal(initiator_socket_));
    }
  });

  std::vector<std::byte> received(sent.size());
  for (MutableBytes rest = received; !rest.empty();) {
    acceptor_->set_input_signal(true);
    ASSERT_TRUE(acceptor_->has_input() || wait_for_signal(acceptor_socket_));
    rest = rest.subspan(acceptor_->read_bytes(rest.first(std::min(rest.size(), 9999UL))).value());
  }
  EXPECT_TRUE(received == sent);
}

TEST_F(SharedRingsTest, RefusesPositionsThatTheOtherSideHasCorrupted) {
  const std::vector<char> garbage(2 * SharedRings::kRingBytes, 0x5a);
  ASSERT_GT(pwrite(memory_.get(), garbage.data(), garbage.size(), 0), 0);
  std::array<std::byte, 100> bytes{};
  const iovec part = to_iovec(bytes);

  EXPECT_FALSE(acceptor_->read_bytes(bytes));
  EXPECT_FALSE(acceptor_->write_parts({&part, 1}));
}

TEST_F(SharedRingsTest, CannotBeShrunk) { EXPECT_NE(ftruncate(memory_.get(), 0), 0); }

TEST_F(SharedRingsTest, RefusesMemoryThatIsNotSealed) {
  const FileDescriptor memory(memfd_create("unsealed", MFD_CLOEXEC));
  ASSERT_EQ(ftruncate(memory.get(), lseek(memory_.get(), 0, SEEK_END)), 0);
  EXPECT_FALSE(SharedRings::map_memory(memory, SharedRings::Side::kInitiator, -1));
}

}  // namespace
}  // namespace ramvol::net
