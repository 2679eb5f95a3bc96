// Everything that one replica keeps in the segment. Its header page holds the cells below.
#pragma once

#include <array>
#include <cstdint>

#include "segment/checked_value.h"
#include "segment/log_store.h"
#include "segment/page_index.h"
#include "segment/session_store.h"
#include "segment/staged_payload.h"
#include "wire/layers.h"
#include "wire/reader_digest.h"
#include "wire/renewal.h"
#include "wire/volume_state.h"

namespace ramvol {

struct ReplicaIdentity {
  VolumeId volume_id{};
  VolumeParameters parameters;
  ReplicaId replica_id{};
  std::uint32_t label_bytes = 0;
  std::array<char, 256> label{};  // Opaque to the data plane.
};

struct HardState {
  RaftTerm term{};
  ReplicaId voted_for{};
  // The leader of `term`, if known. A replica that finds its own id here resumes the term.
  ReplicaId leader_id{};
  Duration time_offset{};  // Group time minus local time. Only ever increases.
  // On a leader: when it last received from a majority. On a follower: from such a leader. It is
  // kept so that repeated restarts cannot postpone an election forever.
  Time last_contact_time{};
};

struct ApplyState {
  VolumeState volume;
  Time renewal_time{};  // Of the entry at volume.renewal_index; see bound_renewal_time().
  // While the next entry is partly applied: one more than the number of completed operations.
  std::uint64_t operation_cursor = 0;
};

struct CopyState {
  // The highest applied index of any source so far. Pages may be as new as this.
  LogIndex floor_index = 0;
  std::uint64_t is_copying = 0;
  PageKey next_key;  // Where the running pass continues.
  // Captured by the first chunk of the running pass, and installed when the pass ends.
  ApplyState pending_state;
  Configuration pending_configuration;
};

// The parts of group time that do not count toward the ttl. See RaftState::has_time_gap().
struct TtlCorrection {
  GroupTime gap_time{};     // Of the latest gap, or zero.
  GroupTime start_time{};   // Of the ttl to which skipped_time refers.
  Duration skipped_time{};  // What this replica has not seen pass on its own clock.
};

// The latest renewal that a round or a vote has brought. A copy pass leaves it unchanged.
struct StoredRenewal {
  RenewalVersion version;
  GroupTime expiry_time{};
  Time send_time{};  // See bound_renewal_time().

  bool operator==(const StoredRenewal&) const = default;
};

// See raft/copy_log.h.
struct CopyLogState {
  static constexpr LogIndex kNotPinned = UINT64_MAX;

  std::uint64_t is_open = 0;    // The replica is copying, and its log takes entries.
  LogIndex min_pass_index = 0;  // A pass that has captured less is followed by another.
  // The log keeps the entries after it, which this replica has committed with a copy log.
  LogIndex pinned_index = kNotPinned;
};

// The cells that kGroupFeatureLevel adds. SlotTable initializes them in every replica, also in one
// that an older release has created. A daemon of release 0.3.0 ignores them, so they must keep
// their default values until the segment is marked with that level.
struct ExtendedCells {
  CheckedCell<ExtendedVolumeState> applied_state = CheckedCell<ExtendedVolumeState>::create();
  // Belongs to CopyState::pending_state.
  CheckedCell<ExtendedVolumeState> pending_state = CheckedCell<ExtendedVolumeState>::create();
  CheckedCell<SessionStore::Root> sessions = CheckedCell<SessionStore::Root>::create({});
  CheckedCell<StoredRenewal> renewal = CheckedCell<StoredRenewal>::create();
  CheckedCell<CopyLogState> copy_log = CheckedCell<CopyLogState>::create();
};

struct ReplicaHeader {
  CheckedCell<ReplicaIdentity> identity;
  CheckedCell<HardState> hard_state;
  CheckedCell<ApplyState> apply_state;
  CheckedCell<Configuration> configuration;  // As of the applied index.
  CheckedCell<CopyState> copy_state;
  CheckedCell<LogBounds> log_bounds;
  CheckedCell<IndexRoot> index_root;
  CheckedCell<StagedPayload::Root> staged_payload;
  CheckedCell<LayerIds> layer_ids;  // Never initialized by release 0.1.0, whose layer_count is 0.
  CheckedCell<TtlCorrection> ttl_correction;  // Never initialized by releases 0.1.0 and 0.2.0.
  CheckedCell<ReaderDigest> reader_digest;    // Never initialized by releases 0.1.0 and 0.2.0.
  ExtendedCells extended;
};
static_assert(sizeof(ReplicaHeader) <= kPageSize);

// Constructing it recovers the replica, in time proportional to its log.
struct ReplicaStore {
  ReplicaStore(PageAllocator& allocator, SlotIndex slot_index, std::uint64_t& node_log_pages)
      : pages(allocator, slot_index),
        header(pages.get_page_as<ReplicaHeader>(
            allocator.get_segment().get_regions().slots[slot_index].header_page_id)),
        identity(pages, header.identity),
        hard_state(pages, header.hard_state),
        apply_state(pages, header.apply_state),
        configuration(pages, header.configuration),
        copy_state(pages, header.copy_state),
        extended_state(pages, header.extended.applied_state),
        pending_extended_state(pages, header.extended.pending_state),
        sessions(pages, header.extended.sessions),
        renewal(pages, header.extended.renewal),
        copy_log(pages, header.extended.copy_log),
        index(pages, header.index_root),
        log(pages, header.log_bounds, node_log_pages),
        staged_payload(pages, header.staged_payload) {
    pages.verify_metadata(identity->parameters.layer_count == 0 || header.layer_ids.is_intact(),
                          "list of layers");
  }

