#include "daemon/data_plane.h"

#include <algorithm>
#include <map>

#include "base/error.h"
#include "daemon/copy_scheduler.h"
#include "daemon/frame_router.h"
#include "daemon/payload_stager.h"
#include "daemon/replica_set.h"
#include "segment/access_log.h"

namespace ramvol {
namespace {

static_assert(kMaxNodeRecordBytes == kNodeRecordBytes);
static_assert(kMaxReplicaLabelBytes == sizeof(ReplicaIdentity::label));

// Of the polls while I/O threads may still read freed pages, for which a write may be waiting.
constexpr Duration kRecycleInterval = 2ms;

std::uint64_t get_log_pool_pages(const Segment& segment) {
  return std::clamp(segment.get_header().segment_bytes / 20, 16 * kMiB, 4 * kGiB) / kPageSize;
}

class SegmentDataPlane final : public DataPlane, private Poller {
 public:
  SegmentDataPlane(Runtime& runtime, std::unique_ptr<Segment> segment, DataPlaneOptions options)
      : runtime_(runtime),
        options_(std::move(options)),
        segment_(std::move(segment)),
        allocator_(*segment_),
        flow_(runtime, options_.tuning.flow),
        peers_(runtime, flow_, peer_listener_,
               {.role = Hello::Role::kPeer, .sender = options_.incarnation},
               Hello::Role::kPeerControl),
        copy_links_(runtime, flow_, copy_listener_, {}, std::nullopt),
        context_{
            .raft = {runtime, flow_, peers_, options_.tuning, segment_->get_header().generation,
                     RunningClock(2 * options_.tuning.tick_interval)},
            .copy_links = copy_links_,
            .allocator = allocator_,
            .log_pool_pages = get_log_pool_pages(*segment_)},
        replicas_(context_),
        copy_scheduler_(context_, replicas_),
        node_cache_(context_, options_.incarnation,
                    std::bind_front(&ReplicaSet::find_replica, &replicas_), options_.node_cache),
        router_(options_.incarnation, context_, replicas_, copy_scheduler_, node_cache_) {
    // At half of the pool the other logs shrink, and at three quarters their writers wait.
    context_.raft.max_held_log_pages = context_.log_pool_pages * 5 / 8;
    if (context_.raft.generation > 1) {
      flow_.skip_fast_start();
    }
    runtime_.add_poller(*this);
    runtime_.request_poll();
  }

  ~SegmentDataPlane() override { runtime_.remove_poller(*this); }

  void handle_accept(ConnectionId connection_id, const Principal& principal) override {
    router_.handle_accept(connection_id, principal);
  }

  void handle_frame(ConnectionId connection_id, const Frame& frame) override {
    router_.handle_frame(connection_id, frame);
  }

  void handle_close(ConnectionId connection_id, CloseReason reason) override {
    router_.handle_close(connection_id, reason);
  }

  [[nodiscard]] const DataPlaneCounters& get_counters() const override { return context_.counters; }
  void set_root_load(RootLoad load) override { context_.raft.root_load = load; }
  [[nodiscard]] NodeDelay get_node_delay() const override {
    return context_.raft.delay_meter.get_delay();
  }

  [[nodiscard]] std::size_t get_unused_offset() const override {
    return segment_->get_header().allocator.first_unused_page * kPageSize;
  }

  NodeCache& get_node_cache() override { return node_cache_; }

  std::optional<ReplicaInspection> inspect_replica(VolumeId volume_id) override {
    Replica* replica = replicas_.find_replica(volume_id);
    if (replica == nullptr) {
      return std::nullopt;
    }
    ReplicaStore& store = replica->get_store();
    return ReplicaInspection{store.get_applied_index(), store.log.get_last_index(),
                             store.is_complete() && !store.is_partly_applied(),
                             replica->get_raft().get_leader() != nullptr, compute_digest(store)};
  }

  Result<void> check_page_accounting() override { return replicas_.check_page_accounting(); }

