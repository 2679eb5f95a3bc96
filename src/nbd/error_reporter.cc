#include "nbd/error_reporter.h"

#include <cerrno>

namespace ramvol::nbd {

int ErrorReporter::report_error(const Error& error) {
  if (is_shutting_down_ && error.code == ErrorCode::kExpired) {
    return ESHUTDOWN;
  }
  if (printed_code_.exchange(error.code) != error.code) {
    print_error_(error);
  }
  switch (error.code) {
    case ErrorCode::kExpired:
    case ErrorCode::kPermissionDenied:
    case ErrorCode::kReadOnly:
      return EPERM;
    case ErrorCode::kInvalidArgument:
      return EINVAL;
    case ErrorCode::kNoSpace:
      return ENOSPC;
    default:
      return EIO;
  }
}

}  // namespace ramvol::nbd
