#include "daemon/replica_set.h"

#include <algorithm>

#include "base/error.h"
#include "control/control.pb.h"
#include "segment/access_log.h"

namespace ramvol {
namespace {

constexpr Duration kIdleDelay = 2s;  // After the last applied write.

template <typename T>
void prefetch_object(const T& object) {
  constexpr std::size_t kCacheLineBytes = 64;
  for (std::size_t offset = 0; offset < sizeof(T); offset += kCacheLineBytes) {
    __builtin_prefetch(reinterpret_cast<const char*>(&object) + offset);
  }
  asm volatile("");  // GCC deletes the calls of a function that only prefetches.
}

TenantId decode_tenant_id(const ReplicaIdentity& identity) {
  control::VolumeLabel label;
  return label.ParseFromArray(
             identity.label.data(),
             static_cast<int>(std::min<std::size_t>(identity.label_bytes, identity.label.size())))
             ? TenantId{label.tenant_id()}
             : kDefaultTenantId;
}

}  // namespace

ReplicaSet::ReplicaSet(VolumeContext& context)
    : context_(context),
      slot_table_(context.allocator),
      heartbeat_timer_(context.raft.tuning.heartbeat_interval,
                       context.allocator.get_segment().get_header().incarnation) {
  for (std::size_t slot_index = 0; slot_index < slot_table_.get_slots().size(); ++slot_index) {
    open_slot(static_cast<SlotIndex>(slot_index));
  }
}

void ReplicaSet::open_slot(SlotIndex slot_index) {
  slots_.resize(slot_table_.get_slots().size());
  Slot& slot = slots_[slot_index];
  const std::optional<ReplicaIdentity> identity = slot_table_.load_identity(slot_index);
  if (!identity) {
    return;
  }
  slot.identity = std::make_unique<ReplicaIdentity>(*identity);
  slot_indexes_[slot.identity->volume_id] = slot_index;
  reserved_bytes_ += get_reservation_bytes(slot.identity->parameters);
  if (is_root_volume(slot.identity->volume_id)) {
    root_slot_indexes_.push_back(slot_index);
  }
  if ((slot_table_.get_slots()[slot_index].flags & ReplicaSlot::kIsCorrupt) == 0) {
    slot.replica = std::make_unique<Replica>(context_, slot_index);
    slot.replica->get_store().tenant_id = decode_tenant_id(*identity);
    slot.header = &slot.replica->get_store().header;
    schedule_slot(slot_index);
  }
}

// Between two events of one replica, other processes have usually evicted it from the caches.
// Requested together, its cache misses overlap.
void ReplicaSet::prefetch_slot(const Slot& slot) {
  if (slot.replica) {
    prefetch_object(*slot.replica);
    prefetch_object(slot.header->hard_state);
    prefetch_object(slot.header->apply_state);
    prefetch_object(slot.header->log_bounds);
  }
}

void ReplicaSet::schedule_slot(SlotIndex slot_index) {
  if (!std::exchange(slots_[slot_index].is_scheduled, true)) {
    scheduled_slots_.push_back(slot_index);
    prefetch_slot(slots_[slot_index]);
  }
}

Replica* ReplicaSet::find_replica(VolumeId volume_id) const {
  const auto slot_index = slot_indexes_.find(volume_id);
  return slot_index == slot_indexes_.end() ? nullptr : slots_[slot_index->second].replica.get();
}

Replica* ReplicaSet::activate_replica(VolumeId volume_id) {
  const auto slot_index = slot_indexes_.find(volume_id);
  if (slot_index == slot_indexes_.end()) {
    return nullptr;
  }
  schedule_slot(slot_index->second);
  return slots_[slot_index->second].replica.get();
}

template <typename Visitor>
void ReplicaSet::activate_all(const Visitor& visitor) {
  for (std::size_t slot_index = 0; slot_index < slots_.size(); ++slot_index) {
    if (slots_[slot_index].replica) {
      visitor(*slots_[slot_index].replica);
      schedule_slot(static_cast<SlotIndex>(slot_index));
    }
  }
}

const ReplicaIdentity* ReplicaSet::find_identity(VolumeId volume_id) const {
  const auto slot_index = slot_indexes_.find(volume_id);
  return slot_index == slot_indexes_.end() ? nullptr : slots_[slot_index->second].identity.get();
}

std::vector<VolumeId> ReplicaSet::list_volumes() const {
  std::vector<VolumeId> volume_ids;
  for (const Slot& slot : slots_) {
    if (slot.identity) {
      volume_ids.push_back(slot.identity->volume_id);
    }
  }
  return volume_ids;
}

std::vector<VolumeId> ReplicaSet::list_active_volumes(Duration duration) const {
  const Duration start_time = context_.raft.get_running_time() - duration;
  std::vector<VolumeId> volume_ids;
  for (const Slot& slot : slots_) {
    if (slot.identity && (slot.is_scheduled || slot.dormancy_start_time > start_time)) {
      volume_ids.push_back(slot.identity->volume_id);
    }
  }
  return volume_ids;
}

SegmentUsage ReplicaSet::get_segment_usage() const {
  const Segment& segment = context_.allocator.get_segment();
  std::uint64_t used_pages =
      context_.allocator.get_allocated_count() - get_access_page_count(segment);
  for (const SlotIndex slot_index : root_slot_indexes_) {
    used_pages -= slot_table_.get_slots()[slot_index].page_count;
  }
  const std::uint64_t page_count = segment.get_end_page() - segment.get_first_page();
  return {.segment_bytes = segment.get_header().segment_bytes,
          .capacity_bytes = (page_count - context_.log_pool_pages) * kPageSize,
          .reserved_bytes = reserved_bytes_,
          .used_bytes = used_pages * kPageSize,
          .replica_count = slot_indexes_.size(),
          .max_replica_count = kAccessLogSlotIndex,
          .generation = segment.get_header().generation,
          .feature_level = static_cast<std::uint32_t>(segment.get_header().layout_version),
          .has_run_older_daemon =
              segment.get_header().level_4_start_count < segment.get_header().generation};
}

Result<void> ReplicaSet::create_replica(const ReplicaSpec& spec, std::uint64_t command_sequence) {
  Segment& segment = context_.allocator.get_segment();
  const std::uint64_t& watermark = segment.get_header().command_watermark;
  if (command_sequence <= watermark || slot_indexes_.contains(spec.volume_id)) {
    return make_error(ErrorCode::kAlreadyExists,
                      "volume_id={} exists, or command_sequence={} is not above watermark={}",
                      spec.volume_id, command_sequence, watermark);
  }
  RAMVOL_CHECK(spec.label.size() <= kMaxReplicaLabelBytes &&
               spec.initial_page.size() <= kPageSize && spec.layer_ids.size() <= kMaxLayerCount &&
               spec.layer_ids.size() == spec.parameters.layer_count);
  LayerIds layer_ids{};
  std::ranges::copy(spec.layer_ids, layer_ids.begin());
  ReplicaIdentity identity{spec.volume_id, spec.parameters, spec.replica_id,
                           static_cast<std::uint32_t>(spec.label.size())};
  std::ranges::copy(spec.label, identity.label.begin());
  // Group time starts at zero. Every initial member has voted for the initial leader in term 1.
  const Time now = context_.raft.runtime.get_time();
  const HardState hard_state{.term = RaftTerm{spec.initial_leader != kNoReplica ? 1U : 0U},
                             .voted_for = spec.initial_leader,
                             .leader_id = spec.initial_leader,
                             .time_offset = -now.time_since_epoch(),
                             .last_contact_time = now};

  const SegmentUsage usage = get_segment_usage();
  const std::uint64_t reservation_bytes = get_reservation_bytes(spec.parameters);
  const auto slot_index = usage.reserved_bytes + reservation_bytes <= usage.capacity_bytes
                              ? slot_table_.create_slot(identity, hard_state, spec.configuration,
                                                        layer_ids, to_bytes(spec.initial_page))
                              : std::nullopt;
  if (!slot_index) {
    return make_error(ErrorCode::kNoSpace,
                      "no space for volume_id={} with reservation_bytes={}: reserved_bytes={} "
                      "capacity_bytes={} replica_count={}",
                      spec.volume_id, reservation_bytes, usage.reserved_bytes, usage.capacity_bytes,
                      usage.replica_count);
  }
  segment.modify(watermark) = command_sequence;
  segment.commit();
  open_slot(*slot_index);
  return {};
}

void ReplicaSet::update_replica(VolumeId volume_id, const VolumeParameters& parameters) {
  Replica* replica = activate_replica(volume_id);
  if (replica == nullptr) {
    return;
  }
  VolumeParameters& current = slots_[slot_indexes_.at(volume_id)].identity->parameters;
  reserved_bytes_ -= get_reservation_bytes(current);
  current = merge_parameters(current, parameters);
  reserved_bytes_ += get_reservation_bytes(current);
  replica->update_parameters(current);
}

void ReplicaSet::update_label(VolumeId volume_id, std::string_view label) {
  RAMVOL_CHECK(label.size() <= kMaxReplicaLabelBytes, "label_bytes={}", label.size());
  Replica* replica = find_replica(volume_id);
  if (replica == nullptr) {
    return;
  }
  const auto set_label = [&](ReplicaIdentity& identity) {
    identity.label_bytes = static_cast<std::uint32_t>(label.size());
    std::ranges::copy(label, identity.label.begin());
  };
  set_label(*slots_[slot_indexes_.at(volume_id)].identity);
  replica->get_store().identity.update(set_label);
  replica->get_store().commit();
}

void ReplicaSet::delete_replica(VolumeId volume_id) {
  const SlotIndex slot_index = slot_indexes_.extract(volume_id).mapped();
  Slot& slot = slots_[slot_index];
  if (slot.replica) {
    slot.replica->get_raft().end_dormancy();  // So that the other members notice its absence.
    slot.replica->abort_requests();
  }
  reserved_bytes_ -= get_reservation_bytes(slot.identity->parameters);
  std::erase(root_slot_indexes_, slot_index);
  slot.replica.reset();
  slot.identity.reset();
  slot.deadline = kNever;
  update_dormancy(slot);
  slot_table_.delete_slot(slot_index);
}

void ReplicaSet::handle_peer_event(Incarnation node, LinkEvent event) {
  activate_all([&](Replica& replica) { replica.get_raft().handle_link_event(node, event); });
}

void ReplicaSet::handle_copy_link_event(Incarnation node) {
  activate_all([&](Replica& replica) {
    replica.get_copy_target().handle_link_event(node);
    replica.get_page_guard().request_repairs();
  });
}

// A node whose groups are nearly all dormant sends its heartbeats early if a peer's arrive. So a
// cell falls into phase, and one wake-up handles many. Other nodes send them with those of their
// groups.
void ReplicaSet::handle_node_heartbeat(Incarnation node) {
  RaftContext& raft = context_.raft;
  raft.node_heartbeats.record_heartbeat(node, raft.get_running_time());
  if (is_mostly_dormant_) {
    raft.node_heartbeats.send_due_heartbeats(raft.get_running_time(),
                                             raft.tuning.heartbeat_interval);
  }
}

void ReplicaSet::exchange_node_heartbeats() {
  RaftContext& raft = context_.raft;
  raft.node_heartbeats.send_due_heartbeats(raft.get_running_time(),
                                           raft.tuning.heartbeat_interval / 2);
  for (const Incarnation node : raft.node_heartbeats.list_silent_nodes(raft.get_running_time())) {
    activate_all([&](Replica& replica) { replica.get_raft().end_dormancy_with(node); });
  }
}

// A follower's own refresh is due only if its leader's replica has disappeared.
void ReplicaSet::update_dormancy(Slot& slot) {
  RaftContext& raft = context_.raft;
  if (!slot.replica || !slot.replica->get_raft().is_dormant()) {
    slot.dormancy_start_time = slot.refresh_time = Duration::max();
  } else if (!slot.is_dormant()) {
    const Duration interval = raft.tuning.dormancy_refresh_interval;
    const bool is_leader = slot.replica->get_raft().get_leader() != nullptr;
    slot.dormancy_start_time = raft.get_running_time();
    slot.refresh_time = slot.dormancy_start_time + (is_leader ? interval : 2 * interval) +
                        raft.generate_duration({}, interval / 2);
  }
}

// All groups send their heartbeats in the same poll, so each peer gets them in one write.
void ReplicaSet::tick_replicas(Time now, bool is_heartbeat_due) {
  const Tuning& tuning = context_.raft.tuning;
  context_.raft.delay_meter.record_tick(now - tick_time_);
  if (is_heartbeat_due) {
    context_.raft.delay_meter.finish_sample(context_.raft.peers.measure_queueing_delay());
    scrub_pages(tuning.heartbeat_interval);
    exchange_node_heartbeats();
  }
  std::size_t awake_count = 0;
  const Duration running_time = context_.raft.get_running_time();
  const bool ticks_all = is_heartbeat_due || context_.is_memory_short();
  for (SlotIndex slot_index = 0; const Slot& slot : slots_) {
    if (slot.is_dormant() && !slot.is_scheduled) {
      if (running_time >= slot.refresh_time) {
        schedule_slot(slot_index);
        slot.replica->get_raft().end_dormancy();
      }
    } else if (slot.replica && (ticks_all || slot.is_scheduled || !slot.is_quiet)) {
      schedule_slot(slot_index);
      slot.replica->tick(is_heartbeat_due);
    }
    awake_count += slot.replica && !slot.is_dormant() ? 1 : 0;
    ++slot_index;
  }
  // A few groups are awake for their refreshes.
  is_mostly_dormant_ = awake_count * 10 < slot_indexes_.size();
  tick_time_ = now + tuning.tick_interval;
}

void ReplicaSet::scrub_pages(Duration elapsed) {
  std::uint64_t page_budget = context_.raft.tuning.scrub_pages_per_second * elapsed / 1s;
  // A small node is scrubbed less often than the rate would allow: one replica in each step.
  for (std::size_t step = 0; step < slots_.size() && page_budget > 0; ++step) {
    const auto slot_index = static_cast<SlotIndex>(scrub_slot_index_ % slots_.size());
    Replica* replica = slots_[slot_index].replica.get();
    if (replica == nullptr || replica->get_page_guard().scrub_pages(page_budget)) {
      ++scrub_slot_index_;
    }
    if (replica != nullptr) {
      schedule_slot(slot_index);  // A repair ends its dormancy.
      break;
    }
  }
}

// Nodes that share a machine compete for its cores during a common burst, which delays writes.
bool ReplicaSet::check_heartbeat_timer(Time now) {
  if (std::exchange(previous_write_count_, context_.applied_write_count) !=
      context_.applied_write_count) {
    idle_time_ = now + kIdleDelay;
  }
  Runtime& runtime = context_.raft.runtime;
  const std::optional<Member> sender = std::exchange(context_.raft.heartbeat_sender, {});
  if (sender && (now >= idle_time_ || !runtime.is_local_address(sender->address))) {
    return heartbeat_timer_.check_expiry(now, sender->incarnation);
  }
  if (sender && heartbeat_timer_.is_reference(sender->incarnation)) {
    heartbeat_timer_.drop_reference(runtime.generate_random());
  }
  return heartbeat_timer_.check_expiry(now, std::nullopt);
}

Time ReplicaSet::process_replicas(Time now) {
  const bool is_heartbeat_due = check_heartbeat_timer(now);
  if (is_heartbeat_due || now >= tick_time_) {
    tick_replicas(now, is_heartbeat_due);
  }
  previous_available_count_ = context_.allocator.get_available_count();
  previous_log_pages_ = context_.log_pages;
  for (const SlotIndex slot_index : deadline_slots_) {
    if (const Slot& slot = slots_[slot_index]; now >= slot.deadline) {
      schedule_slot(slot_index);
      slot.replica->tick(/*is_heartbeat_due=*/false);
    }
  }
  running_slots_.swap(scheduled_slots_);
  for (const SlotIndex slot_index : running_slots_) {
    process_slot(slot_index);
  }
  running_slots_.clear();
  return std::min({tick_time_, heartbeat_timer_.get_deadline(), update_deadlines()});
}

void ReplicaSet::process_slot(SlotIndex slot_index) {
  Slot& slot = slots_[slot_index];
  slot.is_scheduled = false;
  if (slot.replica && slot.replica->process()) {
    schedule_slot(slot_index);
  }
  update_dormancy(slot);
  slot.is_quiet = slot.replica && slot.replica->is_quiet();
  slot.deadline = slot.replica ? slot.replica->get_raft().get_deadline() : kNever;
  if (slot.deadline != kNever && !std::exchange(slot.has_deadline, true)) {
    deadline_slots_.push_back(slot_index);
  }
}

Time ReplicaSet::update_deadlines() {
  Time earliest_deadline = kNever;
  std::erase_if(deadline_slots_, [&](SlotIndex slot_index) {
    Slot& slot = slots_[slot_index];
    earliest_deadline = std::min(earliest_deadline, slot.deadline);
    slot.has_deadline = slot.deadline != kNever;
    return !slot.has_deadline;
  });
  return earliest_deadline;
}

bool ReplicaSet::reclaim_pages() {
  const bool has_deleted_pages = slot_table_.reclaim_pages();
  context_.allocator.recycle_freed_pages(
      context_.raft.runtime.pass_send_barrier(context_.allocator.get_freed_count()));
  // A blocked replica may have run before the replica that freed the memory it waits for.
  const bool has_freed_memory =
      context_.log_pages < previous_log_pages_ ||
      context_.allocator.get_available_count() > previous_available_count_;
  return has_deleted_pages || (has_freed_memory && !scheduled_slots_.empty());
}

Result<void> ReplicaSet::check_page_accounting() const {
  RAMVOL_RETURN_IF_ERROR(context_.allocator.check_free_pages());
  std::uint64_t owned_count = get_access_page_count(context_.allocator.get_segment());
  for (std::size_t slot_index = 0; slot_index < slots_.size(); ++slot_index) {
    owned_count += slot_table_.get_slots()[slot_index].page_count;
    if (const auto& replica = slots_[slot_index].replica) {
      RAMVOL_RETURN_IF_ERROR(slot_table_.check_references(replica->get_store()));
    }
  }
  if (owned_count != context_.allocator.get_allocated_count()) {
    return make_error(ErrorCode::kSystem, "slots own {} pages, but {} are allocated", owned_count,
                      context_.allocator.get_allocated_count());
  }
  return {};
}

}  // namespace ramvol
