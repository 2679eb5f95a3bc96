// A reader that has one stream open, and polls only when a test tells it to.
#pragma once

#include "base/check.h"
#include "sim/cluster/simulated_client.h"

namespace ramvol::sim {

class RegisteredReader {
 public:
  RegisteredReader(Attachment attachment, std::uint64_t stream_id)
      : attachment_(std::move(attachment)), stream_id_(stream_id) {}

  // Runs the simulation until the poll is answered. It reports no write as applied.
  void renew_lease() {
    const auto result = attachment_.get_client().start_operation<SessionPollResult>(
        [this](const auto& callback) { send_poll(SessionPoll::kRenewsLease, 0, callback); });
    RAMVOL_CHECK(result.wait_for_result().value().state == SessionPollResult::State::kLive);
  }

  // Call it only inside the client's process.
  void send_poll(std::uint64_t flags, LogIndex known_index,
                 const Callback<SessionPollResult>& callback) {
    ReaderSessionIo& io = *attachment_.get_volume_io()->get_reader_session_io();
    reader_id_ = reader_id_ != 0 ? reader_id_ : io.generate_reader_id();
    const SessionPoll poll{
        reader_id_, table_id_, ++sequence_, flags | SessionPoll::kStartsSession, {known_index}};
    const InodeRegistration registration{stream_id_, InodeRegistration::kIsOpen};
    io.poll_session(
        poll, {&registration, 1}, /*has_open_files=*/true,
        [=, this](const Result<SessionPollResult>& result) {
          if (result && std::exchange(table_id_, result->table_id) != result->table_id) {
            send_poll(flags, known_index, callback);
          } else {
            callback(result);
          }
        });
  }

 private:
  Attachment attachment_;
  std::uint64_t stream_id_;
  std::uint64_t reader_id_ = 0;
  std::uint64_t table_id_ = 0;
  std::uint64_t sequence_ = 0;
};

}  // namespace ramvol::sim
