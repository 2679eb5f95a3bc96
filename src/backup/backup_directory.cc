#include "backup/backup_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <regex>
#include <set>

#include "base/error.h"
#include "base/small_file.h"

namespace ramvol {
namespace {

namespace fs = std::filesystem;

constexpr const char* kManifestName = "manifest";
constexpr const char* kUnfinishedManifestName = "manifest.unfinished";

using StreamFile = std::unique_ptr<std::FILE, int (*)(std::FILE*)>;

std::string get_image_name(std::uint64_t volume_id) {
  return fmt::format("{:016x}.pages", volume_id);
}

bool is_unfinished_backup_file(const fs::path& path) {
  static const std::regex image_name(R"([0-9a-f]{16}\.pages)");
  const std::string name = path.filename();
  return name == kUnfinishedManifestName || std::regex_match(name, image_name);
}

Result<std::vector<fs::path>> list_backup_files(const fs::path& directory) {
  std::vector<fs::path> paths;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); !error && entry != fs::directory_iterator();
       entry.increment(error)) {
    paths.push_back(entry->path());
  }
  if (error) {
    return make_error(ErrorCode::kSystem, "cannot list directory={}: {}", directory.string(),
                      error.message());
  }
  return paths;
}

// The files hold the data of every tenant, so only their owner may read them.
Result<void> write_backup_file(const fs::path& path,
                               const std::function<Result<void>(std::FILE*)>& write_contents) {
  FileDescriptor descriptor(
      open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_NOFOLLOW | O_CLOEXEC, S_IRUSR | S_IWUSR));
  std::vector<char> buffer(256 * kKiB);
  StreamFile file(descriptor.is_valid() ? fdopen(descriptor.get(), "w") : nullptr, std::fclose);
  if (!file) {
    return make_system_error("create " + path.string());
  }
  descriptor.release();
  std::setvbuf(file.get(), buffer.data(), _IOFBF, buffer.size());
  RAMVOL_RETURN_IF_ERROR(write_contents(file.get()));
  return std::fclose(file.release()) == 0 ? Result<void>()
                                          : make_system_error("write " + path.string());
}

}  // namespace

