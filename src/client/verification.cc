#include <algorithm>
#include <map>
#include <set>

#include "base/tuning.h"
#include "client/inspection.h"
#include "client/verdict_error.h"

namespace ramvol {
namespace {

class Verification : public std::enable_shared_from_this<Verification> {
 public:
  Verification(Dispatcher& dispatcher, VolumeRoute route, Callback<VerifyResult> callback)
      : dispatcher_(dispatcher),
        channel_(std::make_shared<Channel>(dispatcher, std::move(route))),
        callback_(std::move(callback)) {}

  void propose_entry() {
    ++attempt_count_;
    channel_->submit_call({.request = {.type = RequestType::kVerify},
                           .callback = [self = shared_from_this()](const Call&, const auto& reply) {
                             self->handle_entry_reply(reply);
                           }});
  }

 private:
  void handle_entry_reply(const Result<Reply>& reply) {
    const VolumeRoute& route = channel_->get_route();
    if (const auto checked_reply = check_verdict(route, reply); !checked_reply) {
      callback_(tl::unexpected(checked_reply.error()));
      return;
    }
    result_ = {.log_index = reply->response.log_index};
    has_missed_ = has_repaired_ = false;
    deadline_ = dispatcher_.get_runtime().get_time() + client_tuning::kVerifyReportTimeout;
    for (const Member& member : route.configuration.get_members()) {
      if (member.is_voter()) {
        result_.replicas.push_back({member});
        ++pending_count_;
        request_report(std::make_shared<Channel>(dispatcher_, route, member.replica_id),
                       result_.replicas.size() - 1);
      }
    }
  }

  void request_report(const std::shared_ptr<Channel>& channel, std::size_t replica_index) {
    channel->submit_call(
        {.request = {.argument = result_.log_index, .type = RequestType::kGetVerifyReport},
         .callback = [self = shared_from_this(), channel, replica_index](const Call&,
                                                                         const auto& reply) {
           self->handle_report(channel, replica_index, reply);
         }});
  }

  void handle_report(const std::shared_ptr<Channel>& channel, std::size_t replica_index,
                     const Result<Reply>& reply) {
    Bytes trailer = reply ? reply->trailer : Bytes();
    const auto report = consume_record<VerifyReport>(trailer);
    const Time now = dispatcher_.get_runtime().get_time();
    if (report && report->state == VerifyReport::State::kRunning && now < deadline_) {
      dispatcher_.start_timer(now + client_tuning::kVerifyReportInterval,
                              [self = shared_from_this(), channel, replica_index] {
                                self->request_report(channel, replica_index);
                              });
      return;
    }
    if (report && report->state == VerifyReport::State::kComplete) {
      ReplicaDigest& digest = result_.replicas[replica_index];
      repaired_page_counts_[digest.member.replica_id] += report->repaired_page_count;
      has_repaired_ |= report->repaired_page_count > 0;
      digest = {digest.member,
                true,
                report->digest,
                report->page_count,
                repaired_page_counts_[digest.member.replica_id],
                report->corrupt_page_count};
    }
    has_missed_ |= report && report->state == VerifyReport::State::kMissed;
    // The next entry finds out whether only this replica is gone, or the whole volume.
    const Result<Reply> verdict = check_verdict(channel->get_route(), reply);
    has_missed_ |= !verdict && verdict.error().code == ErrorCode::kNotFound;
    if (--pending_count_ > 0) {
      return;
    }
    // A digest precedes the repairs, and those of partly overwritten pages change their checksums.
    if ((has_missed_ || (has_repaired_ && has_different_digests())) &&
        attempt_count_ < client_tuning::kMaxVerifyAttempts) {
      propose_entry();
    } else {
      callback_(result_);
    }
  }

  [[nodiscard]] bool has_different_digests() const {
    std::set<std::uint64_t> digests;
    for (const ReplicaDigest& replica : result_.replicas) {
      if (replica.has_answered) {
        digests.insert(replica.digest);
      }
    }
    return digests.size() > 1;
  }

  Dispatcher& dispatcher_;
  std::shared_ptr<Channel> channel_;
  Callback<VerifyResult> callback_;
  VerifyResult result_;
  Time deadline_{};
  int attempt_count_ = 0;
  int pending_count_ = 0;
  bool has_missed_ = false;
  bool has_repaired_ = false;
  std::map<ReplicaId, std::uint64_t> repaired_page_counts_;  // Over all attempts.
};

}  // namespace

void start_verification(Dispatcher& dispatcher, VolumeRoute route,
                        Callback<VerifyResult> callback) {
  std::make_shared<Verification>(dispatcher, std::move(route), std::move(callback))
      ->propose_entry();
}

}  // namespace ramvol
