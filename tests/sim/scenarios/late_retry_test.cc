// The retry of a request whose answer was lost, after the root has erased the volume's record.
#include "sim/scenarios/clone_scenario.h"

namespace ramvol::sim {
namespace {

class LateRetry : public testing::Test, protected CloneScenario {
 protected:
  static constexpr std::uint32_t kRecordCount = 4;

  LateRetry()
      : CloneScenario(
            {.node_count = 7, .control_tuning = {.max_deleted_record_count = kRecordCount}}) {}

  // Isolates `client` at the first envelope that satisfies `is_lost`, which is dropped.
  template <typename Method, typename... Arguments>
  auto start_interrupted_call(const std::function<bool(const control::Envelope&)>& is_lost,
                              Method method, const Arguments&... arguments) {
    bool is_isolated = false;
    filter_control_messages([&](const Host& source, const Host& destination, const auto& envelope) {
      if ((&source != &client && &destination != &client) || !is_lost(envelope)) {
        return FrameAction::kDeliver;
      }
      network.isolate_host(client);
      is_isolated = true;
      return FrameAction::kDrop;
    });
    auto result = client.call_root(method, arguments...);
    EXPECT_TRUE(cluster.wait_until([&] { return is_isolated; }));
    network.set_frame_filter({});
    return result;
  }

  static bool is_route(const control::Envelope& envelope) {
    return envelope.response().has_route();
  }
  static bool is_done(const control::Envelope& envelope) { return envelope.response().has_done(); }

  void run_other_jobs(std::uint32_t job_count) {
    for (std::uint32_t index = 0; index < job_count; ++index) {
      ASSERT_OK(create_volume("other"));
      ASSERT_OK(call_root(&RootClient::delete_volume, "other"));
    }
    cluster.advance_time(100ms);
  }

  // The retry goes to another leadership, which knows only the stored records.
  void allow_retry() {
    cluster.get_leader(get_root_id()).crash_daemon();
    network.reset_connections(client);
    network.heal_partitions();
  }

  SimulatedClient& client = cluster.add_client();
};

TEST_F(LateRetry, DoesNotCreateADeletedVolumeAgain) {
  const auto creation = start_interrupted_call(is_route, &RootClient::create_volume,
                                               CreateVolumeOptions{"volume", {kMiB}});
  ASSERT_OK(call_root(&RootClient::delete_volume, "volume"));
  run_other_jobs(kRecordCount);

  allow_retry();

  EXPECT_ERROR(creation.wait_for_result(), ErrorCode::kUnknownOutcome);
  EXPECT_ERROR(call_root(&RootClient::find_volume, "volume"), ErrorCode::kNotFound);
}

TEST_F(LateRetry, DoesNotCreateADeletedCloneAgain) {
  create_parent("parent", "inherits");
  const auto creation =
      start_interrupted_call(is_route, &RootClient::create_volume,
                             CreateVolumeOptions{.name = "clone", .parent_name = "parent"});
  ASSERT_OK(call_root(&RootClient::delete_volume, "clone"));
  run_other_jobs(kRecordCount);

  allow_retry();

  EXPECT_ERROR(creation.wait_for_result(), ErrorCode::kUnknownOutcome);
  EXPECT_ERROR(call_root(&RootClient::find_volume, "clone"), ErrorCode::kNotFound);
}

TEST_F(LateRetry, CreatesItsVolumeIfOnlyEarlierVolumesAreForgotten) {
  ASSERT_EQ(create_volumes("earlier", 2 * kRecordCount, 64 * kKiB), 2 * kRecordCount);
  const auto creation = start_interrupted_call(
      [](const control::Envelope& envelope) { return envelope.request().has_create_volume(); },
      &RootClient::create_volume, CreateVolumeOptions{"volume", {kMiB}});
  run_other_jobs(kRecordCount);
  for (std::uint32_t index = 0; index < 2 * kRecordCount; ++index) {
    ASSERT_OK(call_root(&RootClient::delete_volume, fmt::format("earlier-{}", index)));
  }
  cluster.advance_time(100ms);

  allow_retry();

  EXPECT_OK(creation.wait_for_result());
}

TEST_F(LateRetry, DoesNotReportAnAppliedPublicationAsRefused) {
  const VolumeId clone_id = clone_cache({"key"}).route.volume_id;
  ASSERT_OK(write_and_release(clone_id, "version1"));
  const auto publication =
      start_interrupted_call(is_done, &RootClient::publish_cache, "key", clone_id, Duration(1h));
  ASSERT_OK(call_root(&RootClient::delete_cache, "key"));
  run_other_jobs(kRecordCount);

  allow_retry();

  EXPECT_ERROR(publication.wait_for_result(), ErrorCode::kUnknownOutcome);
  EXPECT_EQ(clone_cache({"key"}).restored_key, std::nullopt);
}

TEST_F(LateRetry, DoesNotDeleteALaterKey) {
  publish_version("key", "version1");
  const auto deletion = start_interrupted_call(is_done, &RootClient::delete_cache, "key");
  publish_version("key", "version2");
  run_other_jobs(kRecordCount);

  allow_retry();

  EXPECT_OK(deletion.wait_for_result());
  EXPECT_EQ(clone_cache({"key"}).restored_key, "key");
}

TEST_F(LateRetry, DoesNotDeleteALaterVolume) {
  ASSERT_OK(create_volume("volume"));
  const auto deletion = start_interrupted_call(is_done, &RootClient::delete_volume, "volume");
  ASSERT_OK(create_volume("volume"));
  run_other_jobs(kRecordCount);

  allow_retry();

  EXPECT_OK(deletion.wait_for_result());
  EXPECT_OK(call_root(&RootClient::find_volume, "volume"));
}

}  // namespace
}  // namespace ramvol::sim
