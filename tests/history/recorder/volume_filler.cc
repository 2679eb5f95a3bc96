#include "recorder/volume_filler.h"

#include <fcntl.h>
#include <unistd.h>

#include <condition_variable>
#include <random>
#include <vector>

#include "base/file_descriptor.h"

namespace ramvol::history {
namespace {

FileDescriptor create_filler_file(const std::string& directory) {
  return FileDescriptor(open((directory + "/filler").c_str(), O_WRONLY | O_CREAT | O_TRUNC, 0644));
}

void sleep_unless_stopped(const std::stop_token& stop_token, std::size_t milliseconds) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop_token, std::chrono::milliseconds(milliseconds),
                                         [] { return false; });
}

}  // namespace

void empty_volume(const std::string& directory) { create_filler_file(directory); }

void fill_volume_repeatedly(const std::stop_token& stop_token, const std::string& directory) {
  const std::vector<char> data(64 << 10, 'f');
  std::minstd_rand random{std::random_device{}()};
  while (!stop_token.stop_requested()) {
    const FileDescriptor file = create_filler_file(directory);
    sleep_unless_stopped(stop_token, random() % 2000);
    for (const std::size_t size : {data.size(), std::size_t{4096}}) {
      while (!stop_token.stop_requested() && write(file.get(), data.data(), size) > 0) {
      }
    }
    sleep_unless_stopped(stop_token, 100 + random() % 300);
  }
}

}  // namespace ramvol::history
