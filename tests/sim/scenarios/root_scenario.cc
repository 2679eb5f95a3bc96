#include "sim/scenarios/root_scenario.h"

#include <stdexcept>

#include "control/state_names.h"
#include "sim/cluster/root_agreement.h"

namespace ramvol::sim {
namespace {

constexpr std::size_t kRecordAreaBytes = 128 * kKiB;

ClusterOptions add_root(ClusterOptions options) {
  options.has_root = true;
  return options;
}

template <typename T>
T get_or_throw(Result<T> result) {
  if (!result) {
    throw std::runtime_error(format_error(result.error()));
  }
  return std::move(*result);
}

}  // namespace

RootScenario::RootScenario(const ClusterOptions& options) : cluster(add_root(options)) {}

RootScenario::~RootScenario() {
  if (std::uncaught_exceptions() == 0 && !testing::Test::HasFailure()) {
    EXPECT_OK(cluster.check_consistency());
  }
}

Result<VolumeRoute> RootScenario::create_volume(const std::string& name, std::uint64_t size_bytes,
                                                const std::string& near_node) {
  return call_root(&RootClient::create_volume,
                   CreateVolumeOptions{.name = name,
                                       .parameters = {size_bytes, {}, VolumeKind::kBlock},
                                       .near_node = near_node})
      .map([this](const VolumeRoute& route) {
        register_volume(cluster.get_volumes(), route);
        return route;
      });
}

std::size_t RootScenario::create_volumes(const std::string& name_prefix, std::size_t volume_count,
                                         std::uint64_t size_bytes) {
  std::vector<PendingResult<VolumeRoute>> results;
  results.reserve(volume_count);
  for (std::size_t index = 0; index < volume_count; ++index) {
    results.push_back(cluster.get_operator_client().call_root(
        &RootClient::create_volume,
        CreateVolumeOptions{.name = fmt::format("{}-{}", name_prefix, index),
                            .parameters = {size_bytes, {}, VolumeKind::kBlock}}));
  }
  return std::ranges::count_if(
      results, [](const auto& result) { return result.wait_for_result().has_value(); });
}

void RootScenario::start_load(std::size_t volume_count, std::size_t initial_bytes) {
  for (std::size_t count = 0; count < volume_count; ++count) {
    const std::string name = fmt::format("loaded-{}", volumes.size());
    const VolumeId volume_id =
        get_or_throw(create_volume(name, kRecordAreaBytes + initial_bytes)).volume_id;
    LoadedVolume& volume = volumes.emplace_back(
        LoadedVolume{volume_id, name, get_or_throw(cluster.attach_writer(volume_id))});
    const std::string chunk(64 * kKiB, 'x');
    for (std::size_t offset = 0; offset < initial_bytes; offset += chunk.size()) {
      get_or_throw(volume.writer.write_bytes(kRecordAreaBytes + offset, chunk));
    }
    write_next_record(volume);
  }
}

void RootScenario::write_next_record(LoadedVolume& volume) {
  volume.writer.get_client().post_task(
      [this, &volume] {
        const std::string record = fmt::format("{:07};", volume.acknowledged_data.size());
        WriteBatch batch;
        batch.add_write(0, volume.acknowledged_data.size(), to_bytes(record));
        volume.writer.get_volume_io()->write_async(
            std::move(batch), [this, &volume, record](const Result<WriteResult>& result) {
              if (result) {
                volume.acknowledged_data += record;
                write_next_record(volume);
              } else {
                volume.write_error = result.error();
              }
            });
      },
      100ms);
}

testing::AssertionResult RootScenario::check_load() {
  for (const LoadedVolume& volume : volumes) {
    const std::string expected_data = volume.acknowledged_data;
    if (!cluster.wait_until([&] { return volume.acknowledged_data != expected_data; })) {
      return testing::AssertionFailure()
             << volume.name << ": "
             << (volume.write_error ? format_error(*volume.write_error) : "no write completes");
    }
    const Result<std::string> data =
        cluster.attach_reader(volume.volume_id).and_then([&](const Attachment& reader) {
          return reader.read_bytes(0, expected_data.size() + 1);
        });
    if (!data || !data->starts_with(expected_data)) {
      return testing::AssertionFailure()
             << volume.name << ": " << (data ? "records are missing" : format_error(data.error()));
    }
  }
  return testing::AssertionSuccess();
}

control::VolumeSummary RootScenario::get_volume(const std::string& name) {
  return get_or_throw(call_root(&RootClient::get_volume_info, name));
}

control::NodeSummary RootScenario::get_node_summary(const SimulatedNode& node) {
  for (const control::NodeSummary& summary : get_or_throw(call_root(&RootClient::list_nodes))) {
    if (summary.incarnation() == fmt::format("{}", node.get_incarnation())) {
      return summary;
    }
  }
  throw std::runtime_error(node.get_name() + " is not listed");
}

control::ClusterStatus RootScenario::get_status() {
  return get_or_throw(call_root(&RootClient::get_status));
}

std::vector<SimulatedNode*> RootScenario::get_voters(VolumeId volume_id) {
  std::vector<SimulatedNode*> voters = cluster.get_followers(volume_id);
  voters.insert(voters.begin(), &cluster.get_leader(volume_id));
  return voters;
}

testing::AssertionResult RootScenario::wait_until_settled(Duration timeout) {
  std::string disagreement;
  if (cluster.poll_until([&] { return (disagreement = find_root_disagreement(cluster)).empty(); },
                         timeout, 250ms)) {
    return testing::AssertionSuccess();
  }
  return testing::AssertionFailure() << disagreement;
}

testing::AssertionResult RootScenario::wait_for_state(const std::string& name,
                                                      control::VolumeState state,
                                                      Duration timeout) {
  control::VolumeSummary summary;
  if (cluster.poll_until([&] { return (summary = get_volume(name)).state() == state; }, timeout)) {
    return testing::AssertionSuccess();
  }
  return testing::AssertionFailure() << get_state_name(summary.state()) << ": " << summary.reason();
}

void RootScenario::filter_control_messages(
    std::function<FrameAction(const Host&, const Host&, const control::Envelope&)> select_action) {
  network.set_frame_filter([select_action = std::move(select_action)](
                               const Host& source, const Host& destination, const Frame& frame) {
    const std::optional<control::Envelope> envelope = parse_envelope(frame);
    return envelope ? select_action(source, destination, *envelope) : FrameAction::kDeliver;
  });
}

}  // namespace ramvol::sim
