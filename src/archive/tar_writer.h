// Formats inodes as a pax stream, which GNU tar and libarchive read.
#pragma once

#include <clocale>
#include <functional>
#include <memory>

#include "fs/tree/file_tree.h"

struct archive;

namespace ramvol {

class TarWriter {
 public:
  using OutputWriter = std::function<Result<void>(Bytes)>;

  explicit TarWriter(OutputWriter write_output);
  ~TarWriter();

  // Must precede the first member.
  void declare_member_count(std::uint64_t member_count);
  // Starts a member. With a `link_path` it is a hard link to that earlier one. Otherwise
  // write_data() must follow for each range of pages of a regular file. `inode` is no socket.
  Result<void> write_header(const std::string& path, const Inode& inode,
                            const std::string& link_path);
  Result<void> write_data(std::uint64_t offset, Bytes data);
  // Writes the end marker.
  Result<void> finish_stream();
  // Ends the stream so that its reader fails. GNU tar accepts one that only lacks the end marker.
  void abort_stream();

 private:
  Result<void> check_status(std::int64_t status);
  Result<void> skip_to_offset(std::uint64_t offset);

  OutputWriter write_output_;
  std::optional<Error> output_error_;
  std::optional<std::string> headers_;  // Takes the output while a header is written.
  std::string added_records_;           // For the next header.
  std::uint64_t member_offset_ = 0;
  std::uint64_t member_size_ = 0;
  std::uint64_t missing_page_count_ = 0;  // Of the current member's data.
  locale_t utf8_locale_;
  std::unique_ptr<archive, int (*)(archive*)> archive_;
};

}  // namespace ramvol