Result<std::unique_ptr<BackupWriter>> BackupWriter::create(const fs::path& directory) {
  if (mkdir(directory.c_str(), S_IRWXU) != 0 && errno != EEXIST) {
    return make_system_error("create directory=" + directory.string());
  }
  FileDescriptor descriptor(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!descriptor.is_valid()) {
    return make_system_error("open directory=" + directory.string());
  }
  if (flock(descriptor.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
    return make_error(ErrorCode::kBusy, "another backup is writing to directory={}",
                      directory.string());
  }
  const Result<std::vector<fs::path>> paths = list_backup_files(directory);
  RAMVOL_RETURN_IF_ERROR(paths);
  if (const auto path = std::ranges::find_if_not(*paths, is_unfinished_backup_file);
      path != paths->end()) {
    return make_error(ErrorCode::kAlreadyExists,
                      "{} exists; give each backup a new or empty directory", path->string());
  }
  std::unique_ptr<BackupWriter> writer(new BackupWriter(directory, std::move(descriptor)));
  writer->remove_images_except({});
  return writer;
}

BackupWriter::~BackupWriter() {
  if (!is_finished_) {
    unlinkat(descriptor_.get(), kManifestName, 0);
    remove_images_except({});
  }
}

void BackupWriter::remove_images_except(const BackupManifest& manifest) const {
  std::set<std::string> kept_names;
  for (const BackupTenant& tenant : manifest.tenants) {
    for (const BackupVolume& volume : tenant.volumes) {
      kept_names.insert(get_image_name(volume.id));
    }
  }
  for (const fs::path& path : list_backup_files(directory_).value_or(std::vector<fs::path>())) {
    if (is_unfinished_backup_file(path) && !kept_names.contains(path.filename())) {
      unlink(path.c_str());
    }
  }
}

Result<ImageSummary> BackupWriter::write_image(
    std::uint64_t volume_id, const std::function<Result<void>(PageImageWriter&)>& write_pages) {
  ImageSummary summary;
  return write_backup_file(
             directory_ / get_image_name(volume_id),
             [&](std::FILE* file) {
               PageImageWriter writer(file);
               return write_pages(writer).map([&] { summary = writer.get_summary(); });
             })
      .map([&] { return summary; });
}

// syncfs() saves all images at once, and the directory's own entry too. It also reports each failed
// write-back since the directory was opened.
Result<void> BackupWriter::finish_backup(const BackupManifest& manifest) {
  remove_images_except(manifest);
  const std::string text = encode_manifest(manifest);
  if (text.size() > kMaxManifestBytes) {
    return make_error(ErrorCode::kInvalidArgument, "the manifest has {} bytes, but the limit is {}",
                      text.size(), kMaxManifestBytes);
  }
  RAMVOL_RETURN_IF_ERROR(decode_manifest(text));
  RAMVOL_RETURN_IF_ERROR(
      write_backup_file(directory_ / kUnfinishedManifestName, [&](std::FILE* file) {
        return std::fwrite(text.data(), text.size(), 1, file) == 1
                   ? Result<void>()
                   : make_system_error("write the manifest");
      }));
  const int descriptor = descriptor_.get();
  if (syncfs(descriptor) != 0 ||
      renameat(descriptor, kUnfinishedManifestName, descriptor, kManifestName) != 0 ||
      fsync(descriptor) != 0) {
    return make_system_error("save directory=" + directory_.string());
  }
  is_finished_ = true;
  return {};
}

Result<BackupManifest> read_backup_manifest(const fs::path& directory) {
  const fs::path path = directory / kManifestName;
  if (std::error_code error; !fs::is_regular_file(path, error) &&
                             fs::is_directory(directory, error) &&
                             access(directory.c_str(), X_OK) == 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "directory={} has no manifest, so it holds no backup or an interrupted one",
                      directory.string());
  }
  std::error_code size_error;
  const Result<std::string> text =
      read_small_file(path, "manifest",
                      std::min<std::uintmax_t>(fs::file_size(path, size_error), kMaxManifestBytes));
  RAMVOL_RETURN_IF_ERROR(text);
  return decode_manifest(*text).map_error([&](const Error& error) {
    return Error{error.code, fmt::format("{} is unusable: {}", path.string(), error.message)};
  });
}

Result<void> read_backup_image(const fs::path& directory, const BackupVolume& volume,
                               const PageVisitor& visit_page) {
  const fs::path path = directory / get_image_name(volume.id);
  const auto make_image_error = [&](const Error& cause) {
    return make_error(cause.code, "{}, the image of {}, is unusable: {}", path.string(),
                      volume.name.empty() ? "a layer" : "volume=" + volume.name, cause.message);
  };
  if (std::error_code error; !fs::is_regular_file(path, error)) {
    return make_image_error({ErrorCode::kInvalidArgument, "it is missing, or no regular file"});
  }
  std::vector<char> buffer(256 * kKiB);
  const StreamFile file(std::fopen(path.c_str(), "re"), std::fclose);
  if (!file) {
    return make_system_error("open " + path.string());
  }
  std::setvbuf(file.get(), buffer.data(), _IOFBF, buffer.size());
  Result<void> visit_result;
  const Result<void> result =
      read_page_image(file.get(), volume.image, [&](PageKey key, Bytes data) -> Result<void> {
        if (volume.is_block &&
            (key.stream_id != 0 || key.page_number * kPageSize + data.size() > volume.size_bytes)) {
          return make_error(ErrorCode::kInvalidArgument, "a page is outside size_bytes={}",
                            volume.size_bytes);
        }
        return visit_result = visit_page(key, data);
      });
  return result || !visit_result ? result : make_image_error(result.error());
}

}  // namespace ramvol
