#include "base/error.h"

#include <algorithm>
#include <cctype>
#include <cerrno>
#include <cstdio>
#include <system_error>

namespace ramvol {
namespace {

struct ErrorTraits {
  std::string_view name;
  int exit_code;
  int errno_value;
};

ErrorTraits get_traits(ErrorCode code) {
  switch (code) {
    case ErrorCode::kInvalidArgument:
      return {"invalid_argument", 2, EINVAL};
    case ErrorCode::kNotFound:
      return {"not_found", 3, ENOENT};
    case ErrorCode::kAlreadyExists:
      return {"already_exists", 3, EEXIST};
    case ErrorCode::kBusy:
      return {"busy", 4, EBUSY};
    case ErrorCode::kExpired:
      return {"expired", 5, ESTALE};
    case ErrorCode::kNoQuorum:
      return {"no_quorum", 6, EIO};
    case ErrorCode::kLost:
      return {"lost", 7, EIO};
    case ErrorCode::kUnknownOutcome:
      return {"unknown_outcome", 8, EIO};
    case ErrorCode::kNoSpace:
      return {"no_space", 9, ENOSPC};
    case ErrorCode::kPermissionDenied:
      return {"permission_denied", 10, EACCES};
    case ErrorCode::kReadOnly:
      return {"read_only", 10, EROFS};
    case ErrorCode::kSystem:
      break;
  }
  return {"system_error", 1, EIO};
}

}  // namespace

// The key is within the first 48 characters after the prefix. A shorter text may be a name.
std::string redact_tokens(std::string text) {
  constexpr std::ptrdiff_t kMinRedactedLength = 32;
  const auto is_base64url = [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '-' || character == '_';
  };
  for (std::size_t index = 0; (index = text.find(kTokenPrefix, index)) != std::string::npos;) {
    index += std::string_view(kTokenPrefix).size();
    const auto start = text.begin() + static_cast<std::ptrdiff_t>(index);
    if (const auto end = std::find_if_not(start, text.end(), is_base64url);
        end - start >= kMinRedactedLength) {
      text.replace(start, end, "<redacted>");
    }
  }
  return text;
}

// A secret has 64 digits, but a damaged one is as revealing. A digest in a name, as in "deps-HEX",
// stays. Of any other digest, enough remains to recognize it.
std::string redact_credentials(std::string text) {
  constexpr std::size_t kMinRedactedLength = 48;
  constexpr std::size_t kKeptLength = 6;
  constexpr const char* kHexDigits = "0123456789abcdefABCDEF";
  text = redact_tokens(std::move(text));
  for (std::size_t start = 0; (start = text.find_first_of(kHexDigits, start)) < text.size();) {
    const std::size_t length =
        std::min(text.find_first_not_of(kHexDigits, start), text.size()) - start;
    const bool is_name_suffix = start >= 2 && text[start - 1] == '-' &&
                                std::isalnum(static_cast<unsigned char>(text[start - 2])) != 0;
    if (length >= kMinRedactedLength && !is_name_suffix) {
      text.replace(start + kKeptLength, length - kKeptLength, "<redacted>");
    }
    start = text.find_first_not_of(kHexDigits, start);
  }
  return text;
}

std::string_view get_error_name(ErrorCode code) { return get_traits(code).name; }

Result<void> combine_results(const Result<void>& first, const Result<void>& second) {
  const auto is_unknown = [](const Result<void>& result) {
    return !result && result.error().code == ErrorCode::kUnknownOutcome;
  };
  return first || (is_unknown(second) && !is_unknown(first)) ? second : first;
}

int get_exit_code(ErrorCode code) { return get_traits(code).exit_code; }

int get_errno(ErrorCode code) { return get_traits(code).errno_value; }

std::string format_error(const Error& error) {
  return fmt::format("{}: {}", get_error_name(error.code), redact_credentials(error.message));
}

int report_error(const Error& error) {
  std::fputs((format_error(error) + "\n").c_str(), stderr);
  return get_exit_code(error.code);
}

tl::unexpected<Error> make_system_error(std::string_view operation) {
  const int errno_value = errno;
  return make_error(ErrorCode::kSystem, "{}: {}", operation,
                    std::generic_category().message(errno_value));
}

}  // namespace ramvol
