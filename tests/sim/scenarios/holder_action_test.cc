// A seal or a deletion by the holder of the write attachment.
#include "sim/scenarios/group_scenario.h"

namespace ramvol::sim {
namespace {

using HolderAction = GroupTest;

TEST_F(HolderAction, ASealSucceedsAlthoughItsFirstVerdictIsLost) {
  ASSERT_OK(writer.write_bytes(0, "final"));
  filter_frames(FrameAction::kDrop, [&](const Host&, const Host& destination, const Frame&) {
    return &destination == &writer.get_client();
  });
  const PendingResult<void> seal = writer.start_release(ReleaseAction::kSeal);
  cluster.advance_time(100ms);
  ASSERT_TRUE(node_a.get_status(volume_id)->is_sealed);
  clear_frame_filter();
  node_a.kill_anchor();

  EXPECT_OK(seal.wait_for_result());
  EXPECT_ERROR(cluster.attach_writer(volume_id), ErrorCode::kReadOnly);
  EXPECT_EQ(cluster.attach_reader(volume_id)->read_bytes(0, 5).value(), "final");
}

TEST_F(HolderAction, ARetirementRefusesLaterWriters) {
  ASSERT_OK(writer.start_release(ReleaseAction::kRetire).wait_for_result());

  EXPECT_TRUE(node_a.get_status(volume_id)->is_retired);
  EXPECT_ERROR(cluster.attach_writer(volume_id), ErrorCode::kNotFound);
}

class LapsedHolder : public GroupTest, public testing::WithParamInterface<ReleaseAction> {};

TEST_P(LapsedHolder, ChangesNothingUnderASuccessor) {
  writer.get_client().pause_host(ClockMode::kFrozen);
  const Attachment successor = cluster.attach_writer(volume_id, 20s).value();
  writer.get_client().resume_host();

  EXPECT_ERROR(writer.start_release(GetParam()).wait_for_result(), ErrorCode::kExpired);
  EXPECT_OK(successor.write_bytes(0, "current"));
}

INSTANTIATE_TEST_SUITE_P(Actions, LapsedHolder,
                         testing::Values(ReleaseAction::kSeal, ReleaseAction::kRetire));

}  // namespace
}  // namespace ramvol::sim
