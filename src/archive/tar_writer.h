// Formats inodes as a tar stream for GNU tar, libarchive, BusyBox and Python.
//
// Times and extended attributes are pax records. Long names and holes have GNU tar's own headers:
// readers convert the bytes of a name in a pax record, and one that does not know the pax records
// of holes extracts a wrong file instead of failing.
#pragma once

#include <functional>

#include "fs/tree/file_tree.h"

namespace ramvol {

// tar accepts a stream that ends at a header. No header but the first starts at a multiple of this,
// so tar rejects a stream that ends at one.
inline constexpr std::size_t kTarTruncationUnitBytes = 4 * kKiB;

class TarWriter {
 public:
  using OutputWriter = std::function<Result<void>(Bytes)>;

  explicit TarWriter(OutputWriter write_output) : write_output_(std::move(write_output)) {}

  // Must precede the first member.
  void declare_member_count(std::uint64_t member_count);
  // Starts a member. With a `link_path` it is a hard link to that earlier one. Otherwise
  // write_data() must follow for all pages of a regular file, in order. `inode` is no socket.
  Result<void> write_header(const std::string& path, const Inode& inode,
                            const std::string& link_path);
  Result<void> write_data(Bytes data);
  // Writes the end marker.
  Result<void> finish_stream();
  // Ends the stream so that its reader fails. GNU tar accepts one that only lacks the end marker.
  void abort_stream();

 private:
  Result<void> write_bytes(Bytes bytes);

  OutputWriter write_output_;
  std::string added_records_;  // For the next header.
  std::uint64_t stream_bytes_ = 0;
  std::uint64_t missing_data_bytes_ = 0;  // Of the current member.
};

}  // namespace ramvol
