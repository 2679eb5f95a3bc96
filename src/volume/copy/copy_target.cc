#include "volume/copy/copy_target.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/coverage.h"
#include "base/tuning.h"
#include "raft/copy_log.h"
#include "volume/apply.h"

namespace ramvol {

// A learner has no configuration yet, and so may not know the leader's address.
const Member& CopyTarget::get_source() const {
  const Follower& follower = *raft_.get_follower();
  return is_source_leader_ && follower.get_leader().address.port != 0
             ? follower.get_leader()
             : *follower.find_copy_source();
}

bool CopyTarget::is_restart_due() const {
  // On a slow link a chunk may be on its way, and a restart would discard it.
  const bool is_chunk_arriving = !requests_.empty() && retry_time_ != Duration::zero() &&
                                 (context_.copy_links.is_transferring(source_node_) ||
                                  context_.copy_links.is_backlog_moving(source_node_));
  return get_source().incarnation != source_node_ ||
         (context_.raft.get_running_time() >= retry_time_ && !is_chunk_arriving);
}

// The first chunk of a pass is requested alone, since it is often the only one.
bool CopyTarget::is_request_due() const {
  const Follower* follower = raft_.get_follower();
  if (!store_.is_copying() || follower == nullptr || follower->find_copy_source() == nullptr) {
    return false;
  }
  return is_restart_due() ||
         (requests_.size() == 1 && !sweep_key_ && get_first_key() != kFirstPageKey &&
          is_source_leader_ == selector_.is_leader_selected());
}

bool CopyTarget::is_voter() const {
  const Member* own_member = store_.configuration->find_member(store_.identity->replica_id);
  return own_member != nullptr && own_member->is_voter();
}

// After its first pass, a learner fetches only the volume's new writes, which a voter receives
// without pacing. Passes that are paced below the rate of those writes would never end.
bool CopyTarget::is_urgent() const {
  return is_voter() || is_root_volume(store_.identity->volume_id) || store_.get_applied_index() > 0;
}

// Large chunks cost less CPU, but a write waits behind a few of them. If they are about as large as
// the node's writes, they add about as much latency as those have. The node's CopyChunkSizer
// makes them larger while that adds little.
std::uint32_t CopyTarget::get_chunk_page_count() const {
  const std::uint32_t max_count = context_.raft.tuning.copy_chunk_pages;
  const auto count = static_cast<std::uint32_t>(2 * context_.mean_write_pages);
  return is_urgent()
             ? max_count
             : std::min(std::max(count, context_.copy_chunk_sizer.get_page_count()), max_count);
}

void CopyTarget::request_chunk() {
  if (!is_request_due()) {
    return;
  }
  if (is_urgent()) {
    send_request();
  } else if (!std::exchange(is_waiting_, true)) {
    context_.waiting_copy_targets.push_back(store_.identity->volume_id);
  }
}

void CopyTarget::restart_pipeline(Time now) {
  if (!requests_.empty() && retry_time_ != Duration::zero() &&
      get_source().incarnation == source_node_) {
    selector_.record_timeout(now - requests_.front().send_time);
  }
  requests_.clear();
  is_source_leader_ = selector_.is_leader_selected();
  source_node_ = get_source().incarnation;
}

std::optional<std::uint64_t> CopyTarget::send_request() {
  is_waiting_ = false;
  if (!is_request_due()) {
    return std::nullopt;
  }
  RaftContext& raft_context = context_.raft;
  const Time now = raft_context.runtime.get_time();
  if (is_restart_due()) {
    restart_pipeline(now);
  }
  retry_time_ = raft_context.get_running_time() + 2 * raft_context.tuning.election_timeout;
  const CopyRequest request{
      .volume_id = store_.identity->volume_id,
      .source_id = get_source().replica_id,
      .is_urgent = is_urgent() ? 1U : 0U,
      .max_page_count = get_chunk_page_count(),
      .skipped_page_count = requests_.empty() ? 0 : requests_.front().max_page_count,
      .request_id = raft_context.get_generation_base() + ++context_.copy_request_count,
      .base_index = sweep_key_ ? UINT64_MAX : store_.get_applied_index(),
      .floor_index = store_.copy_state->floor_index,
      .first_key = get_first_key()};
  const ConnectionId connection_id = context_.copy_links.acquire_connection(get_source());
  // Either side may have opened the link to the leader.
  const Follower& follower = *raft_.get_follower();
  for (const auto& proxy_address :
       {follower.get_proxy_address(),
        raft_context.peers.find_proxy_address(follower.get_leader().incarnation)}) {
    if (proxy_address) {
      context_.copy_links.suggest_proxy(source_node_, *proxy_address);
    }
  }
  raft_context.runtime.send(connection_id, FrameType::kCopyRequest, {get_record_bytes(request)},
                            {});
  requests_.push_back({request.request_id, request.max_page_count, now});
  request_chunk();
  return connection_id != kNoConnection ? std::optional(request.request_id) : std::nullopt;
}

void CopyTarget::handle_link_event(Incarnation node) {
  if (node == source_node_) {
    retry_time_ = {};
  }
}

// A corrupt page waits for its source's repair. A majority without an intact version could change
// part of it, and the last intact replica would then copy the result.
void CopyTarget::handle_chunk(const CopyChunk& chunk, Bytes payload) {
  const auto request =
      std::ranges::find(requests_, chunk.response.request_id, &PendingRequest::request_id);
  if (request == requests_.end() || raft_.get_leader() != nullptr) {
    return;
  }
  const Duration latency = context_.raft.runtime.get_time() - request->send_time;
  requests_.erase(requests_.begin(), request + 1);
  Duration retry_delay = context_.raft.tuning.tick_interval;
  if (!chunk.has_content() || chunk.has_corrupt_pages() ||
      chunk.snapshot.state.applied_index < store_.copy_state->floor_index) {
    mark_rare_branch("volume.copy_refused");
    selector_.record_refusal(latency);
  } else if (chunk.response.first_key != get_first_key()) {
    // The source's pages have changed between two requests, or a chunk was lost.
    mark_rare_branch("volume.copy_chunk_misaligned");
    retry_delay = {};
  } else {
    selector_.record_chunk(latency);
    if (chunk.response.end_key != kEndPageKey) {
      context_.copy_chunk_sizer.record_chunk(store_.identity->volume_id, latency,
                                             context_.raft.tuning.copy_chunk_pages);
    }
    if (store_chunk(chunk, payload)) {
      if (!requests_.empty() && store_.is_copying() && !sweep_key_) {
        return;
      }
      retry_delay = {};
    }
  }
  requests_.clear();
  is_source_leader_ = selector_.is_leader_selected();
  retry_time_ = context_.raft.get_running_time() + retry_delay;
}

bool CopyTarget::store_chunk(const CopyChunk& chunk, Bytes payload) {
  const VolumeState& source_state = chunk.snapshot.state;
  // With the source's term, this replica follows only leaders that hold the entry at the new floor.
  raft_.observe_peer(chunk.response.term, chunk.response.group_time);
  store_.pages.get_segment().store_feature_level(source_state.feature_level);
  drop_outdated_copy_log(raft_.get_state(), source_state.applied_index, source_state.applied_term);
  if (store_.copy_state->next_key == kFirstPageKey && chunk.response.first_key == kFirstPageKey &&
      !store_.sessions.replace_records(chunk.sessions)) {
    return false;
  }
  store_.copy_state.update([&](CopyState& copy) {
    copy.floor_index = source_state.applied_index;
    if (copy.next_key == kFirstPageKey) {
      copy.pending_state = {source_state,
                            context_.raft.runtime.get_time() - chunk.snapshot.renewal_age};
      copy.pending_configuration = chunk.snapshot.configuration;
      store_.pending_extended_state.store(chunk.extended_state);
    }
  });
  store_.commit();

  erase_absent_pages(chunk);
  if (!chunk.versions.empty() && !store_.log.has_space(chunk.versions.size())) {
    mark_rare_branch("volume.copy_target_full");
    start_sweep_if_over_quota();
    return false;
  }
  store_pages(chunk, payload);
  if (Follower* follower = raft_.get_follower(); follower != nullptr) {
    follower->add_copied_pages(std::max<std::uint32_t>(chunk.response.page_count, 1));
  }
  const PageKey end_key = chunk.response.end_key;
  if (sweep_key_) {
    sweep_key_ = end_key == kEndPageKey ? std::nullopt : std::optional(end_key);
  } else if (end_key == kEndPageKey) {
    finish_pass();
  } else {
    store_.copy_state.update([&](CopyState& copy) { copy.next_key = end_key; });
    store_.commit();
    start_sweep_if_over_quota();
  }
  return true;
}

// The root group has no quota.
void CopyTarget::start_sweep_if_over_quota() {
  const ReplicaIdentity& identity = *store_.identity;
  if (!is_root_volume(identity.volume_id) &&
      store_.index.get_page_count() >
          divide_rounding_up(identity.parameters.size_bytes, kPageSize)) {
    mark_rare_branch("volume.copy_sweep");
    sweep_key_ = kFirstPageKey;
  }
}

void CopyTarget::erase_absent_pages(const CopyChunk& chunk) {
  const auto commit = [&] { store_.commit(); };
  std::int64_t page_budget = INT64_MAX;
  PageKey key = get_first_key();
  for (const PageRun& run : chunk.runs) {
    erase_pages(store_, key, run.first_key, commit, page_budget);
    key = run.first_key.advance(run.page_count);
  }
  erase_pages(store_, key, chunk.response.end_key, commit, page_budget);
  commit();
}

void CopyTarget::store_pages(const CopyChunk& chunk, Bytes payload) {
  Segment& segment = store_.pages.get_segment();
  for (const PageVersion& version : chunk.versions) {
    const Bytes page = payload.first(kPageSize);
    payload = payload.subspan(kPageSize);
    const PageId page_id = store_.pages.allocate_page();
    copy_to_page(segment.get_unpublished(store_.pages.get_page(page_id)), page, PageReuse::kLate);
    store_.index.put_page(version.key, page_id, version.write_index, version.checksum);
    segment.commit();
  }
  context_.counters.copied_bytes += chunk.versions.size() * kPageSize;
}

// A copy log has every entry after the captured state, and stays. Any other log is emptied from its
// start, so its last position, by which this replica votes, holds until the single transaction that
// replaces it.
void CopyTarget::finish_pass() {
  mark_rare_branch("volume.finish_copy_pass");
  const CopyState copy = *store_.copy_state;
  const VolumeState& state = copy.pending_state.volume;
  const bool is_last_pass = state.applied_index >= store_.copy_log->min_pass_index;
  if (is_last_pass) {
    if (!store_.has_copy_log()) {
      store_.log.remove_through(store_.log.get_last_index());
      store_.log.reset(state.applied_index, state.applied_term);
    }
    store_.configuration.store(copy.pending_configuration);
    store_.copy_log.store({});
  }
  store_.apply_state.store(copy.pending_state);
  store_.extended_state.store(*store_.pending_extended_state);
  store_.store_reader_digest(create_unknown_digest(state));
  store_.copy_state.store({.floor_index = copy.floor_index, .is_copying = is_last_pass ? 0U : 1U});
  raft_.get_state().restart_local_ttl();
  store_.commit();
  raft_.get_state().reload_position();
  spdlog::info("volume_id={} replica_id={} finished a copy pass with base_index={} floor_index={}",
               store_.identity->volume_id, store_.identity->replica_id, state.applied_index,
               copy.floor_index);
}

}  // namespace ramvol
