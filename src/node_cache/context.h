// What the two services of a NodeCache share.
#pragma once

#include "node_cache/chunk_fetcher.h"
#include "node_cache/reply_scheduler.h"

namespace ramvol {

// A chunk can be evicted or lost between its fetch and the reply. It is then fetched once more.
inline constexpr int kMaxChunkLoadCount = 2;

struct NodeCacheContext {
  Runtime& runtime;
  FlowController& flow;
  NodeCacheCounters& counters;
  NodeDirectory& directory;
  ChunkStore& store;
  ChunkFetcher& fetcher;
  ReplyScheduler& scheduler;
};

}  // namespace ramvol
