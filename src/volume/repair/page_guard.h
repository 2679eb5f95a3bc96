// Keeps corrupt data pages from being served, and repairs them from a member that has the same
// version. Also runs the background scrub and the scan of a verification.
#pragma once

#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "raft/raft_state.h"
#include "volume/repair/digest_scanner.h"
#include "volume/volume_context.h"

namespace ramvol {

class PageGuard {
 public:
  PageGuard(VolumeContext& context, const RaftState& raft_state)
      : context_(context),
        raft_state_(raft_state),
        store_(raft_state.store),
        digest_scanner_(store_) {}

  // Returns the page if it matches its checksum. Otherwise starts a repair.
  std::optional<Bytes> load_page(const IndexEntry& entry);

  // Starts a repair of the page at `key`.
  void report_corrupt_page(PageKey key);

  void handle_repair_request(ConnectionId connection_id, const RepairMessage& request);
  void handle_repair_response(const RepairMessage& response, Bytes payload);

  // Installs the repairs that were newer than their pages. Call it after each applied entry.
  void install_pending_repairs();
  // Returns whether `batch` should wait, because it changes part of a page under repair. A leader
  // applies first, so no other member has its version of a page that keeps changing.
  [[nodiscard]] bool delays_repair(const BatchView& batch) const;
  // Repeats the requests of unfinished repairs.
  void request_repairs();
  [[nodiscard]] bool has_repairs() const { return !repairs_.empty(); }
  // Returns whether no member has supplied a corrupt page for some time.
  [[nodiscard]] bool has_unrepaired_page() const;

  // Checks the next pages, and subtracts them from `page_budget`. Returns true at the end of the
  // volume, and then starts over.
  bool scrub_pages(std::uint64_t& page_budget);

  // Starts computing the digest of the applied state, and checking every page.
  void start_verification();
  // Does one bounded slice of that work, and returns whether another can follow at once. The check
  // of the pages waits while many are under repair.
  bool advance_verification();
  [[nodiscard]] VerifyReport get_verify_report(LogIndex index) const;

 private:
  // The number of a pass over the pages, and the next key in it.
  using ScanPosition = std::pair<std::uint64_t, PageKey>;

  // Those that overlap share one scan, which repeats until each has seen every page.
  struct Verification {
    LogIndex index;
    VerifyReport report;
    ScanPosition end_position;
    Duration start_time;  // In running time.
    bool has_digest = false;
    bool is_scanned = false;
  };

  struct Repair {
    Duration start_time;  // In running time.
    // The oldest version of another member that this replica has yet to reach, unless empty.
    PageVersion version;
    std::vector<std::byte> page;
  };

  void install_page(const IndexEntry& entry, const PageVersion& version, Bytes page);
  void advance_digest();
  void request_next_repairs(std::size_t max_count);
  // Adds the corrupt pages that exceed kMaxCorruptKeys to `untracked_count`.
  bool check_pages(PageKey& next_key, std::uint64_t& page_budget, std::uint64_t& untracked_count);
  [[nodiscard]] bool is_repair_advancing() const;
  [[nodiscard]] bool is_intact(const IndexEntry& entry) const;

  VolumeContext& context_;
  const RaftState& raft_state_;
  ReplicaStore& store_;
  std::map<PageKey, Repair> repairs_;  // Of the corrupt pages.
  PageKey repair_key_;                 // Of the next request.
  Duration repair_progress_time_{};    // In running time.
  PageKey scrub_key_;
  std::vector<Verification> verifications_;  // By index.
  ScanPosition verify_position_;
  DigestScanner digest_scanner_;
};

}  // namespace ramvol
