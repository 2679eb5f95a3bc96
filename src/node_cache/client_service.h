// Serves the kCachedRead requests of clients from the ChunkStore.
#pragma once

#include "base/principal.h"
#include "node_cache/context.h"
#include "node_cache/read_ahead.h"
#include "wire/batch.h"
#include "wire/client_messages.h"

namespace ramvol {

// A request that authorize_request() has accepted.
struct CachedReadRequest {
  ConnectionId connection_id;
  const Principal& principal;
  const ClientRequest& request;
  VolumeKey volume_key;  // That the client has presented, if any.
  Bytes trailer;         // Without that key.
};

class ClientService {
 public:
  ClientService(const NodeCacheContext& context, PermitTable& permits, ReadAhead& read_ahead)
      : context_(context), permits_(permits), read_ahead_(read_ahead) {}

  void handle_read(const CachedReadRequest& input);
  void refuse_read(ConnectionId connection_id, const CallTag& tag, Verdict verdict) const;

 private:
  struct Read {
    std::shared_ptr<ReplyScheduler::Admission> admission;
    CallTag tag;
    bool is_prefetch = false;
    absl::InlinedVector<Extent, 1> extents;
    std::size_t payload_bytes = 0;
    SharedPermit permit;
    std::size_t pending_count = 0;  // Of the fetches that it waits for.
    bool has_failed = false;
    int load_count = 0;
  };
  using SharedRead = std::shared_ptr<Read>;

  void load_chunks(const SharedRead& read);
  void complete_chunk(const SharedRead& read, bool is_cached);
  void send_reply(const SharedRead& read);
  bool gather_pieces(const Read& read, BodyBuffer& checksums);

  NodeCacheContext context_;
  PermitTable& permits_;
  ReadAhead& read_ahead_;
  std::vector<Bytes> payload_parts_;
};

}  // namespace ramvol
