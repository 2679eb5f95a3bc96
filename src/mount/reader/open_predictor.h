// Registers a file with the request that precedes its FUSE_OPEN, so that the two share one round
// trip. A wrong prediction costs only time: changes to that file briefly wait for this reader.
#pragma once

#include <deque>

#include "fs/reader/reader_session.h"
#include "mount/reader/kernel_view.h"

namespace ramvol {

class OpenPredictor {
 public:
  OpenPredictor(ReaderSession& session, const KernelView& view) : session_(session), view_(view) {}

  // For a FUSE_GETATTR of a regular file. If the last closed file with such a request was then
  // opened, this adds the registration and returns true.
  bool predict_open(InodeId inode_id, Time now);
  void record_open(InodeId inode_id) { was_opened_ |= inode_id == last_inode_id_; }
  // Removes the registrations of wrong predictions. Returns when to call again.
  Time poll(Time now);

 private:
  ReaderSession& session_;
  const KernelView& view_;
  std::deque<std::pair<Time, InodeId>> predictions_;  // With their expiry times.
  InodeId last_inode_id_ = 0;
  bool was_opened_ = false;
};

}  // namespace ramvol
