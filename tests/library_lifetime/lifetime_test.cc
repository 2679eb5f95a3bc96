// Uses libramvol.so at exit and across fork(). tests/system/test_library_lifetime.py runs each case
// on the block volume "disk".
#include <ramvol/client.h>
#include <ramvol/ramvol.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <future>
#include <map>
#include <source_location>
#include <string>

namespace {

using namespace ramvol;
using namespace std::chrono_literals;

constexpr std::size_t kWriteCount = 48;

// Both are constructed before main(), so they are destroyed after all that it has initialized.
const std::vector<std::byte> data(1 << 20, std::byte{1});
std::shared_ptr<Attachment> writer;

void require(bool condition, std::source_location location = std::source_location::current()) {
  if (!condition) {
    std::fprintf(stderr, "line=%u failed\n", location.line());
    _exit(1);
  }
}

void attach_writer() {
  writer = Client::open().value()->attach("disk", {.mode = AttachMode::kWrite}).value();
}

void check_remaining_time() {
  attach_writer();
  require(writer->get_remaining_time() > 0s && writer->get_remaining_time() <= 9500ms);
  require(writer->release() && writer->get_remaining_time() == 0s);
}

// The handler runs after any that the first client registers, and needs a new connection.
void exit_with_pending_writes() {
  std::atexit([] { require(Client::open().value()->get_volume_info("disk").has_value()); });
  attach_writer();
  for (std::size_t index = 0; index < kWriteCount; ++index) {
    WriteBatch batch;
    batch.add_borrowed_write(/*stream_id=*/0, index * data.size(), data);
    writer->write_async(std::move(batch), [](const auto& result) { require(result.has_value()); });
  }
}

void run_child(void (*function)()) {
  const pid_t pid = fork();
  if (pid == 0) {
    alarm(10);
    function();
    std::exit(0);
  }
  int status = 0;
  require(waitpid(pid, &status, 0) == pid && status == 0);
}

void use_inherited_attachment() {
  require(writer->get_info().writer_term == 1 && !writer->check_attachment());
  require(writer->write(0, data).error().code == ErrorCode::kInvalidArgument);
  static std::promise<Result<void>> release;
  writer->release_async([](const Result<void>& result) { release.set_value(result); });
  require(release.get_future().get().error().code == ErrorCode::kInvalidArgument);
}

void fork_children() {
  attach_writer();
  run_child([] {});
  run_child(use_inherited_attachment);
  require(writer->write(0, data) && writer->release());
}

void fail_in_exit_handler() {
  require(ramvol_delete_volume(nullptr, "disk") == RAMVOL_INVALID_ARGUMENT);
  std::atexit([] {
    require(std::string(ramvol_get_last_error()) == "invalid_argument: client is NULL");
    require(ramvol_release_attachment(nullptr) == RAMVOL_INVALID_ARGUMENT);
    require(std::string(ramvol_get_last_error()) == "invalid_argument: attachment is NULL");
  });
}

}  // namespace

int main(int argument_count, char** arguments) {
  const std::map<std::string, void (*)()> cases{{"remaining_time", check_remaining_time},
                                                {"pending_writes", exit_with_pending_writes},
                                                {"fork", fork_children},
                                                {"exit_handler", fail_in_exit_handler}};
  require(argument_count == 2 && cases.contains(arguments[1]));
  cases.at(arguments[1])();
}
