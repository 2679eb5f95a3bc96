// The deletion of a key ends the publications of the jobs that were running.
#include "control/records.pb.h"
#include "controller/state/record_page.h"
#include "sim/scenarios/clone_scenario.h"

namespace ramvol::sim {
namespace {

class CacheDeletion : public testing::Test, protected CloneScenario {
 protected:
  VolumeId start_job(const std::vector<std::string>& keys) {
    const VolumeId clone_id = clone_cache(keys).route.volume_id;
    EXPECT_OK(write_and_release(clone_id, "job data"));
    return clone_id;
  }

  Result<void> publish_clone(const std::string& key, VolumeId clone_id) {
    return call_root(&RootClient::publish_cache, key, clone_id, Duration(1h));
  }

  // Runs `action` between the two requests of a deletion, after the key has expired.
  void delete_expiring_key(const std::function<void()>& action) {
    filter_control_messages([](const Host&, const Host&, const control::Envelope& envelope) {
      return envelope.request().has_delete_cache() ? FrameAction::kHold : FrameAction::kDeliver;
    });
    const auto deletion = cluster.add_client().call_root(&RootClient::delete_cache, "key");
    cluster.advance_time(2s);
    ASSERT_EQ(call_root(&RootClient::list_caches).value().size(), 0);
    action();
    network.set_frame_filter({});
    network.release_held_frames();
    ASSERT_OK(deletion.wait_for_result());
  }

