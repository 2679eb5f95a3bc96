// Implements RegistrationIo for one attachment. It has a channel of its own, so that a query which
// the leader holds does not count as an outage of the attachment.
#pragma once

#include "client/channel.h"
#include "wire/legacy_registration.h"

namespace ramvol {

// Create it with std::make_shared. Calls in flight keep it alive.
class RegistrationClient final : public RegistrationIo,
                                 public std::enable_shared_from_this<RegistrationClient> {
 public:
  RegistrationClient(Dispatcher& dispatcher, std::shared_ptr<Channel> attachment_channel)
      : dispatcher_(dispatcher), attachment_channel_(std::move(attachment_channel)) {}

  void record_write_response(const ClientResponse& response);
  // Returns Call::spent_time for a writer's next request. Its system call may just have waited for
  // readers, and an outage during that wait counts toward the same timeout.
  [[nodiscard]] Duration get_spent_time() const;

  void report_files(StreamRanges ranges, LogIndex current_index, bool renews_lease,
                    Callback<std::optional<LogIndex>> callback) override;
  [[nodiscard]] FlaggedWrites get_flagged_writes() const override { return flagged_writes_; }
  void await_readers(const ReaderQuery& query, Callback<bool> callback) override;
  void list_registered_streams(Callback<RegisteredStreams> callback) override;

 private:
  // A leader that does not know `type` gives an empty reply.
  void submit_call(RequestType type, std::initializer_list<Bytes> trailer,
                   Callback<Reply> callback);

  Dispatcher& dispatcher_;
  std::shared_ptr<Channel> attachment_channel_;
  std::shared_ptr<Channel> channel_;  // From the first call.
  FlaggedWrites flagged_writes_;
  ReaderReport report_;        // The last one.
  Time digest_expiry_time_{};  // Until then the committed digest is sure to include this reader.
};

}  // namespace ramvol
