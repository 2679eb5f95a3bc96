// Lets a test call the client API in a process that the test can pause or kill.
//
// Each input line is one of the commands below, with data in hexadecimal. Each output line is "ok",
// followed by the data of a read, or an error.
//   create NAME SIZE | delete NAME | attach NAME read|write BUSY_TIMEOUT_SECONDS
//   write OFFSET DATA | read OFFSET LENGTH | release
#include <absl/strings/escaping.h>

#include <iostream>
#include <sstream>

#include "api/client_core.h"
#include "base/check.h"
#include "base/error.h"
#include "ramvol/client.h"

namespace ramvol {
namespace {

template <typename T>
T parse_argument(std::istream& line) {
  T argument{};
  RAMVOL_CHECK(line >> argument);
  return argument;
}

template <typename T>
Result<std::string> discard_value(const Result<T>& result) {
  RAMVOL_RETURN_IF_ERROR(result);
  return "";
}

Result<std::string> run_io_command(Attachment& attachment, const std::string& command,
                                   std::istream& line) {
  if (command == "release") {
    return discard_value(attachment.release());
  }
  const auto offset = parse_argument<std::uint64_t>(line);
  if (command == "write") {
    const std::string data = absl::HexStringToBytes(parse_argument<std::string>(line));
    return discard_value(attachment.write(offset, std::as_bytes(std::span(data))));
  }
  RAMVOL_CHECK(command == "read", "command={}", command);
  std::string data(parse_argument<std::size_t>(line), '\0');
  RAMVOL_RETURN_IF_ERROR(attachment.read(offset, std::as_writable_bytes(std::span(data))));
  return absl::BytesToHexString(data);
}

Result<std::string> run_command(Client& client, std::shared_ptr<Attachment>& attachment,
                                std::istream& line) {
  const auto command = parse_argument<std::string>(line);
  if (command == "create") {
    const auto name = parse_argument<std::string>(line);
    return discard_value(client.create_volume(
        name, {.size_bytes = parse_argument<std::uint64_t>(line), .kind = VolumeKind::kBlock}));
  }
  if (command == "delete") {
    return discard_value(client.delete_volume(parse_argument<std::string>(line)));
  }
  if (command == "attach") {
    const auto name = parse_argument<std::string>(line);
    const auto mode = parse_argument<std::string>(line);
    const auto result =
        client.attach(name, {.mode = mode == "write" ? AttachMode::kWrite : AttachMode::kRead,
                             .busy_timeout = std::chrono::seconds(parse_argument<int>(line))});
    attachment = result.value_or(nullptr);
    return discard_value(result);
  }
  RAMVOL_CHECK(attachment != nullptr, "command={} needs an attachment", command);
  return run_io_command(*attachment, command, line);
}

}  // namespace
}  // namespace ramvol

int main(int argc, char** argv) {
  const bool skips_deadline_check =
      argc > 1 && std::string_view(argv[1]) == "--skip-deadline-check";
  const auto client = ramvol::open_client("", {.skips_deadline_check = skips_deadline_check});
  RAMVOL_CHECK(client, "{}", ramvol::format_error(client.error()));
  std::shared_ptr<ramvol::Attachment> attachment;
  for (std::string text; std::getline(std::cin, text);) {
    std::istringstream line(text);
    const auto result = ramvol::run_command(**client, attachment, line);
    std::cout << (result ? "ok " + *result : ramvol::format_error(result.error())) << '\n'
              << std::flush;
  }
}
