// Carries one attachment's requests about readers. They have a channel of their own, so that a
// request which the leader keeps does not count as an outage of the attachment.
#pragma once

#include "base/feature_level.h"
#include "client/channel.h"

namespace ramvol {

// Create it with std::make_shared. Calls in flight keep it alive.
class ReaderChannel : public std::enable_shared_from_this<ReaderChannel> {
 public:
  // `feature_level` is from a response of the group, or 0.
  ReaderChannel(Dispatcher& dispatcher, std::shared_ptr<Channel> attachment_channel,
                std::uint32_t feature_level)
      : dispatcher_(dispatcher),
        attachment_channel_(std::move(attachment_channel)),
        feature_level_(feature_level) {}

  // Returns another channel of the same attachment.
  [[nodiscard]] std::shared_ptr<ReaderChannel> create_sibling() const {
    return std::make_shared<ReaderChannel>(dispatcher_, attachment_channel_, feature_level_);
  }

  // Passes a reply with Verdict::kOk to `callback`, or an error.
  void submit_call(Call call, std::initializer_list<Bytes> trailer, Callback<Reply> callback);
  // Returns Call::spent_time for a writer's next request. Its system call may just have waited for
  // readers, and an outage during that wait counts toward the same timeout.
  [[nodiscard]] Duration get_spent_time() const;
  [[nodiscard]] Dispatcher& get_dispatcher() const { return dispatcher_; }
  [[nodiscard]] Time get_time() const { return dispatcher_.get_runtime().get_time(); }
  [[nodiscard]] tl::unexpected<Error> make_malformed_error(RequestType type) const;

 private:
  [[nodiscard]] Error add_level_hint(Error error) const;

  Dispatcher& dispatcher_;
  std::shared_ptr<Channel> attachment_channel_;
  std::shared_ptr<Channel> channel_;  // From the first call.
  std::uint32_t feature_level_;
};

}  // namespace ramvol
