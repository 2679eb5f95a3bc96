// The lower limit of a job's time in each mode of the writer: a FUSE file system that does nothing
// but hold the mode's replies for an emulated round trip. Other requests proceed meanwhile.
#include <linux/fuse.h>
#include <malloc.h>
#include <poll.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <deque>
#include <map>
#include <string>

#include "file_system.h"

namespace ramvol::probe {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::microseconds kSpinTime{150};  // Exceeds the wake-up latency of ppoll.
constexpr uint32_t kDirectIoAllowMmap = 1 << 4;      // In flags2 of INIT; Linux 6.6.

struct DelayedReply {
  Clock::time_point deadline;
  std::string message;
};

int round_trip_us = 0;
bool is_polling = false;
bool is_initializing = false;
std::deque<DelayedReply> delayed_replies;  // In deadline order, because the delay is constant.

// libfuse sends every reply through this function.
ssize_t send_reply(int fd, iovec* parts, int part_count, void*) {
  const auto& header = *static_cast<fuse_out_header*>(parts[0].iov_base);
  if (is_initializing && header.error == 0) {
    // Flags that libfuse 3.14 does not send. HANDLE_KILLPRIV saves one GETATTR per chown.
    auto& init_reply = *static_cast<fuse_init_out*>(parts[1].iov_base);
    init_reply.flags |= FUSE_PARALLEL_DIROPS | FUSE_HANDLE_KILLPRIV;
    init_reply.flags2 |= kDirectIoAllowMmap;
  }
  if (!must_delay_reply() || header.error == -ENOSYS || round_trip_us == 0) {
    return writev(fd, parts, part_count);
  }
  if (delayed_replies.empty()) {
    fcntl(fd, F_SETFL, O_NONBLOCK);
  }
  DelayedReply& reply = delayed_replies.emplace_back();
  reply.deadline = Clock::now() + std::chrono::microseconds(round_trip_us);
  for (int index = 0; index < part_count; ++index) {
    reply.message.append(static_cast<char*>(parts[index].iov_base), parts[index].iov_len);
  }
  return header.len;
}

void send_due_replies(int fd) {
  while (!delayed_replies.empty()) {
    auto& [deadline, message] = delayed_replies.front();
    if (Clock::now() < deadline) {
      return;
    }
    // ENOENT: the kernel aborted the request.
    if (write(fd, message.data(), message.size()) < 0 && errno != ENOENT) {
      perror("write(reply)");
    }
    delayed_replies.pop_front();
    if (delayed_replies.empty() && !is_polling) {
      fcntl(fd, F_SETFL, 0);
    }
  }
}

// Sleeps until a request arrives or kSpinTime before the first deadline.
void wait_for_request(int fd) {
  if (is_polling || delayed_replies.empty()) {
    return;
  }
  int64_t sleep_ns = (delayed_replies.front().deadline - kSpinTime - Clock::now()).count();
  pollfd descriptor{fd, POLLIN, 0};
  timespec timeout{sleep_ns / std::nano::den, sleep_ns % std::nano::den};
  if (sleep_ns > 0) {
    ppoll(&descriptor, 1, &timeout, nullptr);
  }
}

// Returns the exit code.
int serve_requests(fuse_session* session, int fd) {
  alignas(4096) static char buffer[kMaxTransferSize + 4096];
  if (is_polling) {
    fcntl(fd, F_SETFL, O_NONBLOCK);
  }
  while (!fuse_session_exited(session)) {
    send_due_replies(fd);
    ssize_t size = read(fd, buffer, sizeof(buffer));
    if (size < 0) {
      if (errno == ENODEV) {
        break;  // Unmounted.
      }
      if (errno != EAGAIN && errno != EINTR && errno != ENOENT) {
        perror("read(request)");
        return 1;
      }
      wait_for_request(fd);
      continue;
    }
    uint32_t opcode = reinterpret_cast<fuse_in_header*>(buffer)->opcode;
    if (opcode == FUSE_INTERRUPT) {
      continue;  // The interrupted request is already applied.
    }
    is_initializing = opcode == FUSE_INIT;
    begin_request(opcode);
    fuse_buf message{size_t(size), {}, buffer, -1, 0};
    fuse_session_process_buf(session, &message);
  }
  return 0;
}

// Returns the exit code.
int run_probe(Mode mode, const std::string& directory) {
  prctl(PR_SET_TIMERSLACK, 1);
  mallopt(M_TOP_PAD, 64 << 20);  // Grow and shrink the heap rarely.
  mallopt(M_MMAP_THRESHOLD, 32 << 20);
  mallopt(M_TRIM_THRESHOLD, 1 << 30);
  char program_name[] = "fuse_probe";
  char mount_options[] = "-odefault_permissions,allow_other,noatime,fsname=fuse_probe";
  char* argument_values[] = {program_name, mount_options};
  fuse_args arguments = FUSE_ARGS_INIT(2, argument_values);
  fuse_lowlevel_ops operations = create_file_system(mode);
  fuse_session* session = fuse_session_new(&arguments, &operations, sizeof(operations), nullptr);
  if (!session || fuse_set_signal_handlers(session) ||
      fuse_session_mount(session, directory.c_str())) {
    return 1;
  }
  fuse_custom_io io{};
  io.writev = send_reply;
  io.read = [](int fd, void* buffer, size_t size, void*) { return read(fd, buffer, size); };
  int fd = fuse_session_fd(session);
  int exit_code = fuse_session_custom_io(session, &io, fd) == 0 ? serve_requests(session, fd) : 1;
  fuse_session_unmount(session);
  return exit_code;
}

}  // namespace
}  // namespace ramvol::probe

int main(int argc, char** argv) {
  using ramvol::probe::Mode;
  const std::map<std::string, Mode> modes = {{"default", Mode::kDefault},
                                             {"lease-reads", Mode::kLeaseReads},
                                             {"write-back", Mode::kWriteBack},
                                             {"async", Mode::kAsync}};
  CLI::App app("Serves an in-memory file system that delays the replies of one mode.");
  std::string mode_name;
  std::string directory;
  app.add_option("--mode", mode_name, "Selects the delayed replies")
      ->required()
      ->check(CLI::IsMember(modes));
  app.add_option("--round-trip-us", ramvol::probe::round_trip_us, "The delay")
      ->check(CLI::NonNegativeNumber);
  app.add_flag("--busy-poll", ramvol::probe::is_polling, "Spin on the FUSE device; occupies a CPU");
  app.add_option("directory", directory, "The mount point")->required();
  CLI11_PARSE(app, argc, argv);
  return ramvol::probe::run_probe(modes.at(mode_name), directory);
}