  // Returns the number of deletions in the pages of the root leader.
  std::size_t count_deletion_records() {
    std::size_t record_count = 0;
    const auto count_record = [&](std::size_t /*offset*/, std::string_view bytes) {
      control::RootRecord record;
      record_count += record.ParseFromString(std::string(bytes)) && record.has_key_deletion();
    };
    cluster.advance_time(1s);
    cluster.get_leader(get_root_id()).call_data_plane([&](DataPlane& data_plane) {
      EXPECT_OK(data_plane.scan_pages(get_root_id(), [&](auto, auto, Bytes page) {
        RecordPage(std::string(to_string_view(page))).visit_records(count_record);
      }));
    });
    return record_count;
  }
};

TEST_F(CacheDeletion, EndsThePublicationsOfEveryEarlierJobOfTheKey) {
  const VolumeId cold_job_id = start_job({"main"});
  publish_version("main", "version1");
  const VolumeId early_job_id = start_job({"main"});
  publish_version("main", "version2");
  const VolumeId fallback_job_id = start_job({"branch", "main"});

  ASSERT_OK(call_root(&RootClient::delete_cache, "main"));

  EXPECT_ERROR(publish_clone("main", cold_job_id), ErrorCode::kNotFound);
  EXPECT_ERROR(publish_clone("branch", fallback_job_id), ErrorCode::kNotFound);
  const VolumeId version_id = publish_version("main", "version3");
  EXPECT_ERROR(publish_clone("main", early_job_id), ErrorCode::kNotFound);
  EXPECT_EQ(clone_cache({"branch", "main"}).route.layers.back().volume_id, version_id);
}

TEST_F(CacheDeletion, SparesAJobThatDidNotRestoreItsFallbackKey) {
  publish_version("main", "fallback");
  publish_version("branch", "specific");
  const VolumeId job_id = start_job({"branch", "main"});

  ASSERT_OK(call_root(&RootClient::delete_cache, "main"));

  EXPECT_OK(publish_clone("branch", job_id));
}

TEST_F(CacheDeletion, ByATtlSparesARunningJob) {
  publish_version("key", "version1", /*key_ttl=*/1s);
  const VolumeId job_id = start_job({"key"});
  cluster.advance_time(2s);
  ASSERT_EQ(call_root(&RootClient::list_caches).value().size(), 0);

  EXPECT_OK(publish_clone("key", job_id));
}

TEST_F(CacheDeletion, OfAnExpiredKeyEndsThePublicationOfItsFiles) {
  publish_version("key", "version1", /*key_ttl=*/1s);
  const VolumeId job_id = start_job({"key"});
  cluster.advance_time(2s);

  EXPECT_ERROR(call_root(&RootClient::delete_cache, "key"), ErrorCode::kNotFound);

  EXPECT_ERROR(publish_clone("key", job_id), ErrorCode::kNotFound);
}

TEST_F(CacheDeletion, SurvivesAFailoverAndIsErasedWithItsLastJob) {
  publish_version("key", "version1");
  const VolumeId job_id = start_job({"key"});
  ASSERT_OK(call_root(&RootClient::delete_cache, "key"));

  cluster.get_leader(get_root_id()).replace_anchor();

  EXPECT_ERROR(publish_clone("key", job_id), ErrorCode::kNotFound);
  EXPECT_EQ(count_deletion_records(), 1);
  ASSERT_TRUE(wait_for_volumes({}));
  EXPECT_EQ(count_deletion_records(), 0);
}

TEST_F(CacheDeletion, DeletesAVersionThatIsPublishedAfterItsLookup) {
  publish_version("key", "version1");
  const VolumeId job_id = start_job({"key"});
  filter_control_messages([](const Host&, const Host&, const control::Envelope& envelope) {
    return envelope.request().has_delete_cache() ? FrameAction::kHold : FrameAction::kDeliver;
  });
  const auto deletion = cluster.add_client().call_root(&RootClient::delete_cache, "key");
  cluster.advance_time(50ms);
  ASSERT_OK(publish_clone("key", job_id));

  network.set_frame_filter({});
  network.release_held_frames();

  ASSERT_OK(deletion.wait_for_result());
  EXPECT_EQ(clone_cache({"key"}).restored_key, std::nullopt);
}

TEST_F(CacheDeletion, ThatSparesALaterVersionStillEndsThePublicationsOfEarlierJobs) {
  publish_version("key", "version1", /*key_ttl=*/1s);
  const VolumeId job_id = start_job({"branch", "key"});
  VolumeId later_job_id{};

  delete_expiring_key([&] {
    publish_version("key", "version2");
    later_job_id = start_job({"key"});
  });

  EXPECT_ERROR(publish_clone("branch", job_id), ErrorCode::kNotFound);
  EXPECT_EQ(clone_cache({"key"}).restored_key, "key");
  EXPECT_OK(publish_clone("key", later_job_id));
}

TEST_F(CacheDeletion, DeletesTheVersionOfAnEarlierJobThatHasReplacedALaterOne) {
  publish_version("key", "version1", /*key_ttl=*/1s);
  const VolumeId job_id = start_job({"key"});

  delete_expiring_key([&] {
    publish_version("key", "version2");
    ASSERT_OK(publish_clone("key", job_id));
  });

  EXPECT_EQ(clone_cache({"key"}).restored_key, std::nullopt);
}

TEST_F(CacheDeletion, OfAnAbsentKeyDeletesAVersionThatIsPublishedAfterItsLookup) {
  const VolumeId first_job_id = start_job({"key"});
  const VolumeId second_job_id = start_job({"key"});
  filter_control_messages([](const Host&, const Host&, const control::Envelope& envelope) {
    return envelope.request().has_delete_cache() ? FrameAction::kHold : FrameAction::kDeliver;
  });
  const auto deletion = cluster.add_client().call_root(&RootClient::delete_cache, "key");
  cluster.advance_time(50ms);
  ASSERT_OK(publish_clone("key", first_job_id));

  network.set_frame_filter({});
  network.release_held_frames();

  EXPECT_OK(deletion.wait_for_result());
  EXPECT_ERROR(publish_clone("key", second_job_id), ErrorCode::kNotFound);
  EXPECT_EQ(clone_cache({"key"}).restored_key, std::nullopt);
}

// A client of release 0.4.0 sends this after the lookup of an absent key.
TEST_F(CacheDeletion, WithoutASequenceSparesNothing) {
  const VolumeId job_id = start_job({"key"});
  publish_version("key", "version1");
  control::Request request;
  request.mutable_delete_cache()->set_key("key");

  ASSERT_OK(call_root(&RootClient::send_request, request,
                      cluster.get_operator_client().get_runtime().get_time()));

  EXPECT_ERROR(publish_clone("key", job_id), ErrorCode::kNotFound);
}

TEST_F(CacheDeletion, EndsThePublicationOfAJobThatHasSkippedItsFirstKey) {
  publish_version("main", "fallback");
  for (const std::vector<std::string>& keys :
       {std::vector<std::string>{"main"}, std::vector<std::string>()}) {
    const CloneCacheOptions options{
        .keys = keys, .default_size_bytes = kMiB, .ttl = 15s, .first_key = "branch"};
    const VolumeRoute route = call_root(&RootClient::clone_cache, options).value().route;
    register_volume(cluster.get_volumes(), route);
    ASSERT_OK(write_and_release(route.volume_id, "job data"));

    EXPECT_ERROR(call_root(&RootClient::delete_cache, "branch"), ErrorCode::kNotFound);

    EXPECT_ERROR(publish_clone("branch", route.volume_id), ErrorCode::kNotFound);
  }
}

TEST_F(CacheDeletion, OfARestoredVersionSparesALaterOne) {
  publish_version("key", "version1");
  const VolumeId job_id = start_job({"key"});
  publish_version("key", "version2");

  EXPECT_ERROR(call_root(&RootClient::delete_restored_version, "key", job_id),
               ErrorCode::kAlreadyExists);

  EXPECT_OK(call_root(&RootClient::delete_restored_version, "key", start_job({"key"})));
  EXPECT_EQ(clone_cache({"key"}).restored_key, std::nullopt);
}

}  // namespace
}  // namespace ramvol::sim
