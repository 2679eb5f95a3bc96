// Computes the digest that a replica had at a log index in bounded slices, while the replica
// applies later entries. Until the scan has passed a page that such an entry replaces or discards,
// the page's previous version and checksum are kept on the heap. Not thread-safe.
#pragma once

#include <absl/container/btree_map.h>

#include <list>
#include <optional>
#include <utility>

#include "segment/replica_store.h"

namespace ramvol {

struct ScannedDigest {
  LogIndex index = 0;
  // Covers the replicated state, with the checksums of the pages in place of their bytes.
  std::uint64_t digest = 0;
};

class DigestScanner {
 public:
  explicit DigestScanner(ReplicaStore& store) : store_(store) {}
  DigestScanner(const DigestScanner&) = delete;
  DigestScanner& operator=(const DigestScanner&) = delete;
  ~DigestScanner() { cancel_scans(); }

  // Queues a scan of the applied state. The replica must be complete, and the scans must be
  // cancelled before it installs a copied page.
  void start_scan();
  void cancel_scans();
  [[nodiscard]] std::size_t get_scan_count() const { return scans_.size(); }

  // Advances the oldest scan over at most `max_key_count` stored pages and as many displaced ones.
  // Returns its digest if that completes it. There must be a scan.
  std::optional<ScannedDigest> advance_scan(std::size_t max_key_count);

 private:
  struct Scan {
    ScannedDigest result;
    PageKey next_key = kFirstPageKey;
  };

  struct DisplacedVersion {
    LogIndex displacement_index;  // Of the entry that replaced or discarded the page.
    std::uint32_t checksum;
  };

  void preserve_version(const IndexEntry& entry);

  ReplicaStore& store_;
  std::list<Scan> scans_;  // In ascending order of their indexes.
  // By key and write index.
  absl::btree_map<std::pair<PageKey, LogIndex>, DisplacedVersion> displaced_versions_;
};

// Returns the digest of the applied state at once, in time proportional to the number of pages.
std::uint64_t compute_digest(ReplicaStore& store);

}  // namespace ramvol
