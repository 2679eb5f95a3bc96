#include "mount/mount.h"

#include <utility>

#include "base/check.h"
#include "base/error.h"
#include "mount/private/private_mount.h"
#include "mount/reader/reader_mount.h"
#include "mount/writer/writer_mount.h"

namespace ramvol {

Mount::Mount(EventLoop& loop, CallerAffinity& affinity, std::shared_ptr<VolumeIo> volume,
             MountOptions options, ErrorHandler error_handler)
    : context_{loop, affinity, std::move(options), std::move(volume), std::move(error_handler),
               this} {}

Mount::~Mount() { RAMVOL_CHECK(!backend_, "directory={}", context_.options.directory); }

Result<void> Mount::start() {
  Result<std::unique_ptr<MountBackend>> backend =
      context_.volume->get_info().writer_term == 0 ? ReaderMount::create(context_)
      : context_.options.is_private                ? PrivateMount::create(context_)
                                                   : WriterMount::create(context_);
  RAMVOL_RETURN_IF_ERROR(backend);
  RAMVOL_RETURN_IF_ERROR((*backend)->start());
  backend_ = std::move(*backend);
  context_.loop.add_poller(*this);
  return {};
}

Time Mount::poll() {
  report_errors();
  return backend_->poll();
}

void Mount::report_errors() {
  FileSystem& file_system = *backend_->file_system;
  const Result<void> failure = file_system.check_failure();
  const std::optional<Error>& read_error = file_system.get_last_error();
  last_error_ = failure ? file_system.get_call_error() : failure.error();
  if (failure && !read_error) {
    return;
  }
  const Error& error = failure ? *read_error : failure.error();
  if (std::exchange(reported_code_, error.code) != error.code) {
    context_.error_handler(error);
  }
}

Result<void> Mount::stop() {
  Result<void> result = backend_ ? backend_->stop() : Result<void>();
  destroy_backend();
  return result;
}

Result<void> Mount::stop_for_sealing() {
  backend_->file_system->delete_old_orphans();
  const Result<void> result = backend_->stop().and_then([&] {
    return run_until_complete(context_.loop, [&](const Callback<void>& callback) {
      backend_->file_system->write_index(callback);
    });
  });
  destroy_backend();
  return result;
}

Result<CloneSummary> Mount::stop_for_publishing() {
  CloneSummary summary;
  const Result<void> result = backend_->stop().and_then([&] {
    return run_until_complete(context_.loop, [&](const Callback<void>& callback) {
      backend_->file_system->finish_clone(
          [&summary, callback](const Result<CloneSummary>& outcome) {
            callback(outcome.map([&](const CloneSummary& value) { summary = value; }));
          });
    });
  });
  destroy_backend();
  return result.map([&] { return summary; });
}

void Mount::destroy_backend() {
  if (backend_) {
    context_.loop.remove_poller(*this);
    had_writable_files_ = backend_->has_writable_files();
    backend_.reset();
  }
}

}  // namespace ramvol
