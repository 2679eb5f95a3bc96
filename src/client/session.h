// One attachment: its renewal and local deadline, its pipeline of writes, and its reads.
#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "client/layer_reader.h"
#include "client/node_renewer.h"
#include "client/page_lease.h"
#include "client/reader_session_client.h"
#include "client/renewal.h"
#include "wire/clocked_volume_io.h"

namespace ramvol {

// Create it with std::make_shared. Calls in flight keep it alive; its timer does not.
class Session final : public ClockedVolumeIo, public std::enable_shared_from_this<Session> {
 public:
  Session(Dispatcher& dispatcher, std::shared_ptr<Channel> channel, const Grant& grant,
          LayerReader layers);
  ~Session() override {
    stop_renewal();
    readers_->close_read_leases();
  }

  // Starts the renewals. A reader renews also without a ttl, since the volume can get one later.
  void start_renewal();
  // Adds a StandbyRenewer to `dispatcher`, which may belong to another thread.
  void start_standby_renewal(Dispatcher& dispatcher);
  void start_page_lease() { page_lease_.emplace(*readers_); }

  [[nodiscard]] AttachmentInfo get_info() const override;
  void write_async(WriteBatch batch, Callback<WriteResult> callback) override;
  // Like write_async(), for a caller that delivers the results later than this session does. Its
  // depends_on_previous counts even if the previous batch has completed here.
  void submit_write(WriteBatch batch, Callback<WriteResult> callback);
  void read_since_async(ReadRequest request, std::optional<std::uint64_t> min_log_index,
                        Callback<ReadResult> callback) override;
  [[nodiscard]] std::vector<LayerInfo> get_layers() const override { return layers_.get_layers(); }
  void read_layer_async(std::size_t layer_index, ReadRequest request,
                        Callback<ReadResult> callback) override;
  void release_with_action(ReleaseAction action, Callback<void> callback) override;
  Result<void> check_attachment() override;
  Duration get_remaining_time() override;
  Duration estimate_volume_time() override;
  [[nodiscard]] bool has_readers() const override { return has_readers_; }
  [[nodiscard]] bool has_seen_seal() const override { return sealed_index_ > 0; }
  ReaderSessionIo* get_reader_session_io() override { return readers_.get(); }

 private:
  struct PendingWrite {
    std::optional<Call> call;  // Until the pipeline has space for it.
    Callback<WriteResult> callback;
    std::optional<Result<WriteResult>> result;
  };

  [[nodiscard]] bool is_writer() const { return grant_.is_writer(); }
  [[nodiscard]] bool may_use_node_cache(const Call& read) const;
  [[nodiscard]] ClientRequest create_request(RequestType type) const;
  [[nodiscard]] Result<void> validate_extent(const Extent& extent) const;
  [[nodiscard]] Result<Call> prepare_write(WriteBatch batch);
  [[nodiscard]] Result<Call> prepare_read(const ReadRequest& request);
  [[nodiscard]] Result<void> check_usable();

  void post_read_error(const Error& error, Callback<ReadResult> callback);
  void fill_pipeline();
  void handle_write_reply(std::uint64_t write_id, const Call& call, const Result<Reply>& reply);
  [[nodiscard]] bool is_cacheable(const Call& call) const;
  void handle_read_reply(const Call& call, const Result<Reply>& reply, const ReadCache::Copy& copy,
                         const Callback<ReadResult>& callback);
  void post_leased_read(Call call, ReadCache::Copy copy, Callback<ReadResult> callback);
  void deliver_results();
  void post_delivery();
  void send_late_release();
  void advance_release();

  void stop_renewal();
  void update_deadline();
  void start_timer(Time time);
  void handle_timer();
  void renew_sealed_volume(Time now);
  void submit_renewal(Time now);
  void handle_renewal_reply(const Call& call, const Result<Reply>& reply);
  void end_attachment(const Error& error);

  Dispatcher& dispatcher_;
  std::shared_ptr<Channel> channel_;
  Grant grant_;
  LayerReader layers_;
  bool has_readers_;
  // The highest index at which a replica has shown the seal, or 0. The contents are the same at
  // all.
  LogIndex sealed_index_ = grant_.sealed_index;
  std::shared_ptr<ReaderSessionClient> readers_ = std::make_shared<ReaderSessionClient>(
      std::make_shared<ReaderChannel>(dispatcher_, channel_, grant_.feature_level));
  std::optional<PageLease> page_lease_;
  ReadResult last_read_result_;  // Without its data.

  std::shared_ptr<RenewalRecord> renewal_record_ = std::make_shared<RenewalRecord>();
  // As of the grant or the latest renewal.
  bool is_sealed_ = grant_.sealed_index > 0;
  std::uint32_t feature_level_ = grant_.feature_level;
  std::shared_ptr<DirectRenewer> direct_renewer_;  // From the first renewal of a sealed volume.
  std::shared_ptr<NodeRenewer> node_renewer_;      // Replaces the timer.
  Time deadline_ = kNever;                         // As of the last update_deadline().
  TimerId timer_id_;
  Time renewal_time_{};             // Of the next renewal.
  std::optional<Error> end_error_;  // Why the attachment has ended.
  bool is_released_ = false;        // Set when the release is requested.
  ReleaseAction release_action_ = ReleaseAction::kKeep;
  bool has_started_release_ = false;
  std::optional<Result<void>> release_result_;
  std::vector<Callback<void>> release_callbacks_;

  std::deque<PendingWrite> writes_;  // In submission order.
  std::uint64_t first_write_id_ = 0;
  std::uint64_t next_unsent_write_id_ = 0;
  std::uint64_t last_sequence_ = 0;
  std::size_t in_flight_bytes_ = 0;
};

}  // namespace ramvol
