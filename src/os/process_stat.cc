#include "os/process_stat.h"

#include <fstream>

namespace ramvol {

// std::getline() turns the exception of a failed read into a state of the stream. An
// std::istreambuf_iterator would pass it on.
std::string read_stat_file(const std::filesystem::path& process_directory) {
  std::string text;
  std::getline(std::ifstream(process_directory / "stat"), text, '\0');
  return text;
}

}  // namespace ramvol
