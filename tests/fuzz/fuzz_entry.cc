#include <spdlog/spdlog.h>

#include "fuzz/fuzz_input.h"

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer defines the name.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  spdlog::set_level(spdlog::level::off);
  ramvol::fuzz_input(std::as_bytes(std::span(data, size)));
  return 0;
}