  [[nodiscard]] SegmentUsage get_segment_usage() const override {
    return replicas_.get_segment_usage();
  }

  [[nodiscard]] std::string load_node_record() const override {
    return {segment_->get_regions().node_record.data(), segment_->get_header().node_record_bytes};
  }

  void store_node_record(std::string_view record) override {
    RAMVOL_CHECK(record.size() <= kMaxNodeRecordBytes, "record_bytes={}", record.size());
    segment_->store_node_record(record);
  }

  Result<void> load_access_log() {
    return access_log_.load_bytes().map(
        [this](std::string bytes) { loaded_access_log_ = std::move(bytes); });
  }

  std::string take_access_log() override { return std::exchange(loaded_access_log_, {}); }
  bool append_access_log(std::string_view bytes) override {
    return access_log_.append_bytes(bytes);
  }
  bool replace_access_log(std::string_view bytes) override {
    return access_log_.replace_bytes(bytes);
  }

  void store_feature_level(std::uint32_t feature_level) override {
    segment_->store_feature_level(feature_level);
  }

  void set_cluster_feature_level(std::uint32_t feature_level) override {
    context_.raft.cluster_feature_level = std::min(feature_level, kMaxFeatureLevel);
  }

  [[nodiscard]] std::uint64_t get_command_watermark() const override {
    return segment_->get_header().command_watermark;
  }

  void advance_command_watermark(std::uint64_t command_sequence) override {
    if (command_sequence > get_command_watermark()) {
      segment_->modify(segment_->get_header().command_watermark) = command_sequence;
      segment_->commit();
    }
  }

  Result<void> create_replica(const ReplicaSpec& spec, std::uint64_t command_sequence) override {
    runtime_.request_poll();
    return replicas_.create_replica(spec, command_sequence);
  }

  void delete_replica(VolumeId volume_id, ReplicaId replica_id) override {
    const ReplicaIdentity* identity = replicas_.find_identity(volume_id);
    if (identity != nullptr && identity->replica_id == replica_id) {
      replicas_.delete_replica(volume_id);
      runtime_.request_poll();
    }
  }

  void update_replica(VolumeId volume_id, const VolumeParameters& parameters) override {
    replicas_.update_replica(volume_id, parameters);
  }

  void update_label(VolumeId volume_id, std::string_view label) override {
    replicas_.update_label(volume_id, label);
  }

  [[nodiscard]] std::vector<VolumeId> list_volumes() const override {
    return replicas_.list_volumes();
  }

  [[nodiscard]] std::vector<VolumeId> list_active_volumes(Duration duration) const override {
    return replicas_.list_active_volumes(duration);
  }

  [[nodiscard]] std::optional<ReplicaStatus> get_status(VolumeId volume_id) const override {
    if (const Replica* replica = replicas_.find_replica(volume_id); replica != nullptr) {
      return replica->get_status();
    }
    if (const ReplicaIdentity* identity = replicas_.find_identity(volume_id); identity != nullptr) {
      return ReplicaStatus{
          .volume_id = volume_id, .replica_id = identity->replica_id, .is_corrupt = true};
    }
    return std::nullopt;
  }

  [[nodiscard]] std::optional<ReplicaUsage> get_usage(VolumeId volume_id) const override {
    const ReplicaIdentity* identity = replicas_.find_identity(volume_id);
    if (identity == nullptr) {
      return std::nullopt;
    }
    ReplicaUsage usage{.parameters = identity->parameters,
                       .label = {identity->label.data(), identity->label_bytes}};
    if (Replica* replica = replicas_.find_replica(volume_id); replica != nullptr) {
      usage.used_bytes = replica->get_store().index.get_page_count() * kPageSize;
      usage.applied_index = replica->get_store().get_applied_index();
      const LayerIds& layer_ids = replica->get_store().header.layer_ids.value;
      usage.layer_ids.assign(layer_ids.begin(), layer_ids.begin() + usage.parameters.layer_count);
      usage.live_bytes = replica->get_live_bytes();
      usage.feature_level = replica->get_store().get_volume_state().feature_level;
      usage.idle_time = replica->get_idle_time();
    }
    return usage;
  }

