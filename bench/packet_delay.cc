// Forwards IPv4 packets between TUN devices after a fixed delay, like netem, which not every kernel
// has. It polls, because a timer is late by a large part of a short delay.
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <array>
#include <chrono>
#include <deque>
#include <tuple>
#include <vector>

namespace {

using Clock = std::chrono::steady_clock;

constexpr ssize_t kHeaderBytes = 20;
constexpr std::size_t kHostByteIndex = 19;  // The last byte of the destination address.

struct Packet {
  Clock::time_point due_time;
  int descriptor;
  std::vector<unsigned char> data;
};

[[noreturn]] void forward_packets(const std::vector<int>& descriptors, Clock::duration delay) {
  std::deque<Packet> packets;
  std::array<unsigned char, 65536> buffer{};
  while (true) {
    for (const int descriptor : descriptors) {
      const ssize_t length = read(descriptor, buffer.data(), buffer.size());
      const std::size_t index = buffer[kHostByteIndex] - 1;
      if (length >= kHeaderBytes && buffer[0] >> 4 == 4 && index < descriptors.size()) {
        packets.push_back(
            {Clock::now() + delay, descriptors[index], {buffer.data(), buffer.data() + length}});
      }
    }
    for (; !packets.empty() && packets.front().due_time <= Clock::now(); packets.pop_front()) {
      const Packet& packet = packets.front();
      std::ignore = write(packet.descriptor, packet.data.data(), packet.data.size());
    }
  }
}

}  // namespace

int main(int argc, char** argv) {
  CLI::App app("Forwards IPv4 packets between TUN devices after a delay.");
  int round_trip_us = 0;
  std::vector<int> descriptors;
  app.add_option("--round-trip-us", round_trip_us, "Twice the delay of a packet")->required();
  app.add_option("descriptors", descriptors, "Non-blocking, for the hosts x.x.x.1, x.x.x.2, ...")
      ->required();
  CLI11_PARSE(app, argc, argv);
  forward_packets(descriptors, Clock::duration(std::chrono::microseconds(round_trip_us)) / 2);
}
