// How the program `publish` in a pod asks the process of a mount for its publication.
//
// The pod's control directory has these files for each cache and output, after the name that the
// volume has in the pod. A request is a SOCK_SEQPACKET connection. The mount process may send
// kConfirmationMessage, which the client must return, and then sends the result.
#pragma once

#include <cstddef>

namespace ramvol {

inline constexpr const char* kPublishSocketSuffix = ".socket";
// The result for a client that gets no answer. It is replaced before each step that changes it.
inline constexpr const char* kPublishResultSuffix = ".result";
inline constexpr const char* kMountReportSuffix = ".json";

// A result is one byte with the client's exit code, and then the text for its stderr.
inline constexpr std::size_t kMaxPublishResultBytes = 4096;
inline constexpr unsigned char kConfirmationMessage = 0xff;  // Is no exit code of a result.

}  // namespace ramvol
