// The file in which a backup stores the pages of one volume. docs/design/backups.md has the format.
#pragma once

#include <cstdio>
#include <functional>

#include "base/bytes.h"
#include "ramvol/error.h"
#include "wire/batch.h"

namespace ramvol {

// Identifies the contents of an image. The manifest stores it.
struct ImageSummary {
  std::uint64_t page_count = 0;
  std::uint64_t file_bytes = 0;
  std::uint64_t digest = 0;  // Of the pages' checksums, in their order.

  bool operator==(const ImageSummary&) const = default;
};

class PageImageWriter {
 public:
  // Without a `file`, it only computes the summary.
  explicit PageImageWriter(std::FILE* file) : file_(file) {}

  // The keys must ascend.
  Result<void> write_page(PageKey key, Bytes page);

  [[nodiscard]] const ImageSummary& get_summary() const { return summary_; }

 private:
  std::FILE* file_;
  ImageSummary summary_;
};

// `data` is the start of the page, and is not empty. The rest is zeros.
using PageVisitor = std::function<Result<void>(PageKey key, Bytes data)>;

// Visits each page after checking it. The file is untrusted: one that is truncated, damaged or not
// the `expected` one gives kInvalidArgument, possibly after the last page.
Result<void> read_page_image(std::FILE* file, const ImageSummary& expected,
                             const PageVisitor& visit_page);

}  // namespace ramvol
