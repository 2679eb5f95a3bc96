#include "ramvold/address_space_holder.h"

#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>

#include "base/error.h"
#include "base/socket_pair.h"
#include "os/clone_process.h"

namespace ramvol {
namespace {

constexpr std::size_t kMaxRingMappingCount = 4096;

// The daemon moves a slot from kFree to kReleased, and the holder back to kFree.
struct RingSlot {
  enum State : std::uint8_t { kFree, kMapped, kReleased };

  std::uint8_t state = State::kFree;  // Every access is atomic.
  std::byte* address = nullptr;
  std::size_t size_bytes = 0;
};

std::array<RingSlot, kMaxRingMappingCount> ring_slots;

// Reclaims the slots in `min_state` or a later one. Nothing in the holder may be instrumented, so
// it uses builtins. The methods of std::atomic would be instrumented calls.
__attribute__((no_sanitize("address", "thread"))) void reclaim_rings(RingSlot::State min_state) {
  for (RingSlot& slot : ring_slots) {
    if (__atomic_load_n(&slot.state, __ATOMIC_SEQ_CST) >= min_state) {
      syscall(SYS_madvise, slot.address, slot.size_bytes, MADV_REMOVE);
      syscall(SYS_munmap, slot.address, slot.size_bytes);
      __atomic_store_n(&slot.state, RingSlot::State::kFree, __ATOMIC_SEQ_CST);
    }
  }
}

// The holder has no signal handler, so no call is interrupted. An exiting daemon closes its socket
// after it has left the address space.
__attribute__((no_sanitize("address", "thread"))) int run_holder(void* argument) {
  syscall(SYS_prctl, PR_SET_NAME, "ramvol-unmap");
  syscall(SYS_dup3, *static_cast<const int*>(argument), 0, 0);
  syscall(SYS_close_range, 1, ~0U, 0);
  for (char signal = 0; syscall(SYS_read, 0, &signal, 1) > 0;) {
    reclaim_rings(RingSlot::State::kReleased);
  }
  reclaim_rings(RingSlot::State::kMapped);
  return 0;
}

}  // namespace

Result<AddressSpaceHolder> AddressSpaceHolder::spawn() {
  auto sockets = create_socket_pair();
  RAMVOL_RETURN_IF_ERROR(sockets);
  auto& [daemon_end, holder_end] = *sockets;
  // Both outlive this call, because the holder uses them.
  alignas(std::max_align_t) static std::array<std::byte, 64 * kKiB> stack;
  static int holder_socket = holder_end.get();
  if (clone_process(run_holder, std::to_address(stack.end()), CLONE_VM | SIGCHLD, &holder_socket) <
      0) {
    return make_system_error("cannot start the holder of the address space");
  }
  return AddressSpaceHolder(std::move(daemon_end));
}

bool AddressSpaceHolder::add_mapping(MutableBytes mapping) {
  auto* slot = std::ranges::find_if(ring_slots, [](RingSlot& candidate) {
    return std::atomic_ref(candidate.state) == RingSlot::State::kFree;
  });
  if (slot == ring_slots.end() || !socket_.is_valid()) {
    return false;
  }
  slot->address = mapping.data();
  slot->size_bytes = mapping.size();
  std::atomic_ref(slot->state) = RingSlot::State::kMapped;
  return true;
}

// A full socket already holds a signal.
void AddressSpaceHolder::release_mapping(MutableBytes mapping) {
  RingSlot& slot = *std::ranges::find_if(ring_slots, [&](RingSlot& candidate) {
    return std::atomic_ref(candidate.state) == RingSlot::State::kMapped &&
           candidate.address == mapping.data();
  });
  std::atomic_ref(slot.state) = RingSlot::State::kReleased;
  if (socket_.is_valid() && send(socket_.get(), "", 1, MSG_DONTWAIT | MSG_NOSIGNAL) < 0 &&
      (errno == EPIPE || errno == ECONNRESET)) {
    spdlog::warn(
        "the holder of the address space has exited; new local clients get no shared memory until "
        "the next restart");
    socket_.reset();
  }
  if (!socket_.is_valid()) {
    munmap(mapping.data(), mapping.size());
  }
}

}  // namespace ramvol
