// A copy of a grant or a seal that the network delays until its call has returned.
#include "sim/cluster/raw_connection.h"
#include "sim/scenarios/group_scenario.h"

namespace ramvol::sim {
namespace {

class DelayedExclusiveCall : public GroupTest {
 protected:
  // Withholds the first request of `type`, and makes the client send it again.
  void withhold_request(RequestType type) {
    filter_frames(FrameAction::kDrop, [=, this](const Host&, const Host&, const Frame& frame) {
      const auto request = parse_client_request(frame);
      const bool is_withheld = request && request->type == type && withheld_body_.empty();
      if (is_withheld) {
        withheld_body_ = to_string_view(frame.body);
      }
      return is_withheld;
    });
    ASSERT_TRUE(cluster.wait_until([&] { return !withheld_body_.empty(); }));
    network.reset_connections(client);
  }

  void deliver_request() {
    RawConnection connection(cluster.add_client(), node_a);
    connection.send_frame(FrameType::kClientRequest, withheld_body_);
    cluster.advance_time(10ms);
  }

  SimulatedClient& client = cluster.add_client();

 private:
  std::string withheld_body_;
};

TEST_F(DelayedExclusiveCall, ASealWithAnUnansweredCopyHasAnUnknownOutcome) {
  const auto seal = client.start_seal(volume_id, /*busy_timeout=*/1s);
  withhold_request(RequestType::kSeal);

  EXPECT_ERROR(seal.wait_for_result(), ErrorCode::kUnknownOutcome);
}

TEST_F(DelayedExclusiveCall, ASealWhoseCopiesWereAllAnsweredIsBusy) {
  const auto seal = client.start_seal(volume_id, /*busy_timeout=*/1s);
  cluster.advance_time(120ms);
  transfer_leadership();

  EXPECT_ERROR(seal.wait_for_result(), ErrorCode::kBusy);
}

TEST_F(DelayedExclusiveCall, ASealIsNotAppliedAfterALaterCopy) {
  const auto seal = client.start_seal(volume_id);
  withhold_request(RequestType::kSeal);
  ASSERT_FALSE(seal.wait_for_result());
  ASSERT_OK(writer.release_attachment());

  deliver_request();

  EXPECT_OK(cluster.attach_writer(volume_id));
}

TEST_F(DelayedExclusiveCall, AGrantIsNotAppliedAfterALaterCopy) {
  const auto attachment = client.start_attach(volume_id, /*is_writer=*/true, /*busy_timeout=*/1s);
  withhold_request(RequestType::kGrant);
  ASSERT_TRUE(is_error(attachment.wait_for_result(), ErrorCode::kBusy));
  ASSERT_OK(writer.release_attachment());

  deliver_request();

  EXPECT_OK(cluster.attach_writer(volume_id));
}

}  // namespace
}  // namespace ramvol::sim
