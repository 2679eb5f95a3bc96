// Implements ReaderSessionIo for one attachment.
#pragma once

#include "client/read_lease.h"
#include "wire/reader_session_io.h"

namespace ramvol {

// Create it with std::make_shared. Calls in flight keep it alive.
class ReaderSessionClient final : public ReaderSessionIo,
                                  public std::enable_shared_from_this<ReaderSessionClient> {
 public:
  explicit ReaderSessionClient(std::shared_ptr<ReaderChannel> channel)
      : channel_(std::move(channel)) {}

  void close_read_leases();
  void record_write_response(const ClientResponse& response);
  [[nodiscard]] Duration get_spent_time() const { return channel_->get_spent_time(); }
  // Returns whether polls keep the volume's ttl from running, so that no renewal is needed.
  [[nodiscard]] bool is_polling() const { return channel_->get_time() < polling_end_time_; }

  std::uint64_t generate_reader_id() override;
  void poll_session(const SessionPoll& poll, std::span<const InodeRegistration> registrations,
                    bool has_open_files, Callback<SessionPollResult> callback) override;
  std::shared_ptr<ReadLeaseIo> create_read_lease(LeaseListener& listener) override;
  [[nodiscard]] FlaggedWrites get_flagged_writes() const override { return flagged_writes_; }
  void await_readers(const ReaderQuery& query, Callback<bool> callback) override;
  void list_holds(const HoldQuery& query, Callback<ReaderHolds> callback) override;

 private:
  Result<SessionPollResult> handle_poll_reply(const SessionPoll& poll, Reply reply);
  // Adds the holds from query.first_inode_id on to `holds`.
  void list_session_holds(const HoldQuery& query, ReaderHolds holds,
                          const Callback<ReaderHolds>& callback);

  std::shared_ptr<ReaderChannel> channel_;
  std::vector<std::weak_ptr<ReadLease>> read_leases_;
  FlaggedWrites flagged_writes_;
  Time polling_end_time_{};
};

}  // namespace ramvol
