// Holds reads until their round is confirmed, then answers them from the pages. Any complete
// replica that knows a leader serves reads.
#pragma once

#include <deque>

#include "volume/repair/page_guard.h"
#include "volume/responder.h"

namespace ramvol {

class ReadQueue {
 public:
  // kLayer serves a sealed volume to its clones, with no confirmation and no leader.
  enum class Mode : std::uint8_t { kAttachment, kLayer };

  ReadQueue(VolumeContext& context, RaftNode& raft, const Responder& responder,
            PageGuard& page_guard, Mode mode = Mode::kAttachment)
      : context_(context),
        raft_(raft),
        store_(raft.get_state().store),
        responder_(responder),
        page_guard_(page_guard),
        is_layer_(mode == Mode::kLayer) {}

  [[nodiscard]] bool can_serve() const;

  // `extents` must be valid.
  void add_read(const Requester& requester, const ClientRequest& request, Bytes extents);

  // Returns whether it must be called again in the next poll.
  bool serve_reads();

  // Sends back the reads that have waited for too long, or that this replica can no longer confirm.
  void expire_reads();
  void abort_reads(Verdict verdict);

 private:
  struct PendingRead {
    Requester requester;
    ClientRequest request;
    BodyBuffer extents;
    std::uint64_t round = 0;
    Duration deadline{};  // In running time.
    Flow flow;
  };

  bool acquire_turn(PendingRead& read) const;
  [[nodiscard]] bool can_serve_witnessed(const ClientRequest& request) const;
  void prefetch_entry(Bytes extents) const;
  void wait_for_round(PendingRead read);
  bool serve_witnessed_reads();
  bool serve_confirmed_reads();
  void serve_read(const PendingRead& read, std::uint8_t flags);
  bool is_unchanged(const PendingRead& read);
  bool gather_pieces(const Extent& extent, bool trusts_pages, BodyBuffer& checksums,
                     std::vector<Bytes>& parts);
  void pop_read();

  VolumeContext& context_;
  RaftNode& raft_;
  ReplicaStore& store_;
  const Responder& responder_;
  PageGuard& page_guard_;
  bool is_layer_;
  std::deque<PendingRead> reads_;  // By round.
  std::size_t waiting_bytes_ = 0;
  std::vector<PendingRead> witnessed_reads_;  // Only until the end of this batch of events.
};

}  // namespace ramvol
