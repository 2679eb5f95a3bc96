// What a reader of one file name may see. The model keeps every content that a writer has tried to
// give the name, in order, and the oldest one that a read beginning now may still return.
#pragma once

#include <optional>
#include <string>
#include <vector>

namespace ramvol::sim {

using FileContent = std::optional<std::string>;  // Empty if the name does not exist.

class FileModel {
 public:
  using Version = std::size_t;

  // Call it before the change is submitted.
  Version add_version(FileContent content);
  // The change was acknowledged, so no later read may see an earlier version.
  void acknowledge_version(Version version);
  // The change was refused, so no later read may see it.
  void refuse_version(Version version) { versions_[version].is_refused = true; }

  // Call it when a read begins, and pass the result to observe_content().
  [[nodiscard]] Version get_min_version() const { return min_version_; }
  // Returns false if no version from `min_version` on has `content`.
  [[nodiscard]] bool observe_content(Version min_version, const FileContent& content);

 private:
  struct Entry {
    FileContent content;
    bool is_refused = false;
  };

  std::vector<Entry> versions_{1};
  Version min_version_ = 0;
};

}  // namespace ramvol::sim
