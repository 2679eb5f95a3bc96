#include "mount/reply_worker.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <pthread.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <tuple>
#include <utility>

#include "base/file_descriptor.h"
#include "net/boot_clock.h"

namespace ramvol {
namespace {

// Covers the context switch from the caller, which may still be on its way to sleep.
constexpr Duration kSubmitTimeout = 10us;
constexpr Duration kMaxPollInterval = 2us;  // Of a thread that has its CPU to itself.

// Returns the CPU on which `thread_id` last ran, or -1 if it has exited. Can block during its exec.
int read_last_cpu(pid_t thread_id) {
  constexpr int kNameField = 2;  // As numbered in proc_pid_stat(5). The name may contain spaces.
  constexpr int kCpuField = 39;
  std::array<char, 1024> buffer{};
  fmt::format_to(buffer.data(), "/proc/{0}/task/{0}/stat", thread_id);
  const FileDescriptor file(open(buffer.data(), O_RDONLY | O_CLOEXEC));
  const std::string_view text(buffer.data(),
                              std::max<ssize_t>(read(file.get(), buffer.data(), buffer.size()), 0));
  std::size_t position = text.rfind(')');
  for (int field = kNameField; field < kCpuField && position != std::string_view::npos; ++field) {
    position = text.find(' ', position + 1);
  }
  int cpu = -1;
  if (position != std::string_view::npos) {
    std::from_chars(text.data() + position + 1, text.data() + text.size(), cpu);
  }
  return cpu;
}

// Returns false if `cpu` is -1, or is outside the cpuset of this process.
bool move_to_cpu(int cpu) {
  cpu_set_t cpus;
  CPU_ZERO(&cpus);
  CPU_SET(cpu, &cpus);  // Ignores a value outside the set.
  return sched_setaffinity(0, sizeof(cpus), &cpus) == 0;
}

long count_preemptions() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nivcsw;
}

// Call it after waking a caller. Returns whether another thread has run on this CPU since
// `preemption_count` was read, and updates that count. A caller in another cgroup or session does
// not preempt this thread, and runs only after a yield.
bool yield_to_caller(long& preemption_count) {
  const long previous_count = std::exchange(preemption_count, count_preemptions());
  if (preemption_count == previous_count) {
    sched_yield();
    preemption_count = count_preemptions();
  }
  return preemption_count != previous_count;
}

}  // namespace

ReplyWorker::ReplyWorker(int descriptor)
    : descriptor_(descriptor), thread_([this] { run_thread(); }) {}

void ReplyWorker::extend_polling(pid_t thread_id, Time deadline) {
  thread_id_ = thread_id;
  deadline_ = deadline;
  if (is_awake_.exchange(1) == 0) {
    is_awake_.notify_one();
  }
}

bool ReplyWorker::is_running(Time now) const {
  return is_polling() && now < poll_time_.load(std::memory_order_relaxed) + kMaxPollInterval;
}

bool ReplyWorker::submit_reply(std::span<const iovec> parts, bool is_for_caller) {
  const auto slot = std::ranges::find_if(
      slots_, [](const Slot& other) { return other.state == SlotState::kFree; });
  if (slot == slots_.end()) {
    return false;
  }
  slot->is_repeated = false;
  slot->is_for_caller = is_for_caller;
  slot->length = 0;
  for (const iovec& part : parts) {
    std::copy_n(static_cast<const char*>(part.iov_base), part.iov_len, &slot->data[slot->length]);
    slot->length += part.iov_len;
  }
  slot->state = SlotState::kSubmitted;
  const Time deadline = read_boot_clock() + kSubmitTimeout;
  while (slot->state == SlotState::kSubmitted && read_boot_clock() < deadline) {
  }
  SlotState expected_state = SlotState::kSubmitted;
  if (slot->state.compare_exchange_strong(expected_state, SlotState::kFree)) {
    polled_thread_id_ = 0;
    return false;
  }
  return true;
}

void ReplyWorker::repeat_replies() {
  for (Slot& slot : slots_) {
    if (slot.state == SlotState::kTaken && !std::exchange(slot.is_repeated, true)) {
      write_slot(slot);
    }
  }
}

// The thread must run in order to end, so it gets all CPUs of the owner. Only a privileged process
// may also raise its priority.
void ReplyWorker::request_stop() {
  if (!is_stop_requested_) {
    cpu_set_t cpus{};
    sched_getaffinity(0, sizeof(cpus), &cpus);
    pthread_setaffinity_np(thread_.native_handle(), sizeof(cpus), &cpus);
    const sched_param parameters{};
    pthread_setschedparam(thread_.native_handle(), SCHED_OTHER, &parameters);
    is_stop_requested_ = true;
    extend_polling(-1, {});
  }
}

// Fails only if the request has been answered or aborted.
void ReplyWorker::write_slot(const Slot& slot) const {
  std::ignore = write(descriptor_, slot.data.data(), slot.length);
}

// A request that arrives just as it goes to sleep is answered by the owner.
void ReplyWorker::run_thread() {
  const sched_param parameters{};
  const bool is_idle_class = sched_setscheduler(0, SCHED_IDLE, &parameters) == 0;
  while (is_idle_class && !is_stop_requested_) {
    const pid_t thread_id = thread_id_;
    if (read_boot_clock() < deadline_.load() && move_to_cpu(read_last_cpu(thread_id))) {
      poll_for_caller(thread_id);
      continue;
    }
    is_awake_ = 0;
    if (!is_stop_requested_) {
      is_awake_.wait(0);
    }
  }
  has_stopped_ = true;
}

void ReplyWorker::poll_for_caller(pid_t thread_id) {
  bool is_caller_local = true;
  long preemption_count = count_preemptions();
  while (is_caller_local && thread_id_ == thread_id && read_boot_clock() < deadline_.load()) {
    if (Slot* slot = take_submitted_slot()) {
      const bool is_for_caller = slot->is_for_caller;
      write_slot(*slot);
      slot->state = SlotState::kFree;
      is_caller_local = !is_for_caller || yield_to_caller(preemption_count);
      continue;
    }
    if (polled_thread_id_ != thread_id) {
      polled_thread_id_ = thread_id;
    }
    poll_time_.store(read_boot_clock(), std::memory_order_relaxed);
    sched_yield();  // SCHED_IDLE does not give way to a thread of another cgroup or session.
  }
  polled_thread_id_ = 0;
}

ReplyWorker::Slot* ReplyWorker::take_submitted_slot() {
  for (Slot& slot : slots_) {
    SlotState state = slot.state;
    if (state == SlotState::kSubmitted &&
        slot.state.compare_exchange_strong(state, SlotState::kTaken)) {
      return &slot;
    }
  }
  return nullptr;
}

}  // namespace ramvol
