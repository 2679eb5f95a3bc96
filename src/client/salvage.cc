#include "base/error.h"
#include "base/tuning.h"
#include "client/inspection.h"
#include "client/verdict_error.h"
#include "wire/copy_chunk.h"

namespace ramvol {
namespace {

constexpr Duration kRepairPollInterval = 100ms;

class Salvage : public std::enable_shared_from_this<Salvage> {
 public:
  Salvage(Dispatcher& dispatcher, bool needs_seal, std::shared_ptr<VolumeIo> target,
          Callback<SalvageResult> callback)
      : dispatcher_(dispatcher),
        needs_seal_(needs_seal),
        target_(std::move(target)),
        callback_(std::move(callback)) {}

  void select_source(VolumeRoute route) {
    route.is_lost = false;  // The timeout of one replica is then kNoQuorum.
    volume_name_ = route.name;
    pending_count_ = route.configuration.member_count;
    if (pending_count_ == 0) {
      dispatcher_.post_task([self = shared_from_this()] { self->start_copy(); });
    }
    for (const Member& member : route.configuration.get_members()) {
      const auto channel = std::make_shared<Channel>(dispatcher_, route, member.replica_id);
      request_chunk(channel, kEndPageKey,
                    [this, channel, member](const auto& chunk, Bytes /*payload*/) {
                      if (!chunk && chunk.error().code == ErrorCode::kNoQuorum &&
                          !dispatcher_.get_links().is_gone(member.incarnation)) {
                        silent_addresses_.push_back(member.address);
                      }
                      handle_candidate(channel, chunk);
                    });
    }
  }

 private:
  using ChunkHandler = std::function<void(const Result<CopyChunk>& chunk, Bytes payload)>;

  void request_chunk(const std::shared_ptr<Channel>& channel, PageKey first_key,
                     ChunkHandler handler) {
    Call call{{.argument = kSalvageKeepsLayers, .type = RequestType::kSalvage}};
    append_bytes(call.trailer, get_record_bytes(first_key));
    call.callback = [self = shared_from_this(), channel, handler = std::move(handler)](
                        const Call&, const Result<Reply>& reply) {
      const auto checked_reply = check_verdict(channel->get_route(), reply);
      handler(checked_reply.and_then([&](const Reply& ok) { return self->decode_chunk(ok); }),
              reply ? reply->payload : Bytes());
    };
    channel->submit_call(std::move(call));
  }

  Result<CopyChunk> decode_chunk(const Reply& reply) const {
    auto chunk = decode_copy_chunk(reply.trailer, reply.payload);
    if (!chunk || !chunk->has_content() || (needs_seal_ && chunk->snapshot.state.is_sealed == 0)) {
      return make_error(ErrorCode::kLost, "replica_id={} of volume \"{}\" is incomplete",
                        reply.response.replica_id, volume_name_);
    }
    return std::move(*chunk);
  }

  void handle_candidate(const std::shared_ptr<Channel>& channel, const Result<CopyChunk>& chunk) {
    candidate_count_ += chunk ? 1 : 0;
    if (has_started_) {
      return;
    }
    if (chunk && (!source_ || chunk->snapshot.state.applied_index > source_state_.applied_index)) {
      source_ = channel;
      source_state_ = chunk->snapshot.state;
      dispatcher_.start_timer(dispatcher_.get_runtime().get_time() + client_tuning::kSelectionTime,
                              [self = shared_from_this()] { self->start_copy(); });
    }
    if (--pending_count_ == 0) {
      start_copy();
    }
  }

  void start_copy() {
    if (std::exchange(has_started_, true)) {
      return;
    }
    if (source_) {
      copy_from(kFirstPageKey);
    } else if (!silent_addresses_.empty()) {
      callback_(
          make_error(ErrorCode::kNoQuorum,
                     "no complete replica of volume \"{}\" answers; repeat the salvage if a node "
                     "that did not answer ({}) returns",
                     volume_name_, fmt::join(silent_addresses_, ", ")));
    } else {
      callback_(
          make_error(ErrorCode::kLost,
                     "no complete replica of volume \"{}\" remains, so nothing can be salvaged",
                     volume_name_));
    }
  }

  void copy_from(PageKey first_key) {
    request_chunk(
        source_, first_key, [this, first_key](const Result<CopyChunk>& chunk, Bytes payload) {
          if (!chunk) {
            callback_(tl::unexpected(chunk.error()));
          } else if (chunk->snapshot.state.last_write_index != source_state_.last_write_index) {
            callback_(
                make_error(ErrorCode::kBusy,
                           "volume \"{}\" was written during the salvage, so it still has a quorum",
                           volume_name_));
          } else if (chunk->has_corrupt_pages() && should_wait_for_repair()) {
            dispatcher_.start_timer(
                dispatcher_.get_runtime().get_time() + kRepairPollInterval,
                [self = shared_from_this(), first_key] { self->copy_from(first_key); });
          } else {
            repair_deadline_.reset();
            write_chunk(*chunk, payload);
          }
        });
  }

  bool should_wait_for_repair() {
    const Time now = dispatcher_.get_runtime().get_time();
    repair_deadline_ = repair_deadline_.value_or(now + volume_tuning::kVerifyRepairTimeout);
    return candidate_count_ > 1 && now < *repair_deadline_;
  }

  void write_chunk(const CopyChunk& chunk, Bytes payload) {
    const AttachmentInfo info = target_->get_info();
    WriteBatch batch;
    for (const PageVersion& version : chunk.versions) {
      // The last page of a block volume may reach past its size.
      const std::uint64_t offset = version.key.page_number * kPageSize;
      const bool is_cut = info.kind == VolumeKind::kBlock && offset < info.size_bytes;
      const std::size_t length = is_cut ? std::min(kPageSize, info.size_bytes - offset) : kPageSize;
      if (compute_crc32c(payload.first(kPageSize)) == version.checksum) {
        batch.add_write(version.key.stream_id, offset, payload.first(length));
      } else {
        result_.corrupt_keys.push_back(version.key);
      }
      if (version.key == kFirstPageKey) {
        result_.first_page = to_string_view(payload.first(kPageSize));
      }
      payload = payload.subspan(kPageSize);
    }
    target_->write_async(
        std::move(batch), [self = shared_from_this(),
                           end_key = chunk.response.end_key](const Result<WriteResult>& result) {
          if (result && end_key != kEndPageKey) {
            self->copy_from(end_key);
          } else {
            self->result_.log_index = self->source_state_.applied_index;
            self->callback_(result.map([&](const WriteResult&) { return self->result_; }));
          }
        });
  }

  Dispatcher& dispatcher_;
  bool needs_seal_;
  std::shared_ptr<VolumeIo> target_;
  Callback<SalvageResult> callback_;
  std::string volume_name_;
  std::uint64_t pending_count_ = 0;
  std::uint64_t candidate_count_ = 0;
  std::vector<Address> silent_addresses_;  // Of the members whose anchors may still run.
  std::optional<Time> repair_deadline_;    // For the current chunk.
  SalvageResult result_;
  bool has_started_ = false;
  std::shared_ptr<Channel> source_;
  VolumeState source_state_;
};

}  // namespace

void start_salvage(Dispatcher& dispatcher, const VolumeRoute& source, bool needs_seal,
                   std::shared_ptr<VolumeIo> target, Callback<SalvageResult> callback) {
  std::make_shared<Salvage>(dispatcher, needs_seal, std::move(target), std::move(callback))
      ->select_source(source);
}

}  // namespace ramvol
