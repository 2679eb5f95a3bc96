#include "sim/fleet/hot_volume.h"

#include "base/error.h"
#include "sim/cluster/sealed_data.h"
#include "wire/node_cache.h"

namespace ramvol::sim {
namespace {

constexpr std::size_t kHotJobsPerNode = 5;
constexpr Duration kHotJobStartInterval = 500us;
constexpr std::uint64_t kBytesPerStoredPage = node_cache_tuning::kChunksPerOwner * kCacheChunkBytes;
constexpr double kMaxSentShare = 3;

class SharedSlab final : public SlabMemory {
 public:
  MutableBytes get_bytes() override {
    static std::vector<std::byte> bytes(kCacheSlabBytes);
    return bytes;
  }
};

// Each read stands for 1 MiB, and a job has 8 of them open, like a mount's prefetcher.
std::shared_ptr<const ReadPlan> create_hot_volume(Fleet& fleet) {
  std::vector<Extent> extents;
  ReadPlan plan{
      .get_contents = [](const Extent& extent) { return std::string(extent.length, 'x'); }};
  for (std::uint64_t offset = 0; offset < fleet.options.hot_volume_bytes;
       offset += kBytesPerStoredPage) {
    if (offset % kMiB == 0) {
      plan.reads.emplace_back();
    }
    plan.reads.back().push_back(extents.emplace_back(Extent{1, offset, kPageSize}));
  }
  SimulatedClient& client = fleet.cluster.get_operator_client();
  const CreateVolumeOptions options{"hot", {kMiB + 2 * extents.size() * kPageSize}};
  const Result<void> result =
      client.call_root(&RootClient::create_volume, options)
          .wait_for_result()
          .and_then([&](const VolumeRoute& route) {
            plan.route = route;
            return write_and_seal(client, route, extents, plan.get_contents);
          });
  if (!result) {
    throw Violation("cannot create the sealed volume: " + format_error(result.error()));
  }
  return std::make_shared<ReadPlan>(std::move(plan));
}

// Counts the pages that leave each node's machine. The payloads of the other volumes are in other
// frames, or go to other clients.
void count_sent_pages(Fleet& fleet, const std::map<const Host*, const Host*>& nodes_by_client,
                      std::map<std::string, std::uint64_t>& page_counts) {
  fleet.cluster.get_network().set_packet_editor(
      [&](const Host& source, const Host& destination, const Packet& packet) {
        if (packet.content.size() == packet.body_bytes) {
          return;
        }
        const auto client = nodes_by_client.find(&destination);
        if (packet.frame_type == FrameType::kCacheResponse ||
            (client != nodes_by_client.end() && client->second != &source)) {
          page_counts[source.get_name()] += packet.get_frame().payload.size() / kPageSize;
        }
      });
}

}  // namespace

NodeCacheOptions make_shared_slab_options() {
  return {.allocate_slab = [] { return std::make_unique<SharedSlab>(); }};
}

void run_hot_volume(Fleet& fleet) {
  const std::shared_ptr<const ReadPlan> plan = create_hot_volume(fleet);
  std::map<const Host*, const Host*> nodes_by_client;
  std::map<std::string, std::uint64_t> page_counts;
  count_sent_pages(fleet, nodes_by_client, page_counts);
  std::deque<ReadJob> jobs;
  while (jobs.size() < kHotJobsPerNode * fleet.options.node_count) {
    const SimulatedNode& node = fleet.cluster.get_node(jobs.size() % fleet.options.node_count);
    SimulatedClient& client = fleet.cluster.add_client({.colocated_node = &node});
    nodes_by_client[&client] = &node;
    jobs.emplace_back(client, plan, kHotJobStartInterval * jobs.size());
  }
  std::ignore = fleet.cluster.poll_until(
      [&] { return std::ranges::all_of(jobs, &ReadJob::is_finished); }, 1min);
  fleet.cluster.get_network().set_packet_editor(nullptr);

  std::uint64_t max_page_count = 0;
  for (const auto& [node_name, page_count] : page_counts) {
    max_page_count = std::max(max_page_count, page_count);
  }
  FleetReport& report = fleet.report;
  report.set_figure("hot_job_count", jobs.size());
  report.set_figure("hot_failed_job_count", std::ranges::count_if(jobs, [](const ReadJob& job) {
                      return job.error || !job.is_finished();
                    }));
  report.set_figure("hot_sending_node_count", page_counts.size());
  report.set_figure("hot_busiest_node_sent_bytes", max_page_count * kBytesPerStoredPage);
  report.require_at_most("hot_failed_job_count", 0);
  report.require_at_most("hot_busiest_node_sent_bytes",
                         kMaxSentShare * static_cast<double>(fleet.options.hot_volume_bytes));
  fleet.finish_scenario();
  fleet.require_unchanged_groups();
}

}  // namespace ramvol::sim
