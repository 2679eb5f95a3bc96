// What an attachment offers to the file system for the sessions of readers (wire/reader_session.h).
#pragma once

#include <span>
#include <vector>

#include "ramvol/volume_io.h"
#include "wire/read_lease_io.h"

namespace ramvol {

// The answer to a HoldQuery. Its times are on the client's clock.
struct ReaderHolds {
  std::vector<InodeHold> inodes;
  LogIndex passed_index = 0;  // See HoldListHeader.
  bool has_unknown_holds = false;
  // Each reader with a hold that is not HoldKind::kRevocable still had it at this time.
  Time confirmation_time{};
};

// No callback runs inside its call.
class ReaderSessionIo {
 public:
  // The log indexes of this writer's latest acknowledged writes with each ClientResponse flag.
  struct FlaggedWrites {
    LogIndex has_readers = 0;  // Or any of the reader_flags.
    LogIndex has_registrations = 0;
    LogIndex has_registered_stream = 0;
    LogIndex has_missing_readers = 0;
  };

  virtual ~ReaderSessionIo() = default;

  // For a reader, which may have two polls in flight. With `has_open_files`, a late poll is
  // repeated on a second connection.
  virtual std::uint64_t generate_reader_id() = 0;
  virtual void poll_session(const SessionPoll& poll,
                            std::span<const InodeRegistration> registrations, bool has_open_files,
                            Callback<SessionPollResult> callback) = 0;
  // The lease sends nothing until it is asked for a stream. `listener` must outlive it.
  virtual std::shared_ptr<ReadLeaseIo> create_read_lease(LeaseListener& listener) = 0;

  // For a writer.
  [[nodiscard]] virtual FlaggedWrites get_flagged_writes() const = 0;
  // Returns whether no reader can use a state of the inode from before the write. The leader waits
  // up to 1 s for that, and as long for the readers of an urgent HoldQuery.
  virtual void await_readers(const ReaderQuery& query, Callback<bool> callback) = 0;
  virtual void list_holds(const HoldQuery& query, Callback<ReaderHolds> callback) = 0;
};

}  // namespace ramvol
