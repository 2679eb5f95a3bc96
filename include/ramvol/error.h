// Errors as values. Every fallible ramvol call returns a Result.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <tl/expected.hpp>

namespace ramvol {

// The numeric values are part of the wire format and of the C ABI.
enum class ErrorCode : std::uint8_t {
  kInvalidArgument = 1,  // Bad input or a limit exceeded. Nothing changed.
  kNotFound = 2,
  kAlreadyExists = 3,
  kBusy = 4,            // Another writer holds the attachment.
  kExpired = 5,         // The attachment lapsed. The write was never applied.
  kNoQuorum = 6,        // No majority now. The write was never applied.
  kLost = 7,            // A majority of the anchors is gone for good.
  kUnknownOutcome = 8,  // The write may or may not be applied. This ends the attachment.
  kNoSpace = 9,         // Volume quota or fleet capacity. The write was never applied.
  kPermissionDenied = 10,
  kReadOnly = 11,  // A read attachment or a sealed volume.
  kSystem = 12,    // A local system call failed.
};

struct Error {
  ErrorCode code;
  std::string message;  // The volume, the values and the next step, without the error name.
};

template <typename T>
using Result = tl::expected<T, Error>;

// Returns the stable name of `code`, such as "no_quorum".
std::string_view get_error_name(ErrorCode code);

// Returns "<name>: <message>".
std::string format_error(const Error& error);

}  // namespace ramvol
