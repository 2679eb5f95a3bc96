// The fixture of the scenarios of clones and caches. Each volume has one text, in stream 1.
#pragma once

#include <set>

#include "sim/scenarios/root_scenario.h"

namespace ramvol::sim {

struct CloneScenario : RootScenario {
  using RootScenario::RootScenario;

  static constexpr Extent kTextExtent{.stream_id = 1, .length = 8};

  Result<VolumeRoute> create_files_volume(const CreateVolumeOptions& options) {
    return call_root(&RootClient::create_volume, options).map([this](const VolumeRoute& route) {
      register_volume(cluster.get_volumes(), route);
      return route;
    });
  }

  Result<VolumeRoute> clone_volume(const std::string& parent_name, const std::string& name) {
    return create_files_volume({.name = name, .parent_name = parent_name});
  }

  CacheClone clone_cache(const std::vector<std::string>& keys) {
    const CloneCacheOptions options{.keys = keys, .default_size_bytes = kMiB, .ttl = 15s};
    CacheClone clone = call_root(&RootClient::clone_cache, options).value();
    register_volume(cluster.get_volumes(), clone.route);
    return clone;
  }

  // `text` has 8 bytes.
  Result<void> write_and_release(VolumeId volume_id, std::string_view text,
                                 ReleaseAction action = ReleaseAction::kSeal) {
    const Attachment writer = cluster.attach_writer(volume_id).value();
    WriteBatch batch;
    batch.add_write(kTextExtent.stream_id, 0, to_bytes(text));
    return writer.start_write(std::move(batch)).wait_for_result().and_then([&](const auto&) {
      return writer.start_release(action).wait_for_result();
    });
  }

  VolumeId create_parent(const std::string& name, std::string_view text, Duration ttl = {}) {
    const VolumeId volume_id = create_files_volume({name, {4 * kMiB, ttl}}).value().volume_id;
    EXPECT_OK(write_and_release(volume_id, text));
    return volume_id;
  }

  VolumeId publish_version(const std::string& key, std::string_view text, Duration key_ttl = 1h,
                           ReleaseAction action = ReleaseAction::kSeal) {
    const VolumeId volume_id = clone_cache({key}).route.volume_id;
    EXPECT_OK(write_and_release(volume_id, text, action));
    EXPECT_OK(call_root(&RootClient::publish_cache, key, volume_id, key_ttl));
    return volume_id;
  }

  // Returns the text, or the name of the error.
  static std::string read_layer(const Attachment& clone, std::size_t layer_index) {
    const auto start_read = [&](const Callback<std::string>& callback) {
      clone.get_volume_io()->read_layer_async(
          layer_index, {.extents = {kTextExtent}}, [callback](const Result<ReadResult>& result) {
            callback(std::string(result ? to_string_view(result->data)
                                        : get_error_name(result.error().code)));
          });
    };
    return clone.get_client().start_operation<std::string>(start_read).wait_for_result().value();
  }

  // Waits until the root lists exactly `expected_ids`, and the nodes have no other replicas.
  testing::AssertionResult wait_for_volumes(const std::set<VolumeId>& expected_ids) {
    std::set<VolumeId> listed_ids;
    const auto has_expected_ids = [&] {
      listed_ids.clear();
      const auto volumes = call_root(&RootClient::list_volumes);
      for (const control::VolumeSummary& volume : volumes.value()) {
        listed_ids.insert(VolumeId{volume.volume_id()});
      }
      return listed_ids == expected_ids;
    };
    if (!cluster.poll_until(has_expected_ids, 30s, 500ms)) {
      return testing::AssertionFailure()
             << fmt::format("the root lists {{{}}}, expected {{{}}}", fmt::join(listed_ids, ", "),
                            fmt::join(expected_ids, ", "));
    }
    return wait_until_settled();
  }

  // The five voters of the root group keep their majority.
  void lose_volume(VolumeId volume_id) {
    const std::vector<SimulatedNode*> voters = get_voters(volume_id);
    voters[0]->replace_anchor();
    voters[1]->replace_anchor();
  }
};

}  // namespace ramvol::sim
