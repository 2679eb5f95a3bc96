// What a reader of a volume's file names may see. For each name the model keeps every content that
// a writer has tried to give it, in order, and the oldest one that a read beginning now may return.
//
// It checks the prefix rule: whoever sees a change must also see the earlier changes of that
// writer.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

namespace ramvol::sim {

inline constexpr std::size_t kFileCount = 4;

using FileContent = std::optional<std::string>;  // Empty if the name does not exist.

class FileModel {
 public:
  using Version = std::size_t;
  using Versions = std::array<Version, kFileCount>;

  FileModel() { entries_.fill(std::vector<Entry>(1)); }

  // Call it before the change is submitted. Returns `preceding_versions` with the new one.
  Versions add_version(std::size_t file_index, FileContent content, Versions preceding_versions);
  // These changes were acknowledged, so no later read may see an earlier version.
  void acknowledge_versions(const Versions& versions);
  // The change was refused, so no later read may see it.
  void refuse_version(std::size_t file_index, Version version) {
    entries_[file_index][version].is_refused = true;
  }

  // Call it when a read begins, and pass the result to observe_content().
  [[nodiscard]] Version get_min_version(std::size_t file_index) const {
    return min_versions_[file_index];
  }
  // Returns false if no version from `min_version` on has `content`.
  [[nodiscard]] bool observe_content(std::size_t file_index, Version min_version,
                                     const FileContent& content);

 private:
  struct Entry {
    FileContent content;
    Versions versions{};  // Of all names, for the writer of this one.
    bool is_refused = false;
  };

  std::array<std::vector<Entry>, kFileCount> entries_;
  Versions min_versions_{};
};

}  // namespace ramvol::sim
