// The segments that any version left must recover warm: with the root's records, the pages, the log
// and the attachment, and without an election. Each image is one node of a cluster of three.
#include "control/records.pb.h"
#include "daemon/unsupported_releases.h"
#include "images/image_files.h"
#include "segment/segment.h"
#include "sim/cluster/registered_reader.h"
#include "sim/scenarios/clone_scenario.h"
#include "wire/reader_digest.h"

namespace ramvol::sim {
namespace {

const ClusterOptions kClusterOptions{.has_root = true, .checks_every_step = false};
constexpr std::size_t kDataBytes = 1536 * kKiB;  // Its index has more than one level.

// What a node keeps besides the segment, which follows this header.
struct ImageHeader {
  Incarnation incarnation;
  Time time;
};

void store_images(SimulatedCluster& cluster, const std::string& prefix) {
  for (SimulatedNode& node : cluster.get_nodes()) {
    const ImageHeader header{node.get_incarnation(), node.get_clock().read_time()};
    std::string image(to_string_view(get_record_bytes(header)));
    image += to_string_view(node.get_segment());
    image.resize(image.find_last_not_of('\0') + 1);
    store_current_image(prefix + node.get_name() + ".segment", image);
  }
}

void create_images() {
  SimulatedCluster cluster(kClusterOptions);
  const VolumeOptions options{.size_bytes = 2 * kMiB, .kind = VolumeKind::kBlock, .name = "stored"};
  const Attachment writer = cluster.attach_writer(cluster.create_volume(options).value()).value();
  ASSERT_OK(writer.write_bytes(0, generate_text("page", kDataBytes)));
  cluster.advance_time(3s);

  // Only the leader gets this entry, and it is killed inside the transaction of the next one.
  cluster.get_node(1).stop_daemon();
  cluster.get_node(2).stop_daemon();
  writer.start_write(5000, "only in the log");
  cluster.advance_time(10ms);
  SimulatedNode& leader = cluster.get_node(0);
  leader.crash_daemon_at_store(3, [&] { leader.stop_daemon(); });
  writer.start_write(0, "rolled back");
  cluster.advance_time(10ms);
  ASSERT_EQ(leader.get_data_plane(), nullptr);
  store_images(cluster, "");
}

// Only the finalization by release 0.4.0 lets this daemon open such a segment. This does the least
// that it can have done: the root's records, the logs and the replicas keep their earlier level.
void finalize_segment(SimulatedNode& node) {
  if (check_stored_cluster(node.get_segment())) {
    return;
  }
  control::LocalRecord record;
  ASSERT_TRUE(record.ParseFromString(Segment::read_committed_node_record(node.get_segment())));
  record.mutable_view()->set_feature_level(kMinFeatureLevel);
  const auto segment = Segment::open(node.get_segment(), node.get_incarnation(), {}).value();
  segment->store_feature_level(kMinFeatureLevel);
  segment->store_node_record(record.SerializeAsString());
  ASSERT_OK(check_stored_cluster(node.get_segment()));
}

void restore_images(SimulatedCluster& cluster, const std::filesystem::path& directory,
                    const std::string& prefix = "") {
  for (SimulatedNode& node : cluster.get_nodes()) {
    const std::string image = load_image(directory / (prefix + node.get_name() + ".segment"));
    Bytes input = to_bytes(image);
    const ImageHeader header = consume_record<ImageHeader>(input).value();
    node.restore_anchor(header.incarnation, input);
    finalize_segment(node);
    node.get_clock().reset_time(header.time);
  }
}

TEST(SegmentImage, OfEveryVersionRecoversWarm) {
  create_images();
  for (const std::filesystem::path& directory : list_image_directories("node-0.segment")) {
    SCOPED_TRACE(directory);
    SimulatedCluster cluster(kClusterOptions);
    restore_images(cluster, directory);
    SimulatedClient& client = cluster.add_client();
    const auto route =
        client.call_root(&RootClient::find_volume, std::string("stored")).wait_for_result();
    ASSERT_OK(route);
    const VolumeId volume_id = route->volume_id;
    register_volume(cluster.get_volumes(), *route);

    EXPECT_ERROR(cluster.attach_writer(volume_id), ErrorCode::kBusy);
    const Attachment successor = cluster.attach_writer(volume_id, /*busy_timeout=*/10s).value();
    EXPECT_EQ(successor.get_volume_io()->get_info().writer_term, 2);
    EXPECT_OK(successor.write_bytes(kDataBytes, "new"));
    EXPECT_TRUE(successor.read_bytes(0, kDataBytes + 3) ==
                generate_text("page", kDataBytes).replace(5000, 15, "only in the log") + "new");
    EXPECT_EQ(cluster.get_raft_term(volume_id), RaftTerm{1});
    const VerifyResult result = client.start_verify(volume_id).wait_for_result().value();
    ASSERT_EQ(result.replicas.size(), 3);
    for (const ReplicaDigest& replica : result.replicas) {
      EXPECT_TRUE(replica.has_answered);
      EXPECT_EQ(replica.digest, result.replicas.front().digest);
      EXPECT_EQ(replica.repaired_page_count + replica.corrupt_page_count, 0);
    }
    EXPECT_OK(
        client.call_root(&RootClient::create_volume, CreateVolumeOptions{"new", route->parameters})
            .wait_for_result());
  }
}

// A clone, its deleted parent, and a cache of two versions.
void create_clone_images() {
  CloneScenario scenario(kClusterOptions);
  scenario.create_parent("parent", "inherits");
  ASSERT_OK(scenario.clone_volume("parent", "clone"));
  ASSERT_OK(scenario.call_root(&RootClient::delete_volume, "parent"));
  scenario.publish_version("key", "version1");
  scenario.cluster.advance_time(1s);
  scenario.publish_version("key", "version2");
  scenario.cluster.advance_time(1s);
  store_images(scenario.cluster, "clones-");
}

TEST(SegmentImage, WithClonesKeepsLayersAndKeys) {
  create_clone_images();
  for (const std::filesystem::path& directory : list_image_directories("clones-node-0.segment")) {
    SCOPED_TRACE(directory);
    SimulatedCluster cluster(kClusterOptions);
    restore_images(cluster, directory, "clones-");
    SimulatedClient& client = cluster.add_client();
    const auto attach_route = [&](const VolumeRoute& route) {
      register_volume(cluster.get_volumes(), route);
      return cluster.attach_writer(route.volume_id).value();
    };

    const VolumeRoute clone =
        client.call_root(&RootClient::find_volume, "clone").wait_for_result().value();
    ASSERT_EQ(clone.layers.size(), 1);
    EXPECT_EQ(CloneScenario::read_layer(attach_route(clone), 0), "inherits");
    const DataPlane& node = *cluster.get_node(0).get_data_plane();
    EXPECT_EQ(node.get_usage(clone.volume_id)->layer_ids, std::vector{clone.layers[0].volume_id});
    EXPECT_TRUE(
        node.get_usage(clone.layers[0].volume_id)->parameters ==
        (VolumeParameters{.size_bytes = 4 * kMiB, .is_deleted = 1, .sealed_page_count = 1}));

    const CloneCacheOptions options{.keys = {"key"}, .default_size_bytes = kMiB};
    const Attachment job = attach_route(
        client.call_root(&RootClient::clone_cache, options).wait_for_result().value().route);
    EXPECT_EQ(CloneScenario::read_layer(job, 0), "version1");
    EXPECT_EQ(CloneScenario::read_layer(job, 1), "version2");
  }
}

constexpr std::uint64_t kRegisteredStreamId = 7;

// A volume of whose ttl 15 s have passed, but 45 s on its leader's clock, and a volume whose reader
// holds a lease.
void create_ttl_and_reader_images() {
  SimulatedCluster cluster(kClusterOptions);
  const VolumeId expiring_id = cluster.create_volume({.ttl = 60s, .name = "expiring"}).value();
  const VolumeId leased_id = cluster.create_volume({.name = "leased"}).value();
  for (const VolumeId volume_id : {expiring_id, leased_id}) {
    const Attachment writer = cluster.attach_writer(volume_id).value();
    ASSERT_OK(writer.write_bytes(0, "stored"));
    ASSERT_OK(writer.release_attachment());
  }
  cluster.get_node(0).get_clock().set_rate(3);
  cluster.advance_time(15s);
  cluster.get_node(0).get_clock().set_rate(1);

  const Attachment reader = cluster.attach_reader(leased_id).value();
  RegisteredReader(reader, kRegisteredStreamId).renew_lease();
  cluster.advance_time(300ms);
  store_images(cluster, "leases-");
}

VolumeId find_stored_volume(SimulatedCluster& cluster, const std::string& name) {
  const VolumeRoute route =
      cluster.add_client().call_root(&RootClient::find_volume, name).wait_for_result().value();
  register_volume(cluster.get_volumes(), route);
  return route.volume_id;
}

void check_remaining_ttl(SimulatedCluster& cluster) {
  const VolumeId volume_id = find_stored_volume(cluster, "expiring");
  const auto is_retired = [&] {
    return std::ranges::any_of(cluster.get_nodes(), [&](const SimulatedNode& node) {
      return node.get_status(volume_id).value_or(ReplicaStatus{}).is_retired;
    });
  };
  EXPECT_FALSE(cluster.wait_until(is_retired, 43s));
  EXPECT_TRUE(cluster.wait_until(is_retired, 4s));
}

void check_reader_lease(SimulatedCluster& cluster) {
  const SimulatedTime start_time = cluster.get_time();
  const Attachment writer = cluster.attach_writer(find_stored_volume(cluster, "leased")).value();
  const ReaderQuery query{kRegisteredStreamId, writer.write_bytes(6, "new").value().log_index};
  EXPECT_EQ(
      writer.get_volume_io()->get_reader_session_io()->get_flagged_writes().has_missing_readers,
      query.write_index);
  const auto has_lease_expired = [&] {
    return writer.get_client()
        .start_operation<bool>([&](const auto& callback) {
          writer.get_volume_io()->get_reader_session_io()->await_readers(query, callback);
        })
        .wait_for_result()
        .value();
  };
  EXPECT_TRUE(cluster.poll_until(has_lease_expired, kReaderLeaseDuration));
  EXPECT_GE(cluster.get_time() - start_time, kReaderLeaseDuration - 300ms);
  EXPECT_EQ(writer.read_bytes(0, 9), "storednew");
  EXPECT_EQ(cluster.attach_reader(find_stored_volume(cluster, "expiring"))->read_bytes(0, 6),
            "stored");
}

TEST(SegmentImage, KeepsTheRemainingTtlAndTheLeaseOfAReader) {
  create_ttl_and_reader_images();
  for (const std::filesystem::path& directory : list_image_directories("leases-node-0.segment")) {
    SCOPED_TRACE(directory);
    for (const auto check_cluster : {check_remaining_ttl, check_reader_lease}) {
      SimulatedCluster cluster(kClusterOptions);
      restore_images(cluster, directory, "leases-");
      check_cluster(cluster);
    }
  }
}

}  // namespace
}  // namespace ramvol::sim
