#include "mount/reader/reader_mount.h"

#include <utility>

#include "base/error.h"
#include "mount/common_handlers.h"
#include "mount/sealed/sealed_mount.h"

namespace ramvol {
namespace {

// After this, the session of an ending reader is left to expire.
constexpr Duration kSessionEndTimeout = 500ms;

}  // namespace

Result<std::unique_ptr<MountBackend>> ReaderMount::create(const MountContext& context) {
  // The fork precedes the load, so that the child holds no copy of the metadata.
  const bool is_sealed = dynamic_cast<const ClockedVolumeIo&>(*context.volume).has_seen_seal();
  Result<std::unique_ptr<PageWatchdog>> watchdog = is_sealed ? nullptr : PageWatchdog::start();
  RAMVOL_RETURN_IF_ERROR(watchdog);
  auto file_system = std::make_unique<FileSystem>(
      context.volume,
      FileSystemOptions{.get_time = [&loop = context.loop] { return loop.get_time(); },
                        .reads_index = true});
  RAMVOL_RETURN_IF_ERROR(run_until_complete(context.loop, [&](Callback<void> callback) {
    file_system->load_metadata(std::move(callback));
  }));
  if (file_system->is_sealed()) {
    return std::make_unique<SealedMount>(context, std::move(file_system));
  }
  if (!*watchdog) {
    watchdog = PageWatchdog::start();
    RAMVOL_RETURN_IF_ERROR(watchdog);
  }
  return std::unique_ptr<MountBackend>(
      new ReaderMount(context, std::move(file_system), std::move(*watchdog)));
}

ReaderMount::ReaderMount(const MountContext& context,
                         std::unique_ptr<FileSystem> loaded_file_system,
                         std::unique_ptr<PageWatchdog> watchdog)
    : MountBackend(context, CacheTimeouts()),
      error_handler_(context.error_handler),
      watchdog_(std::move(watchdog)),
      reader_session_(*loaded_file_system) {
  file_system = std::move(loaded_file_system);
}

// stop() has dropped the pages. The watchdog's descriptor would keep the connection open.
ReaderMount::~ReaderMount() {
  file_system.reset();
  inode_updater.reset();
  probes.reset();
  unwatch_requests();
  watchdog_->kill_child();
  session.reset();
  loop.unwatch_descriptor(watchdog_->get_descriptor());
}

Result<void> ReaderMount::start() {
  RAMVOL_RETURN_IF_ERROR(run_until_complete(
      loop, [this](Callback<void> callback) { reader_session_.start(std::move(callback)); }));
  if (options.has_read_lease) {
    file_system->get_lease().lease_tree();
  }
  const Result<void> result = start_serving();
  if (!result) {
    end_reader_session();
  }
  return result;
}

// A session that is left to time out would delay the writer.
void ReaderMount::end_reader_session() {
  reader_session_.stop();
  for (const Time deadline = loop.get_time() + kSessionEndTimeout;
       !reader_session_.has_ended() && loop.get_time() < deadline;) {
    loop.run_once(1ms);
  }
}

Result<void> ReaderMount::start_serving() {
  fuse_lowlevel_ops operations = make_read_only_operations();
  add_reader_handlers(operations);
  add_probe_handlers(operations, *this);
  RAMVOL_RETURN_IF_ERROR(mount_directory(operations));
  Result<std::unique_ptr<MountAccess>> access =
      MountAccess::create(loop, *options.table_events, session->get_descriptor(),
                          session->get_block_mount(), options.directory);
  RAMVOL_RETURN_IF_ERROR(access);
  probes = std::make_unique<ProbePool>(loop, affinity, std::move(*access));
  RAMVOL_RETURN_IF_ERROR(watch_requests());
  Result<std::unique_ptr<PageInvalidator>> invalidator =
      PageInvalidator::create(loop, session->get_descriptor(), watchdog_->get_descriptor());
  RAMVOL_RETURN_IF_ERROR(invalidator);
  RAMVOL_RETURN_IF_ERROR(watchdog_->share_connection(session->get_descriptor()));
  probes->share_descriptor(watchdog_->get_descriptor());
  inode_updater = std::make_unique<InodeUpdater>(loop, *file_system, reader_session_, *prefetcher,
                                                 *session, *probes, *watchdog_,
                                                 std::move(*invalidator), options.lease_observer);
  RAMVOL_RETURN_IF_ERROR(
      loop.watch_descriptor(watchdog_->get_descriptor(), [this] { handle_watchdog_exit(); }));
  return {};
}

// Nothing would drop the pages if the mount were killed or paused too.
void ReaderMount::handle_watchdog_exit() {
  loop.unwatch_descriptor(watchdog_->get_descriptor());
  if (!file_system->is_sealed()) {
    inode_updater->get_page_reader().disable_cache();
    error_handler_(make_error(ErrorCode::kSystem,
                              "the process ramvol-watchdog of directory={} has ended, so its "
                              "mappings raise SIGBUS. Mount it again",
                              options.directory)
                       .value());
  }
}

Time ReaderMount::poll() {
  return std::min({probes->poll(), file_system->poll(), inode_updater->poll(), session->poll()});
}

Result<void> ReaderMount::stop() {
  while (!inode_updater->stop()) {
    loop.run_once(1ms);
  }
  refuses_reads = true;
  while (!probes->is_idle()) {
    loop.run_once();
  }
  end_reader_session();
  return drain_requests();
}

}  // namespace ramvol