  void reconfigure(VolumeId volume_id, std::uint64_t intent_id,
                   std::span<const Member> target) override {
    if (Leader* leader = activate_leader(volume_id); leader != nullptr) {
      leader->reconfigure(intent_id, target);
    }
  }

  void transfer_leadership(VolumeId volume_id, ReplicaId successor) override {
    if (Leader* leader = activate_leader(volume_id); leader != nullptr) {
      leader->transfer_leadership(successor);
    }
  }

  void send_heartbeats(VolumeId volume_id) override {
    if (Leader* leader = activate_leader(volume_id); leader != nullptr) {
      leader->schedule_heartbeats();
    }
  }

  [[nodiscard]] std::optional<LeadershipId> get_leadership(VolumeId volume_id) const override {
    Replica* replica = replicas_.find_replica(volume_id);
    const Leader* leader = replica != nullptr ? replica->get_raft().get_leader() : nullptr;
    return leader != nullptr && leader->is_serving() ? std::optional(leader->get_leadership_id())
                                                     : std::nullopt;
  }

  [[nodiscard]] GroupTime get_group_time(VolumeId volume_id) const override {
    Replica* replica = replicas_.find_replica(volume_id);
    return replica != nullptr ? replica->get_raft().get_state().get_group_time() : GroupTime{};
  }

  void propose_write(VolumeId volume_id, LeadershipId leadership_id, WriteBatch batch,
                     Callback<void> callback) override {
    const auto body = encode_batch(batch);
    RAMVOL_CHECK(body.has_value(), "{}", body.error().message);
    if (const auto requester = start_local_call(volume_id, leadership_id, std::move(callback))) {
      replicas_.activate_replica(volume_id)->propose_unfenced_write(*requester, batch, *body);
    }
  }

  void confirm_leadership(VolumeId volume_id, LeadershipId leadership_id,
                          Callback<void> callback) override {
    if (const auto requester = start_local_call(volume_id, leadership_id, std::move(callback))) {
      replicas_.activate_replica(volume_id)->handle_request(*requester,
                                                            {.type = RequestType::kRead}, {}, {});
    }
  }

  Result<void> scan_pages(VolumeId volume_id, const PageVisitor& visitor) override {
    Replica* replica = replicas_.find_replica(volume_id);
    bool is_intact = replica != nullptr;
    if (is_intact) {
      replica->get_store().index.scan_entries(kFirstPageKey, [&](const IndexEntry& entry) {
        const auto page = replica->get_page_guard().load_page(entry);
        if (page) {
          visitor(entry.stream_id, std::uint64_t{entry.page_number} * kPageSize, *page);
        }
        return is_intact = page.has_value();
      });
    }
    if (!is_intact) {
      return make_error(ErrorCode::kSystem, "volume_id={} has no replica here, or a corrupt page",
                        volume_id);
    }
    return {};
  }

 private:
  struct Listener final : LinkListener {
    enum class Kind : std::uint8_t { kPeer, kCopy };

    Listener(SegmentDataPlane& owner, Kind link_kind) : data_plane(owner), kind(link_kind) {}

    void handle_link_frame(Incarnation node, const Frame& frame) override {
      data_plane.router_.handle_link_frame(node, frame);
    }

    void handle_link_event(Incarnation node, LinkEvent event) override {
      if (kind == Kind::kPeer) {
        data_plane.replicas_.handle_peer_event(node, event);
      } else if (event == LinkEvent::kOpened) {
        data_plane.replicas_.handle_copy_link_event(node);
      }
    }

    SegmentDataPlane& data_plane;
    Kind kind;
  };

  struct LocalCall {
    VolumeId volume_id;
    LeadershipId leadership_id;
    Callback<void> callback;
  };

