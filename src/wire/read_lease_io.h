// What a read attachment offers to a cache that answers under a read lease (wire/read_lease.h).
// Every time is on the client's clock.
#pragma once

#include <span>

#include "wire/read_lease.h"

namespace ramvol {

class LeaseListener {
 public:
  struct Notice {
    // The changes of earlier notices came from another leader's log. Those that are committed are
    // named again, or are within ReadLeaseIo::get_min_index().
    bool replaces_changes = false;
    bool has_unnamed_changes = false;  // Any leased stream may change, up to last_index.
    LogIndex last_index = 0;
    std::span<const LeasedChange> changes;  // Some may repeat those of the previous notice.
    Bytes payload;
  };

  virtual ~LeaseListener() = default;

  // Once this has returned, no read may use what the notice outdates. If something outside the
  // process still can, it returns false, and calls ReadLeaseIo::acknowledge_notice() later.
  virtual bool handle_notice(const Notice& notice) = 0;
  // Returns the streams whose written bytes the notices of ReadLeaseIo::lease_volume() have.
  [[nodiscard]] virtual StreamInterval get_followed_streams() const { return {}; }
};

// A copy of a leased stream may answer a read while is_valid(), if its log index is at least
// get_min_index(), and no notice has named a later change of it. Destroying this without
// end_lease() leaves the lease to expire.
class ReadLeaseIo {
 public:
  virtual ~ReadLeaseIo() = default;

  // Asks for a lease on every stream, for as long as the leader grants that.
  virtual void lease_volume() = 0;
  // Does nothing while is_full().
  virtual void add_stream(std::uint64_t stream_id) = 0;
  virtual void remove_stream(std::uint64_t stream_id) = 0;
  // Ends the lease for good. Calls `callback` once the leader has answered, or the poll has failed.
  virtual void end_lease(std::function<void()> callback) = 0;

  // Reports that nothing uses what the notices so far outdate.
  virtual void acknowledge_notice() = 0;

  [[nodiscard]] virtual bool covers_volume() const = 0;
  [[nodiscard]] virtual bool covers_stream(std::uint64_t stream_id) const = 0;
  // Returns whether the streams fill a poll, and the leader refuses a lease on the whole volume.
  // The holder must then remove some.
  [[nodiscard]] virtual bool is_full() const = 0;
  // Returns whether no lease can be expected soon: the group has too many holders, or the last
  // poll has failed.
  [[nodiscard]] virtual bool is_unavailable() const = 0;
  // Returns nothing before the first grant, and after the end of a lease that had no streams.
  [[nodiscard]] virtual std::optional<Time> find_expiry_time() const = 0;
  [[nodiscard]] bool is_valid(Time now) const { return now < find_expiry_time().value_or(now); }
  // The notices have named every change of a leased stream after this index.
  [[nodiscard]] virtual LogIndex get_min_index() const = 0;
};

// The index of the last noticed change of each key, such as a page or an inode. Keys share slots,
// which can only make a copy seem outdated.
class ChangeFilter {
 public:
  void record_change(std::uint64_t key, LogIndex log_index) {
    indexes_.resize(kSlotCount);
    LogIndex& index = indexes_[key % kSlotCount];
    index = std::max(index, log_index);
  }
  void record_change_of_all(LogIndex log_index) { min_index_ = std::max(min_index_, log_index); }
  void clear() { *this = {}; }

  [[nodiscard]] LogIndex get_change_index(std::uint64_t key) const {
    return std::max(min_index_, indexes_.empty() ? 0 : indexes_[key % kSlotCount]);
  }

 private:
  static constexpr std::size_t kSlotCount = 16381;  // A prime, because keys can have strides.

  std::vector<LogIndex> indexes_;  // Empty until the first change.
  LogIndex min_index_ = 0;
};

}  // namespace ramvol
