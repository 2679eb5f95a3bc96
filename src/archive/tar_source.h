// An uncompressed tar stream as the source of an import: ustar, pax or GNU tar's own format.
//
// The stream is untrusted. No path may be absolute, contain "..", or lead through anything but a
// directory, and the stream must end with the marker of its format. A later member replaces an
// earlier one of the same path, as in an extraction.
#pragma once

#include <functional>

#include "fs/import/volume_builder.h"

namespace ramvol {

class TarSource : public TreeSource {
 public:
  // Returns how many bytes it has stored in its argument, which is 0 only at the end of the input.
  using InputReader = std::function<Result<std::size_t>(MutableBytes)>;

  // `default_directory` is for the root and for other directories that have no member. Its
  // change_time is also that of each member without one.
  TarSource(InputReader read_input, const InodeAttributes& default_directory)
      : read_input_(std::move(read_input)), default_directory_(default_directory) {}

  Result<void> read_tree(VolumeBuilder& builder) override;

 private:
  InputReader read_input_;
  InodeAttributes default_directory_;
};

}  // namespace ramvol