  void commit() const { pages.get_segment().commit(); }

  [[nodiscard]] const VolumeState& get_volume_state() const { return apply_state->volume; }
  [[nodiscard]] LogIndex get_applied_index() const { return apply_state->volume.applied_index; }
  [[nodiscard]] bool is_copying() const { return copy_state->is_copying != 0; }
  [[nodiscard]] bool has_copy_log() const { return copy_log->is_open != 0; }
  // Otherwise the log only has its last position, by which the replica votes.
  [[nodiscard]] bool takes_entries() const { return !is_copying() || has_copy_log(); }
  [[nodiscard]] bool is_log_pinned() const {
    return copy_log->pinned_index != CopyLogState::kNotPinned;
  }

  // The pages then have a part of the entry after the applied index, and must not be read.
  [[nodiscard]] bool is_partly_applied() const { return apply_state->operation_cursor != 0; }

  // Returns whether the pages are exactly the volume at the applied index, except for that part.
  [[nodiscard]] bool is_complete() const {
    return !is_copying() && get_applied_index() >= std::max<LogIndex>(copy_state->floor_index, 1);
  }

  [[nodiscard]] ReaderDigest load_reader_digest() const {
    return header.reader_digest.is_intact() ? header.reader_digest.value : ReaderDigest{};
  }

  void store_reader_digest(const ReaderDigest& digest) const {
    pages.get_segment().modify(header.reader_digest) = CheckedCell<ReaderDigest>::create(digest);
  }

  // Returns whether `payload` has the checksums of `batch`.
  [[nodiscard]] bool verify_payload(const BatchView& batch, Bytes payload) const {
    return staged_payload.holds_payload(payload) || batch.matches_payload(payload);
  }

  ReplicaPages pages;
  const ReplicaHeader& header;
  CheckedValue<ReplicaIdentity> identity;
  CheckedValue<HardState> hard_state;
  CheckedValue<ApplyState> apply_state;
  CheckedValue<Configuration> configuration;
  CheckedValue<CopyState> copy_state;
  CheckedValue<ExtendedVolumeState> extended_state;  // As of the applied index.
  CheckedValue<ExtendedVolumeState> pending_extended_state;
  SessionStore sessions;  // During a copy pass, those of CopyState::pending_state.
  CheckedValue<StoredRenewal> renewal;
  CheckedValue<CopyLogState> copy_log;
  PageIndex index;
  LogStore log;
  StagedPayload staged_payload;
  TenantId tenant_id = kDefaultTenantId;  // From the label. Only fair queueing depends on it.
};

}  // namespace ramvol
