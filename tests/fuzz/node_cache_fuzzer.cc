// A token holder sends arbitrary cached reads to a node that has cached two sealed volumes, and the
// frames between the node caches are corrupted. No daemon may abort, and the holder gets only the
// bytes of its own volume.
#include "base/check.h"
#include "fuzz/fuzz_input.h"
#include "sim/cluster/raw_connection.h"
#include "sim/cluster/sealed_data.h"
#include "sim/cluster/simulated_cluster.h"
#include "wire/node_cache.h"

namespace ramvol::sim {
namespace {

constexpr int kMaxReadCount = 32;
constexpr char kOwnByte = 't';
constexpr Extent kStoredExtent{1, kPageSize, 2 * kCacheChunkBytes};

class CachedReadRun {
 public:
  explicit CachedReadRun(FuzzReader& reader) : reader_(reader) {
    connection_.response_observer = [](const ClientResponse& /*response*/, Bytes payload) {
      RAMVOL_CHECK(to_string_view(payload).find_first_not_of(std::string{kOwnByte, '\0'}) ==
                   std::string_view::npos);
    };
    const ReadJob job(cluster_.add_client({.colocated_node = &node_}), other_plan_);
    RAMVOL_CHECK(cluster_.wait_until([&] { return job.is_finished(); }) && !job.error);
  }

  void send_read() {
    const ClientRequest request{
        .tag = {.call_id = reader_.read_byte()},
        .volume_id = VolumeId{reader_.read_number({get_value(own_plan_->route.volume_id)})},
        .attachment_id = {.low = reader_.read_number({0})},
        .type = RequestType::kCachedRead,
        .flags = reader_.read_byte(),
        .extent_count = static_cast<std::uint16_t>(reader_.read_number({1, kMaxBatchExtents}))};
    std::string trailer(
        to_string_view(get_record_bytes(list_replica_nodes(own_plan_->route.configuration))));
    char& node_byte = trailer[reader_.read_byte() % trailer.size()];
    node_byte = static_cast<char>(node_byte ^ reader_.read_byte());
    for (std::size_t index = 0; index < std::min<std::size_t>(request.extent_count, 300); ++index) {
      const Extent extent{reader_.read_number({1}),
                          reader_.read_number({0, kPageSize, kCacheChunkBytes, kMaxStreamBytes}),
                          reader_.read_number({0, kPageSize, kCacheChunkBytes, kMaxBatchBytes})};
      trailer += to_string_view(get_record_bytes(extent));
    }
    trailer.resize(trailer.size() -
                   std::min<std::size_t>(trailer.size(), reader_.read_number({0})));
    connection_.send_request(request, to_bytes(trailer));
    corrupt_next_responses();
    cluster_.advance_time(reader_.read_byte() * 100us);
  }

  void finish_run() {
    cluster_.get_network().set_packet_editor(nullptr);
    cluster_.advance_time(5s);
  }

 private:
  // The transport would detect such a change of a body, so this stands for a defect of a peer.
  void corrupt_next_responses() {
    cluster_.get_network().set_packet_editor(
        [offset = reader_.read_byte(), bits = static_cast<char>(reader_.read_byte())](
            const Host&, const Host&, Packet& packet) {
          if (packet.frame_type == FrameType::kCacheResponse && offset < packet.content.size() &&
              offset >= sizeof(NodeCacheResponse::request_id)) {
            packet.content[offset] = static_cast<char>(packet.content[offset] ^ bits);
          }
        });
  }

  std::shared_ptr<const ReadPlan> create_sealed_volume(const std::string& name, char byte) {
    SimulatedClient& client = cluster_.get_operator_client();
    const auto plan = std::make_shared<ReadPlan>(
        ReadPlan{client.call_root(&RootClient::create_volume, CreateVolumeOptions{name, {kMiB}})
                     .wait_for_result()
                     .value(),
                 {{kStoredExtent}},
                 [byte](const Extent& extent) { return std::string(extent.length, byte); }});
    RAMVOL_CHECK(write_and_seal(client, plan->route, {kStoredExtent}, plan->get_contents));
    return plan;
  }

  Principal create_token_holder() {
    return cluster_.get_operator_client()
        .call_root(&RootClient::create_token, CreateTokenOptions{own_plan_->route.volume_id, true})
        .wait_for_result()
        .value()
        .credential.principal;
  }

  FuzzReader& reader_;
  SimulatedCluster cluster_{{.node_count = 7, .has_root = true}};
  std::shared_ptr<const ReadPlan> own_plan_ = create_sealed_volume("own", kOwnByte);
  std::shared_ptr<const ReadPlan> other_plan_ = create_sealed_volume("other", 'o');
  const SimulatedNode& node_ = *std::ranges::find_if(cluster_.get_nodes(), [this](auto& node) {
    return !node.get_status(own_plan_->route.volume_id) &&
           !node.get_status(other_plan_->route.volume_id);
  });
  RawConnection connection_{cluster_.add_client({.principal = create_token_holder()}), node_};
};

}  // namespace
}  // namespace ramvol::sim

void ramvol::fuzz_input(Bytes input) {
  FuzzReader reader(input);
  sim::CachedReadRun run(reader);
  for (int count = 0; count < sim::kMaxReadCount && !reader.is_empty(); ++count) {
    run.send_read();
  }
  run.finish_run();
}
