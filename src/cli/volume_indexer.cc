#include "cli/volume_indexer.h"

#include <algorithm>
#include <ctime>

#include "fs/file_system.h"

namespace ramvol {
namespace {

// A mount loads a shorter journal in a few milliseconds.
constexpr std::uint64_t kMinIndexedJournalBytes = 256 * kKiB;

// Returns the result of `use_volume`. After a failed release the attachment lapses.
template <typename T, typename UseVolume>
Result<T> run_attached(ClientStack& stack, AttachRequest request, UseVolume use_volume) {
  const auto volume = stack.wait_for_result<std::shared_ptr<VolumeIo>>([&](auto callback) {
    stack.get_data_client().attach(std::move(request), std::move(callback));
  });
  RAMVOL_RETURN_IF_ERROR(volume);
  Result<T> result = use_volume(*volume);
  if (result || result.error().code != ErrorCode::kNoQuorum) {
    std::ignore = stack.wait_for_result<void>(
        [&](auto callback) { (*volume)->release_async(std::move(callback)); });
  }
  return result;
}

// A checkpoint can be compressed, so any volume that has one counts as large.
Result<bool> needs_index(ClientStack& stack, VolumeIo& volume) {
  return stack.wait_for_result<bool>([&](const Callback<bool>& callback) {
    const ReadRequest request{
        .extents = {{kSuperblockStreamId, 0, sizeof(Superblock)},
                    {get_journal_stream_id(/*epoch=*/0), kMinIndexedJournalBytes, kPageSize}}};
    volume.read_async(request, [callback](const Result<ReadResult>& result) {
      callback(result.map([](const ReadResult& read) {
        const Result<Superblock> superblock =
            decode_superblock(read.data.first(sizeof(Superblock)));
        return !read.is_sealed && superblock &&
               (superblock->epoch > 0 ||
                std::ranges::any_of(read.data.last(kPageSize),
                                    [](std::byte value) { return value != std::byte{0}; }));
      }));
    });
  });
}

// A failure, such as that of a layer, only leaves the volume without an index.
Result<void> write_index(ClientStack& stack, const std::shared_ptr<VolumeIo>& volume) {
  FileSystem file_system(volume, {.get_time = [&] { return stack.get_loop().get_time(); },
                                  .get_wall_time = [] { return Timestamp{std::time(nullptr)}; },
                                  .reads_index = true,
                                  .keeps_root_directory = true});
  if (stack.wait_for_result<void>(
          [&](const auto& callback) { file_system.load_metadata(callback); })) {
    std::ignore = stack.wait_for_result<void>(
        [&](const auto& callback) { file_system.write_index(callback); });
  }
  return {};
}

}  // namespace

Result<Duration> index_volume(ClientStack& stack, const VolumeRoute& route, Duration busy_timeout) {
  if (route.parameters.kind != VolumeKind::kFiles) {
    return busy_timeout;
  }
  const Time start_time = stack.get_loop().get_time();
  const Result<bool> is_needed = run_attached<bool>(
      stack, {.route = route}, [&](const auto& volume) { return needs_index(stack, *volume); });
  const Result<void> result =
      is_needed.value_or(false)
          ? run_attached<void>(stack,
                               {.route = route, .is_writer = true, .busy_timeout = busy_timeout},
                               [&](const auto& volume) { return write_index(stack, volume); })
          : is_needed.map([](bool) {});
  if (!result &&
      (result.error().code == ErrorCode::kBusy || result.error().code == ErrorCode::kNoQuorum)) {
    return tl::unexpected(result.error());
  }
  return busy_timeout - std::min(busy_timeout, stack.get_loop().get_time() - start_time);
}

}  // namespace ramvol
