// Uses both sides of shared rings while the input overwrites their control words, as a local client
// can. Neither side may leave its memory or its caller's buffer. Until the first overwrite, the
// reader gets exactly the bytes that were written.
#include <unistd.h>

#include <vector>

#include "base/byte_queue.h"
#include "base/check.h"
#include "fuzz/fuzz_input.h"
#include "net/shared_rings.h"

namespace ramvol::net {
namespace {

constexpr std::size_t kRingBytes = SharedRings::kRingBytes;
constexpr std::size_t kMaxTransferBytes = kRingBytes + 64;
constexpr std::size_t kPatternPeriod = 251;
constexpr int kMaxStepCount = 32;

// Returns the bytes of the stream from `position` on.
Bytes get_stream_bytes(std::uint64_t position, std::size_t size) {
  static const std::vector<std::byte> kPattern = [] {
    std::vector<std::byte> pattern(kMaxTransferBytes + kPatternPeriod);
    for (std::size_t index = 0; index < pattern.size(); ++index) {
      pattern[index] = static_cast<std::byte>(index % kPatternPeriod);
    }
    return pattern;
  }();
  return Bytes(kPattern).subspan(position % kPatternPeriod, size);
}

class RingPair {
 public:
  void write_bytes(std::size_t size) {
    const iovec part = to_iovec(get_stream_bytes(write_position_, size));
    const Result<std::size_t> byte_count = writer_->write_parts({&part, 1});
    RAMVOL_CHECK(is_corrupt_ ? byte_count.value_or(0) <= size
                             : byte_count ==
                                   std::min(size, kRingBytes - (write_position_ - read_position_)));
    write_position_ += byte_count.value_or(0);
  }

  void read_bytes(std::size_t size) {
    const auto buffer = std::make_unique_for_overwrite<std::byte[]>(size);
    const Result<std::size_t> byte_count = reader_->read_bytes({buffer.get(), size});
    RAMVOL_CHECK(byte_count.value_or(0) <= size);
    if (!is_corrupt_) {
      RAMVOL_CHECK(byte_count == std::min(size, write_position_ - read_position_) &&
                   to_string_view({buffer.get(), *byte_count}) ==
                       to_string_view(get_stream_bytes(read_position_, *byte_count)));
    }
    read_position_ += byte_count.value_or(0);
  }

  // The control words of the acceptor's input are the first 256 bytes of the memory.
  void overwrite_control_word(FuzzReader& input) {
    const off_t offset = off_t{input.read_byte()} / 8 * 8;
    const std::uint64_t value =
        input.read_number({0, read_position_, write_position_, read_position_ + kRingBytes,
                           write_position_ - kRingBytes});
    RAMVOL_CHECK(pwrite(memory_.get(), &value, sizeof(value), offset) == sizeof(value));
    is_corrupt_ = true;
  }

 private:
  FileDescriptor memory_ = SharedRings::create_memory().value();
  std::shared_ptr<SharedRings> reader_ =
      SharedRings::map_memory(memory_, SharedRings::Side::kAcceptor, /*socket=*/-1).value();
  std::shared_ptr<SharedRings> writer_ =
      SharedRings::map_memory(memory_, SharedRings::Side::kInitiator, /*socket=*/-1).value();
  std::uint64_t write_position_ = 0;
  std::uint64_t read_position_ = 0;
  bool is_corrupt_ = false;
};

}  // namespace
}  // namespace ramvol::net

void ramvol::fuzz_input(Bytes input) {
  FuzzReader reader(input);
  net::RingPair rings;
  for (int step = 0; step < net::kMaxStepCount && !reader.is_empty(); ++step) {
    const std::uint8_t selector = reader.read_byte();
    const std::size_t size =
        reader.read_number({4, 64 * kKiB, net::kRingBytes / 2, net::kRingBytes}) %
        net::kMaxTransferBytes;
    if (selector % 8 == 0) {
      rings.overwrite_control_word(reader);
    } else if (selector % 2 == 0) {
      rings.read_bytes(size);
    } else {
      rings.write_bytes(size);
    }
  }
}
