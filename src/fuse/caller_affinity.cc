#include "fuse/caller_affinity.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <filesystem>

#include "fuse/idle_priority.h"
#include "net/spin_policy.h"
#include "os/mount_users.h"
#include "os/process_stat.h"

namespace ramvol {
namespace {

constexpr int kMinCpuCountForTwoThreads = 4;
// A reply with SCHED_IDLE that takes longer has waited for the time slice of another thread.
constexpr Duration kMaxIdleReplyDuration = 1ms;

const cpu_set_t& get_initial_cpus() {
  static const cpu_set_t initial_cpus = [] {
    cpu_set_t cpus{};
    sched_getaffinity(0, sizeof(cpus), &cpus);
    return cpus;
  }();
  return initial_cpus;
}

// Reading /proc/TID/stat waits for a lock that execve() holds while it closes files, so it could
// wait for a reply of this thread. These requests block their sender, which keeps the other
// threads of its process from taking the lock, and are never sent under it.
bool is_sent_outside_exec(const fuse_in_header& header) {
  switch (header.opcode) {
    case FUSE_LOOKUP:
    case FUSE_GETATTR:
    case FUSE_OPEN:
    case FUSE_CREATE:
    case FUSE_MKDIR:
    case FUSE_UNLINK:
    case FUSE_RMDIR:
    case FUSE_RENAME:
    case FUSE_READDIR:
    case FUSE_READDIRPLUS:
      return true;
    case FUSE_WRITE: {
      const auto& write = *reinterpret_cast<const fuse_write_in*>(&header + 1);
      return (write.write_flags & FUSE_WRITE_CACHE) == 0 && (write.flags & O_DIRECT) == 0;
    }
    default:
      return false;
  }
}

bool is_awaited(const fuse_in_header& header) {
  return header.opcode != FUSE_FORGET && header.opcode != FUSE_BATCH_FORGET &&
         header.opcode != FUSE_RELEASE && header.opcode != FUSE_RELEASEDIR &&
         header.opcode != FUSE_INTERRUPT;
}

Duration read_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace

CallerAffinity::CallerAffinity(EventLoop& loop)
    : loop_(loop), is_enabled_(CPU_COUNT(&get_initial_cpus()) > 1 && is_proc_of_own_namespace()) {}

void CallerAffinity::record_request(const fuse_in_header& header) {
  const auto thread_id = static_cast<pid_t>(header.pid);
  if (is_awaited(header)) {
    awaited_request_id_ = header.unique;
    has_caller_departed_ = false;
  }
  if (is_enabled_ && std::ranges::count(companion_ids_, thread_id) == 0 &&
      policy_.record_request(thread_id, thread_id != 0 && is_sent_outside_exec(header))) {
    has_caller_departed_ =
        policy_.record_sample({.caller_cpu = read_caller_cpu(thread_id),
                               .cpu_time = read_thread_cpu_time() - loop_.get_polling_time()});
  }
}

// A caller that has left the run queue is woken on an idle CPU, so never beside this thread. But a
// CPU counts as idle while its only thread has SCHED_IDLE. The caller then runs while this thread
// waits, and so stays in the run queue from then on. A departure shows that a CPU is idle; without
// one, SCHED_IDLE would make this thread wait for the time slice of another. But the load balancer
// of an overloaded machine moves callers too, and there the wait can outlast an attachment.
//
// A caller also leaves the run queue while this thread sleeps for a round trip, so a deferred reply
// needs the same policy, and so does the reply after an inspection.
ssize_t CallerAffinity::send_reply(std::uint64_t request_id, bool is_deferred,
                                   absl::FunctionRef<ssize_t()> write_reply) {
  if (request_id != awaited_request_id_) {
    return write_reply();
  }
  awaited_request_id_ = 0;
  update_polling_mode();
  const bool has_departed = std::exchange(has_caller_departed_, false);
  const bool was_inspected = std::exchange(was_caller_inspected_, false);
  const bool would_depart = (is_deferred || was_inspected) && pinned_cpu_ && has_idle_cpus_;
  if ((!has_departed && !would_depart) ||
      has_more_runnable_threads_than(CPU_COUNT(&get_initial_cpus())) ||
      !can_restore_thread_priority()) {
    return write_reply();
  }
  update_affinity();
  const Time start_time = loop_.get_time();
  const IdlePriority priority;
  const ssize_t result = write_reply();
  const int error = errno;
  has_idle_cpus_ = loop_.get_time() - start_time < kMaxIdleReplyDuration;
  errno = error;
  return result;
}

void CallerAffinity::update_affinity() {
  if (std::exchange(pinned_cpu_, policy_.get_cpu()) != policy_.get_cpu()) {
    for (const pid_t thread_id : companion_ids_) {
      apply_affinity(thread_id);
    }
    apply_affinity(0);
  }
  update_polling_mode();
}

bool CallerAffinity::has_spare_cpu() const {
  static const bool has_enough_cpus = CPU_COUNT(&get_initial_cpus()) >= kMinCpuCountForTwoThreads;
  return has_enough_cpus && !pinned_cpu_ && !policy_.get_cpu();
}

void CallerAffinity::add_companion(pid_t thread_id) {
  companion_ids_.push_back(thread_id);
  apply_affinity(thread_id);
}

void CallerAffinity::apply_affinity(pid_t thread_id) const {
  cpu_set_t cpus = get_initial_cpus();
  if (pinned_cpu_) {
    CPU_ZERO(&cpus);
    CPU_SET(*pinned_cpu_, &cpus);
  }
  sched_setaffinity(thread_id, sizeof(cpus), &cpus);
}

// A pinned thread may poll only while its caller is blocked.
void CallerAffinity::update_polling_mode() {
  using net::PollingMode;
  loop_.set_polling_mode(!pinned_cpu_               ? PollingMode::kYielding
                         : awaited_request_id_ != 0 ? PollingMode::kExclusive
                                                    : PollingMode::kDisabled);
}

std::optional<int> CallerAffinity::read_caller_cpu(pid_t thread_id) {
  if (std::exchange(stat_thread_id_, thread_id) != thread_id) {
    stat_file_ = FileDescriptor(
        open(fmt::format("/proc/{0}/task/{0}/stat", thread_id).c_str(), O_RDONLY | O_CLOEXEC));
  }
  std::array<char, 1024> buffer{};
  const ssize_t length = pread(stat_file_.get(), buffer.data(), buffer.size(), 0);
  const std::string_view text(buffer.data(), std::max<ssize_t>(length, 0));
  const auto cpu = static_cast<int>(parse_stat_field(text, StatField::kCpu).value_or(-1));
  return cpu >= 0 && CPU_ISSET(cpu, &get_initial_cpus()) ? std::optional(cpu) : std::nullopt;
}

}  // namespace ramvol
