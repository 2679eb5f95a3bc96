#include "sim/check/file_model.h"

#include <algorithm>

namespace ramvol::sim {

FileModel::Version FileModel::add_version(FileContent content) {
  versions_.push_back({std::move(content)});
  return versions_.size() - 1;
}

void FileModel::acknowledge_version(Version version) {
  min_version_ = std::max(min_version_, version);
}

bool FileModel::observe_content(Version min_version, const FileContent& content) {
  for (Version version = min_version; version < versions_.size(); ++version) {
    if (!versions_[version].is_refused && versions_[version].content == content) {
      acknowledge_version(version);
      return true;
    }
  }
  return false;
}

}  // namespace ramvol::sim