  // A page that a queued frame refers to is reused only after the flush and its send barrier.
  Time poll() override {
    const Time now = runtime_.get_time();
    context_.raft.advance_running_clock(now);
    Time next_time = std::min(peers_.poll(now), copy_links_.poll(now));
    next_time = std::min(next_time, replicas_.process_replicas(now));
    context_.write_admission.finish_poll();
    next_time = std::min(next_time, payload_stager_.poll(now));
    runtime_.flush();
    next_time =
        std::min(next_time, copy_scheduler_.poll(now, payload_stager_.take_payload_activity()));
    next_time = std::min(next_time, node_cache_.poll(now));
    next_time = std::min(next_time, flow_.poll(now));
    runtime_.flush();
    if (replicas_.reclaim_pages()) {
      runtime_.request_poll();
    }
    if (allocator_.has_unrecycled_pages()) {
      next_time = std::min(next_time, now + kRecycleInterval);
    }
    context_.counters.election_count = context_.raft.election_count;
    finish_local_calls();
    return next_time;
  }

  Leader* activate_leader(VolumeId volume_id) {
    runtime_.request_poll();
    Replica* replica = replicas_.activate_replica(volume_id);
    if (replica == nullptr) {
      return nullptr;
    }
    replica->get_raft().end_dormancy();
    return replica->get_raft().get_leader();
  }

  // Returns nothing, and fails the call in the next poll, if `leadership_id` is not current.
  std::optional<Requester> start_local_call(VolumeId volume_id, LeadershipId leadership_id,
                                            Callback<void> callback) {
    runtime_.request_poll();
    const CallTag tag{.call_id = ++local_call_count_};
    local_calls_.emplace(tag.call_id, LocalCall{volume_id, leadership_id, std::move(callback)});
    if (get_leadership(volume_id) != leadership_id) {
      context_.local_results.emplace_back(tag, Verdict::kNotLeader);
      return std::nullopt;
    }
    return Requester{.tag = tag};
  }

  void finish_local_calls() {
    for (const auto& [tag, verdict] : std::exchange(context_.local_results, {})) {
      const LocalCall call = std::move(local_calls_.extract(tag.call_id).mapped());
      if (verdict == Verdict::kOk && get_leadership(call.volume_id) == call.leadership_id) {
        call.callback({});
      } else {
        call.callback(make_error(ErrorCode::kNoQuorum, "this node no longer leads volume_id={}",
                                 call.volume_id));
      }
    }
  }

  Runtime& runtime_;
  DataPlaneOptions options_;
  std::unique_ptr<Segment> segment_;
  PageAllocator allocator_;
  AccessLog access_log_{allocator_};
  std::string loaded_access_log_;
  Listener peer_listener_{*this, Listener::Kind::kPeer};
  Listener copy_listener_{*this, Listener::Kind::kCopy};
  FlowController flow_;
  LinkTable peers_;
  LinkTable copy_links_;
  VolumeContext context_;
  ReplicaSet replicas_;
  CopyScheduler copy_scheduler_;
  NodeCache node_cache_;
  FrameRouter router_;
  PayloadStager payload_stager_{context_, replicas_};
  std::map<std::uint64_t, LocalCall> local_calls_;
  std::uint64_t local_call_count_ = 0;
};

}  // namespace

Result<std::unique_ptr<DataPlane>> DataPlane::open(Runtime& runtime, MutableBytes memory,
                                                   DataPlaneOptions options) {
  auto segment = Segment::open(memory, options.incarnation, options.hooks);
  RAMVOL_RETURN_IF_ERROR(segment);
  runtime.lend_memory(memory.subspan((*segment)->get_first_page() * kPageSize));
  auto data_plane =
      std::make_unique<SegmentDataPlane>(runtime, std::move(*segment), std::move(options));
  RAMVOL_RETURN_IF_ERROR(data_plane->load_access_log());
  return data_plane;
}

}  // namespace ramvol
