#include "sim/check/file_model.h"

#include <algorithm>

namespace ramvol::sim {

FileModel::Versions FileModel::add_version(std::size_t file_index, FileContent content,
                                           Versions preceding_versions) {
  preceding_versions[file_index] = entries_[file_index].size();
  entries_[file_index].push_back({std::move(content), preceding_versions});
  return preceding_versions;
}

void FileModel::acknowledge_versions(const Versions& versions) {
  for (std::size_t file_index = 0; file_index < kFileCount; ++file_index) {
    min_versions_[file_index] = std::max(min_versions_[file_index], versions[file_index]);
  }
}

bool FileModel::observe_content(std::size_t file_index, Version min_version,
                                const FileContent& content) {
  const std::vector<Entry>& entries = entries_[file_index];
  for (Version version = min_version; version < entries.size(); ++version) {
    if (!entries[version].is_refused && entries[version].content == content) {
      acknowledge_versions(entries[version].versions);
      return true;
    }
  }
  return false;
}

}  // namespace ramvol::sim
