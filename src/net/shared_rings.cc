#include "net/shared_rings.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "base/byte_queue.h"
#include "base/error.h"

namespace ramvol::net {

// Positions count bytes and never decrease. Position p is at (p - origin) % kRingBytes. The writer
// moves the origin only while the ring is empty, so it is stable for every unread byte.
//
// A request for a signal is a store followed by a load of the other side's position, and a position
// is a store followed by a load of the request. Sequential consistency makes one side see the
// other.
struct SharedRings::Ring {
  alignas(64) std::atomic<std::uint64_t> write_position;
  std::atomic<std::uint64_t> origin;
  alignas(64) std::atomic<std::uint64_t> read_position;
  alignas(64) std::atomic<std::uint32_t> is_input_signal_cancelled;  // So that zero requests one.
  alignas(64) std::atomic<std::uint32_t> is_space_signal_cancelled;
  alignas(64) std::array<std::byte, kRingBytes> bytes;
};

namespace {

constexpr std::size_t kMemoryBytes = 2 * (SharedRings::kRingBytes + 4 * kKiB);
constexpr int kSeals = F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL;
// A long write is published in slices, so that the reader copies out while the writer copies in.
constexpr std::size_t kSliceBytes = 64 * kKiB;

tl::unexpected<Error> make_position_error(std::uint64_t read_position,
                                          std::uint64_t write_position) {
  return make_error(ErrorCode::kInvalidArgument,
                    "shared ring has read_position={} and write_position={}", read_position,
                    write_position);
}

}  // namespace

Result<FileDescriptor> SharedRings::create_memory() {
  FileDescriptor memory(memfd_create("ramvol-rings", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!memory.is_valid() || ftruncate(memory.get(), kMemoryBytes) != 0 ||
      fcntl(memory.get(), F_ADD_SEALS, kSeals) != 0) {
    return make_system_error("cannot create shared rings");
  }
  return memory;
}

Result<std::shared_ptr<SharedRings>> SharedRings::map_memory(const FileDescriptor& memory,
                                                             Side side, int socket,
                                                             RingReclaimer* reclaimer) {
  static_assert(2 * sizeof(Ring) <= kMemoryBytes);
  struct stat status{};
  const int seals = fcntl(memory.get(), F_GET_SEALS);
  if (seals < 0 || (seals & kSeals) != kSeals || fstat(memory.get(), &status) != 0 ||
      status.st_size != kMemoryBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "shared rings with seals={} and size={} are not a sealed memfd of {} bytes",
                      seals, status.st_size, kMemoryBytes);
  }
  void* address = mmap(nullptr, kMemoryBytes, PROT_READ | PROT_WRITE, MAP_SHARED, memory.get(), 0);
  if (address == MAP_FAILED) {
    return make_system_error("cannot map shared rings");
  }
  const MutableBytes mapping(static_cast<std::byte*>(address), kMemoryBytes);
  if (reclaimer != nullptr && !reclaimer->add_mapping(mapping)) {
    munmap(address, kMemoryBytes);
    return make_error(ErrorCode::kBusy, "no further shared rings can be reclaimed");
  }
  return std::shared_ptr<SharedRings>(new SharedRings(mapping.data(), side, socket, reclaimer));
}

SharedRings::SharedRings(std::byte* memory, Side side, int socket, RingReclaimer* reclaimer)
    : memory_(memory),
      input_(reinterpret_cast<Ring*>(memory)[static_cast<int>(side)]),
      output_(reinterpret_cast<Ring*>(memory)[1 - static_cast<int>(side)]),
      socket_(socket),
      reclaimer_(reclaimer) {
  output_.is_space_signal_cancelled.store(1);
}

SharedRings::~SharedRings() {
  if (reclaimer_ != nullptr) {
    reclaimer_->release_mapping({memory_, kMemoryBytes});
  } else {
    munmap(memory_, kMemoryBytes);
  }
}

void SharedRings::populate_output() const {
  constexpr std::size_t kPageBytes = 4 * kKiB;
  const std::size_t offset = reinterpret_cast<std::byte*>(&output_) - memory_;
  madvise(memory_ + offset - offset % kPageBytes, offset % kPageBytes + sizeof(Ring),
          MADV_POPULATE_WRITE);
}

// A full socket already holds a signal, and a broken one is reported by the next read.
void SharedRings::send_signal_if_requested(std::atomic<std::uint32_t>& request) const {
  if (request.load() == 0 && request.exchange(1) == 0) {
    ::send(socket_, "", 1, MSG_NOSIGNAL | MSG_DONTWAIT);
  }
}

Result<std::size_t> SharedRings::write_parts(std::span<const iovec> parts) {
  const std::uint64_t first_position = write_position_;
  if (output_.read_position.load() == write_position_) {
    write_origin_ = write_position_;
    writable_end_ = write_position_ + kRingBytes;
    output_.origin.store(write_origin_, std::memory_order_relaxed);
  }
  for (const iovec& part : parts) {
    const Result<std::size_t> byte_count = write_bytes(get_part_bytes(part));
    RAMVOL_RETURN_IF_ERROR(byte_count);
    if (*byte_count < part.iov_len) {
      break;
    }
  }
  publish_output();
  return write_position_ - first_position;
}

Result<std::size_t> SharedRings::write_bytes(Bytes bytes) {
  std::size_t written_bytes = 0;
  bool has_requested_signal = false;
  while (written_bytes < bytes.size()) {
    if (write_position_ == writable_end_) {
      const std::uint64_t read_position = output_.read_position.load();
      if (write_position_ - read_position > kRingBytes) {
        return make_position_error(read_position, write_position_);
      }
      writable_end_ = read_position + kRingBytes;
    }
    if (write_position_ == writable_end_) {
      if (std::exchange(has_requested_signal, true)) {
        break;
      }
      output_.is_space_signal_cancelled.store(0);
      continue;
    }
    has_requested_signal = false;
    const std::size_t offset = (write_position_ - write_origin_) % kRingBytes;
    const std::size_t size =
        std::min({bytes.size() - written_bytes, writable_end_ - write_position_,
                  kRingBytes - offset, kSliceBytes});
    std::memcpy(&output_.bytes[offset], &bytes[written_bytes], size);
    written_bytes += size;
    write_position_ += size;
    if (write_position_ - published_position_ >= kSliceBytes) {
      publish_output();
    }
  }
  return written_bytes;
}

void SharedRings::publish_output() {
  if (std::exchange(published_position_, write_position_) != write_position_) {
    output_.write_position.store(write_position_);
    send_signal_if_requested(output_.is_input_signal_cancelled);
  }
}

// A reclaimed ring reads as zeros. It has no more input, and the socket reports the close.
std::uint64_t SharedRings::load_input_end() const {
  const std::uint64_t write_position = input_.write_position.load();
  return write_position == 0 ? read_position_ : write_position;
}

Result<std::size_t> SharedRings::read_bytes(MutableBytes space) {
  const std::uint64_t write_position = load_input_end();
  const std::uint64_t unread_bytes = write_position - read_position_;
  if (unread_bytes > kRingBytes) {
    return make_position_error(read_position_, write_position);
  }
  const std::size_t size = std::min(unread_bytes, space.size());
  if (size == 0) {
    return 0;
  }
  const std::size_t offset =
      (read_position_ - input_.origin.load(std::memory_order_relaxed)) % kRingBytes;
  const std::size_t first_size = std::min(size, kRingBytes - offset);
  std::memcpy(space.data(), &input_.bytes[offset], first_size);
  std::memcpy(space.data() + first_size, input_.bytes.data(), size - first_size);
  read_position_ += size;
  input_.read_position.store(read_position_);
  if (unread_bytes - size <= kRingBytes / 2) {
    send_signal_if_requested(input_.is_space_signal_cancelled);
  }
  return size;
}

bool SharedRings::has_input() const { return load_input_end() != read_position_ && !is_closed(); }

void SharedRings::set_input_signal(bool is_enabled) {
  const std::uint32_t is_cancelled = is_enabled ? 0 : 1;
  if (input_.is_input_signal_cancelled.load() != is_cancelled) {
    input_.is_input_signal_cancelled.store(is_cancelled);
  }
}

}  // namespace ramvol::net
