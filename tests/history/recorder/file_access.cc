#include "recorder/file_access.h"

#include <sched.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csetjmp>
#include <csignal>
#include <thread>
#include <vector>

#include "base/file_descriptor.h"
#include "os/clone_process.h"
#include "recorder/system_call.h"

namespace ramvol::history {
namespace {

thread_local sigjmp_buf bus_error_context;

void copy_mapped_words(volatile std::uint64_t* target, const volatile std::uint64_t* source,
                       std::size_t word_count) {
  [[maybe_unused]] static const auto previous_handler =
      std::signal(SIGBUS, [](int) { siglongjmp(bus_error_context, 1); });
  if (sigsetjmp(bus_error_context, /*savemask=*/1) != 0) {
    throw std::system_error(EIO, std::generic_category(), "SIGBUS");
  }
  for (std::size_t index = 0; index < word_count; ++index) {
    target[index] = source[index];
  }
}

std::uint64_t* get_word_address(void* address, off_t offset) {
  return static_cast<std::uint64_t*>(address) + offset / sizeof(std::uint64_t);
}

}  // namespace

FileMapping::FileMapping(int descriptor, std::size_t size, bool is_writable)
    : address_(mmap(nullptr, size, is_writable ? PROT_READ | PROT_WRITE : PROT_READ,
                    is_writable ? MAP_SHARED : MAP_PRIVATE, descriptor, 0)),
      size_(size) {
  check_call(address_ == MAP_FAILED ? -1 : 0);
}

FileMapping::~FileMapping() { munmap(address_, size_); }

void FileMapping::store_words(off_t offset, std::span<const std::uint64_t> words) {
  copy_mapped_words(get_word_address(address_, offset), words.data(), words.size());
}

void FileMapping::load_words(off_t offset, std::span<std::uint64_t> words) const {
  copy_mapped_words(words.data(), get_word_address(address_, offset), words.size());
}

void FileMapping::synchronize_file() { check_call(msync(address_, size_, MS_SYNC)); }

void write_words(int descriptor, off_t offset, std::span<const std::uint64_t> words,
                 bool uses_sendfile) {
  std::size_t length = 0;
  if (uses_sendfile) {
    const FileDescriptor source(check_call(memfd_create("source", 0)));
    check_call(pwrite(source.get(), words.data(), words.size_bytes(), 0));
    check_call(lseek(descriptor, offset, SEEK_SET));
    length = check_call(sendfile(descriptor, source.get(), nullptr, words.size_bytes()));
  } else {
    length = check_call(pwrite(descriptor, words.data(), words.size_bytes(), offset));
  }
  if (length != words.size_bytes()) {
    throw UnknownOutcome(ENOSPC, "short write");
  }
}

// The child shares the memory, so its exit unmaps no file.
bool kill_writing_process(int descriptor, std::span<const std::uint64_t> words,
                          std::chrono::microseconds delay) {
  struct Arguments {
    int descriptor;
    const void* data;
    std::size_t length;
  } arguments{descriptor, words.data(), words.size_bytes()};
  const auto run_child = [](void* pointer) __attribute__((no_sanitize("thread"))) {
    const auto* call = static_cast<const Arguments*>(pointer);
    syscall(SYS_pwrite64, call->descriptor, call->data, call->length, off_t{0});
    return 0;
  };
  std::vector<std::byte> stack(64 << 10);
  const pid_t child_id = check_call(
      clone_process(run_child, stack.data() + stack.size(), CLONE_VM | SIGCHLD, &arguments));
  std::this_thread::sleep_for(delay);
  kill(child_id, SIGKILL);
  int status = 0;
  check_call(TEMP_FAILURE_RETRY(waitpid(child_id, &status, 0)));
  return WIFSIGNALED(status);
}

std::size_t read_words(int descriptor, off_t offset, std::span<std::uint64_t> words,
                       AccessMethod method) {
  if (method == AccessMethod::kSendfile) {
    const FileDescriptor copy(check_call(memfd_create("copy", 0)));
    check_call(sendfile(copy.get(), descriptor, &offset, words.size_bytes()));
    return check_call(pread(copy.get(), words.data(), words.size_bytes(), 0));
  }
  const std::size_t end = offset + words.size_bytes();
  if (method == AccessMethod::kMapping &&
      static_cast<std::size_t>(check_call(lseek(descriptor, 0, SEEK_END))) >= end) {
    FileMapping(descriptor, end, /*is_writable=*/false).load_words(offset, words);
    return words.size_bytes();
  }
  return check_call(pread(descriptor, words.data(), words.size_bytes(), offset));
}

}  // namespace ramvol::history
