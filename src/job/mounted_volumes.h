// The volumes that one `ramvol mount` or `ramvol run` has attached and mounted.
#pragma once

#include <algorithm>
#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <vector>

#include "api/client_stack.h"
#include "api/renewal_thread.h"
#include "base/signals.h"
#include "job/directory_guard.h"
#include "job/job_completion.h"
#include "job/mount_request.h"
#include "job/mount_table_watcher.h"
#include "job/result_file.h"
#include "job/volume_attacher.h"

namespace ramvol {

class MountedVolumes {
 public:
  using SignalHandler = std::function<void(const signalfd_siginfo&)>;

  // From now on the signals that ask for termination are blocked, and go to
  // `signal_handler` while the event loop runs.
  static Result<std::unique_ptr<MountedVolumes>> create(const std::string& config_path,
                                                        SignalHandler signal_handler);

  // Reserves the directories, attaches the volumes concurrently, and mounts them in order. The
  // requests have one busy_timeout, and the order of make_mount_requests(). May return early once
  // is_cancelled() is true.
  Result<void> mount_volumes(const std::vector<MountRequest>& requests,
                             const std::function<bool()>& is_cancelled);

  // Serves all mounts until `condition` holds.
  void serve_until(const std::function<bool()>& condition);
  void serve_for(Duration duration, const std::function<bool()>& is_cancelled);

  // Unmounts and releases every volume, and returns the combined result. Seals and publishes only
  // what `completion` accepts, and only if every volume has saved its changes. An incomplete volume
  // or output is an error, and an incomplete cache a warning. Must be called before the object is
  // destroyed.
  Result<void> unmount_all(const JobCompletion* completion = nullptr);

  [[nodiscard]] std::vector<JobOutput> list_outputs() const;
  [[nodiscard]] bool has_pending_request() const;
  [[nodiscard]] std::vector<JobVolume> list_volumes() const;
  // One for each request of a cache that has got a clone.
  [[nodiscard]] std::vector<CacheResult> list_caches() const;
  // One for each request of an output that has got a volume.
  [[nodiscard]] std::vector<OutputResult> list_named_outputs() const;
  [[nodiscard]] dev_t get_first_device() const { return volumes_.front().mount->get_device(); }
  [[nodiscard]] bool is_connected() const {
    return std::ranges::all_of(volumes_, &JobDirectory::is_connected, &Volume::mount);
  }
  // Returns the request of a mount that another process has unmounted, or null.
  [[nodiscard]] const MountRequest* find_unmounted_request() const;
  // Slower, but also finds a mount that is still in use.
  [[nodiscard]] const MountRequest* find_detached_request() const;
  // Returns the combined causes of the operations that failed because of a volume.
  [[nodiscard]] Result<void> check_operations() const;
  // Must precede check_visibility().
  Result<void> watch_mounts();
  // Fails if another file system has covered a mount, or is mounted inside one, and so may have
  // received the writes to its paths.
  Result<void> check_visibility();
  // Fails if an entry was added to or removed from a directory beneath a mount, as a process does
  // that had entered it before. It can run the loop.
  Result<void> check_covered_directories();
  EventLoop& get_loop() { return stack_->get_loop(); }

 private:
  struct Volume {
    // Returns whether the release deletes it, unless it is sealed.
    [[nodiscard]] bool is_temporary() const;
    [[nodiscard]] bool is_output() const;
    // Returns whether it is sealed and private, and no review has cancelled its publication.
    [[nodiscard]] bool is_publishable() const;
    // Leaves a volume writable, and lets a private one be deleted.
    void cancel_seal();
    // Replaces the generated name of a private volume by its key or by the name of its output.
    [[nodiscard]] Result<void> describe_result(const Result<void>& result) const;

    MountRequest request;
    VolumeRoute route;
    std::shared_ptr<VolumeIo> attachment;
    std::unique_ptr<JobDirectory> mount;  // Null until mount_directory().
    std::optional<JobCache> cache;
    std::optional<NamedOutput> output;
    MountEntry mount_entry;
    PathStatus covered_status{};  // From read_covered_status(), at watch_mounts().
    bool is_local = false;        // The attachment is a LocalVolume.
    bool is_sealed = false;       // By this process.
    bool has_failed_job = false;
    bool has_started_release = false;
    std::optional<Result<void>> release_result;
    bool has_started_publication = false;  // Of a cache.
    std::optional<Result<void>> publication_result;
  };

