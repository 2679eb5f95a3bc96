// Lets a read attachment of a block volume answer from the client's ReadCache, under a read lease.
#pragma once

#include "client/read_cache.h"
#include "wire/read_lease_io.h"
#include "wire/reader_session_io.h"

namespace ramvol {

class PageLease final : private LeaseListener {
 public:
  explicit PageLease(ReaderSessionIo& io) : lease_(io.create_read_lease(*this)) {
    lease_->lease_volume();
  }

  // Returns whether `copy` has what a confirmed read of `extents` could return at the time `now`.
  [[nodiscard]] bool is_current(const ReadCache::Copy& copy, std::span<const Extent> extents,
                                Time now) const;
  void end_lease(std::function<void()> callback) { lease_->end_lease(std::move(callback)); }

 private:
  bool handle_notice(const Notice& notice) override;

  std::shared_ptr<ReadLeaseIo> lease_;
  ChangeFilter changed_pages_;
};

}  // namespace ramvol
