// Answers the requests of a reader's read calls, each call from one version of its file.
//
// A request has at most 256 pieces of pages, so the kernel splits a call of up to 1 MiB whose
// buffers are not aligned. If a request may be the first of several, 1 MiB is fetched. The rest
// answers the thread's next requests, but only with proof that they belong to the same call.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "fs/reader/speculative_reader.h"
#include "mount/reader/read_interceptor.h"

namespace ramvol {

class DirectReader {
 public:
  explicit DirectReader(SpeculativeReader& reader) : reader_(reader) {}

  // `call` is empty if no ReadInterceptor has seen the thread.
  void read_file(pid_t thread_id, const std::optional<InterceptedCall>& call, const Extent& range,
                 const FileCallback<Bytes>& callback);

 private:
  struct Remainder {
    std::uint64_t sequence = 0;
    std::uint64_t call_id = 0;     // Or 0 without an InterceptedCall.
    std::size_t first_length = 0;  // Of the call's first request.
    Extent range;                  // Up to the end of the call's first MiB.
    std::vector<std::byte> data;   // Shorter than `range` at the end of the file.
  };

  std::optional<Remainder> take_remainder(pid_t thread_id);
  // Passes the first `length` bytes to `callback`, and keeps the others.
  void consume_bytes(pid_t thread_id, Remainder remainder, Bytes data, std::size_t length,
                     const FileCallback<Bytes>& callback);

  SpeculativeReader& reader_;
  absl::flat_hash_map<pid_t, Remainder> remainders_;
  std::size_t charged_bytes_ = 0;
  std::uint64_t last_sequence_ = 0;
};

}  // namespace ramvol