  struct PendingVolume {
    Volume volume;
    std::shared_ptr<VolumeAttacher> attacher;  // Null until it is started. Refers to `volume`.
    bool forbids_evictions = false;            // Other volumes are requested beside it.
  };

  Result<void> receive_signals(SignalHandler signal_handler);
  // Sets `is_volume_at_fault` if the error is that the volume's contents cannot be read.
  Result<void> mount_directory(Volume& volume, bool& is_volume_at_fault);
  // The same for a directory that is inside no other mount of the job.
  Result<void> prepare_directory(Volume& volume, bool& is_volume_at_fault);
  // Mounts each attached volume whose outer directory is mounted.
  Result<void> mount_attached_volumes();
  void handle_pending_signals();
  // Inspects the directory beneath the mount. The fields whose change does not count are 0.
  Result<PathStatus> read_covered_status(const Volume& volume);

  // In volume_start.cc.

  static Volume make_volume(const MountRequest& request);
  void find_route(PendingVolume& pending, Callback<VolumeRoute> callback);
  void start_attacher(PendingVolume& pending);
  // Starts each one that no earlier pending volume must precede.
  void start_independent_attachers();
  Result<void> check_pending_outputs();
  Result<void> wait_for_directories(const std::vector<MountRequest>& requests,
                                    const std::function<bool()>& is_cancelled);
  // Waits until its attacher is done.
  Volume take_volume(PendingVolume& pending);
  // Removes the first pending volume once its attacher is done, and appends it to volumes_ if it is
  // attached.
  Result<void> accept_first_volume();
  // The same for all pending volumes, so that unmount_all() releases them.
  void cancel_attachers(bool awaits_creations);
  // Of the pending volumes after the first. They can then be requested again.
  void delete_later_clones();
  // Returns whether it has repeated the request.
  bool retry_for_space(PendingVolume& pending);
  // Like accept_first_volume(), but cancels the attacher once is_cancelled() is true.
  Result<void> add_volume(const std::function<bool()>& is_cancelled);
  // Like add_volume(). Fails with kNoQuorum at the timeout of a cache that is not required.
  Result<void> add_clone(const std::function<bool()>& is_cancelled);
  Result<void> check_cache_stall(const CacheRequest& request, Duration stall_time);
  Result<void> add_local_cache(MountRequest request, const Error& cause);
  // For the first pending volume.
  Result<void> mount_cache(const std::function<bool()>& is_cancelled);

  // In volume_release.cc.

  // Cancels the seal and the publication of each output that must not have them. Adds the error of
  // an incomplete volume to `result`, and cancels all of them if that is an error.
  void review_outputs(const JobCompletion* completion, Result<void>& result);
  Result<void> stop_mount(Volume& volume);
  void grow_output(const Volume& volume, std::uint64_t min_size_bytes);
  // Returns a callback that wait_for_calls() awaits.
  Callback<void> track_call(Callback<void> callback = {});
  void wait_for_calls();
  void start_deletion(VolumeId volume_id);
  // Sets volume.release_result, and then starts the deletion of a retired volume.
  void start_release(Volume& volume);
  // Starts it if necessary, and waits for that result.
  Result<void> release_volume(Volume& volume);
  void release_volumes(const JobCompletion* completion, Result<void>& result);
  void start_cache_publication(Volume& volume, PublicationCondition condition);
  Result<void> publish_output(Volume& volume, const JobCompletion& completion);
  void publish_caches(const JobCompletion* completion, Result<void>& result);

  FileDescriptor signal_descriptor_;
  SignalHandler signal_handler_;
  std::unique_ptr<ClientStack> stack_;
  std::unique_ptr<RenewalThread> renewal_thread_;
  std::optional<CallerAffinity> affinity_;
  DirectoryGuard directory_guard_;
  std::unique_ptr<MountTableEvents> table_events_;
  MountTableWatcher mount_table_watcher_;
  std::vector<Volume> volumes_;
  std::list<PendingVolume> pending_volumes_;  // Those that mount_volumes() has yet to add.
  std::size_t pending_call_count_ = 0;        // See track_call().
  JobCacheKeys job_caches_;
  Duration cache_wait_time_{};        // Counts against CloneTimeouts::total_timeout.
  bool lacks_space_ = false;          // A clone then follows all volumes before it.
  bool has_cache_timed_out_ = false;  // The job's further caches then do not wait.
  bool has_cancellation_ = false;     // A signal has asked for termination.
  // Neither the seal of a named volume nor the publication of an output can be undone, so a
  // cancellation after the first of them stops no other.
  bool is_committing_ = false;
};

}  // namespace ramvol
