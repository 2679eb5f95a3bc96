// Verifications that overlap with other operations on their volume.
#include "sim/scenarios/group_scenario.h"
#include "sim/scenarios/root_scenario.h"

namespace ramvol::sim {
namespace {

TEST(Verification, EveryVoterAnswersEachOfSeveralConcurrentCalls) {
  GroupScenario scenario({}, {.size_bytes = 8 * kMiB});
  for (std::uint64_t offset = 0; offset < 4 * kMiB; offset += kMiB) {
    ASSERT_OK(scenario.writer.write_bytes(offset, std::string(kMiB, 'x')));
  }
  std::vector<PendingResult<VerifyResult>> verifications;
  verifications.reserve(16);
  while (verifications.size() < 16) {
    verifications.push_back(scenario.cluster.add_client().start_verify(scenario.volume_id));
  }

  for (const auto& verification : verifications) {
    const VerifyResult result = verification.wait_for_result().value();
    for (const ReplicaDigest& replica : result.replicas) {
      EXPECT_TRUE(replica.has_answered);
      EXPECT_EQ(replica.digest, result.replicas.front().digest);
    }
  }
}

// The digest takes several polls, and each replica applies the later writes at another point of it.
TEST(Verification, DigestsAreThoseOfItsIndexBesideLaterWrites) {
  constexpr std::uint64_t kStoredBytes = 16 * kMiB;
  GroupScenario scenario({.segment_bytes = 128 * kMiB}, {.size_bytes = 2 * kStoredBytes});
  for (std::uint64_t offset = 0; offset < kStoredBytes; offset += kMiB) {
    ASSERT_OK(scenario.writer.write_bytes(offset, std::string(kMiB, 'x')));
  }
  const auto verification = scenario.cluster.add_client().start_verify(scenario.volume_id);
  for (std::uint64_t offset = kStoredBytes; !verification.is_ready(); offset -= kPageSize) {
    ASSERT_OK(scenario.writer.write_bytes(offset, "changed"));
  }

  const VerifyResult result = verification.wait_for_result().value();
  for (const ReplicaDigest& replica : result.replicas) {
    EXPECT_TRUE(replica.has_answered);
    EXPECT_EQ(replica.digest, result.replicas.front().digest);
  }
}

// `volume verify` then verifies the volume that has taken the name, if there is one.
TEST(Verification, OfAVolumeThatIsDeletedMeanwhileBlamesNoReplica) {
  RootScenario scenario;
  const VolumeId volume_id = scenario.create_volume("volume").value().volume_id;
  bool is_held = false;
  scenario.network.set_frame_filter([&](const Host&, const Host&, const Frame& frame) {
    const bool is_report_request =
        parse_client_request(frame).value_or(ClientRequest{}).type == RequestType::kGetVerifyReport;
    is_held |= is_report_request;
    return is_report_request ? FrameAction::kHold : FrameAction::kDeliver;
  });
  const auto verification = scenario.cluster.add_client().start_verify(volume_id);
  ASSERT_TRUE(scenario.cluster.wait_until([&] { return is_held; }));
  ASSERT_OK(scenario.call_root(&RootClient::delete_volume, "volume"));

  scenario.network.set_frame_filter({});
  scenario.network.release_held_frames();

  EXPECT_ERROR(verification.wait_for_result(), ErrorCode::kNotFound);
}

}  // namespace
}  // namespace ramvol::sim
