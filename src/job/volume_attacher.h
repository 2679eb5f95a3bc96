// Looks up or creates the volume of one mount, and attaches it. It works in the callbacks of the
// event loop, so the volumes of a job share their round trips. Not thread-safe.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "api/renewal_thread.h"
#include "job/mount_request.h"

namespace ramvol {

class VolumeAttacher : public std::enable_shared_from_this<VolumeAttacher> {
 public:
  using RouteFinder = std::function<void(Callback<VolumeRoute>)>;

  // `request` and whatever `find_route` uses must stay valid until is_done().
  VolumeAttacher(ClientStack& stack, RenewalThread& renewal_thread, const MountRequest& request,
                 RouteFinder find_route);

  void start_attaching();

  // Ends all retries. Only its holder deletes a volume of --rm, so that creation still gets
  // kCancellationDelay, and with `awaits_creation` so does any other. No attach is abandoned, since
  // its grant would keep the next writer waiting, except for that of an optional cache.
  void cancel_attaching(bool awaits_creation);

  [[nodiscard]] bool is_done() const { return step_ == Step::kDone; }
  [[nodiscard]] bool is_awaiting_root() const { return step_ == Step::kLookup; }

  // These three are final once is_done(). After a cancellation the result is no error, and the
  // attachment may be null.
  [[nodiscard]] const Result<void>& get_result() const { return result_; }
  [[nodiscard]] const VolumeRoute& get_route() const { return attach_request_.route; }
  [[nodiscard]] const std::shared_ptr<VolumeIo>& get_attachment() const { return attachment_; }

 private:
  enum class Step : std::uint8_t { kLookup, kAttach, kBackoff, kDone };

  static constexpr Duration kCancellationDelay = 2s;

  // The callback does nothing once this object is done or destroyed.
  template <typename T>
  Callback<T> bind_handler(void (VolumeAttacher::*handler)(Result<T>));

  [[nodiscard]] Time get_running_time() const;
  [[nodiscard]] Duration get_busy_time_left() const;
  void start_lookup();
  void handle_route(Result<VolumeRoute> route);
  void start_attach();
  void handle_attachment(Result<std::shared_ptr<VolumeIo>> attachment);
  void handle_error(Error error, bool has_route);
  void finish_attaching(Result<void> result);

  ClientStack& stack_;
  RenewalThread& renewal_thread_;
  const MountRequest& request_;
  RouteFinder find_route_;
  TimerQueue timers_;
  Step step_ = Step::kLookup;
  bool is_cancelled_ = false;
  int lookup_count_ = 0;
  Time start_time_{};
  Time lookup_time_{};  // Of the start of the latest one.
  TimerId cancellation_timer_;
  AttachRequest attach_request_;
  std::shared_ptr<VolumeIo> attachment_;
  Result<void> result_;
};

}  // namespace ramvol
