#include "sim/random/workload.h"

#include "base/coverage.h"
#include "sim/random/actor.h"

namespace ramvol::sim {
namespace {

// Counts the members that are lost, or whose running daemon has deleted the replica.
std::size_t count_missing_replicas(SimulatedCluster& cluster, VolumeId volume_id) {
  return std::ranges::count_if(
      cluster.get_configuration(volume_id).get_members(), [&](const Member& member) {
        if (cluster.is_member_lost(volume_id, member)) {
          return true;
        }
        const SimulatedNode& node = *cluster.find_node(member);
        return node.get_data_plane() != nullptr && !node.get_status(volume_id);
      });
}

}  // namespace

Workload::Workload(SimulatedCluster& cluster, const RunOptions& options, Random random)
    : cluster_(cluster), options_(options), random_(random) {
  while (clients_.size() < options.client_count) {
    // Leadership follows a colocated writer, which would change the term.
    const bool is_colocated = !options_.forbids_errors() && random_.draw_boolean(0.4);
    clients_.push_back(&cluster.add_client(
        {.data_client = {.skips_deadline_check = random_.draw_boolean(0.5)},
         .uses_initial_routes = random_.draw_boolean(0.3),
         .colocated_node = is_colocated ? &random_.draw_element(cluster.get_nodes()) : nullptr,
         .max_operation_duration = options_.fault_profile == FaultProfile::kBrokenPath
                                       ? 3s
                                       : ClientOptions().max_operation_duration}));
  }
}

Workload::~Workload() = default;

VolumeWorkload& Workload::add_volume(VolumeId volume_id) {
  const VolumeParameters& parameters = cluster_.get_volumes().at(volume_id).route.parameters;
  VolumeWorkload& volume = volumes_.emplace_back(VolumeWorkload{
      .volume_id = volume_id,
      .generator = RequestGenerator(random_.create_child(), parameters, options_.is_heavy),
      .max_think_time =
          options_.is_heavy ? 20s : options_.scale_duration(random_.draw_duration(1s, 6s)),
      .abandon_probability = options_.time_scale < 1 ? 0 : random_.draw_choice({0.0, 0.15}),
      .may_be_deleted = parameters.ttl != Duration::zero()});
  const auto add_actors = [&](auto create_actor, std::size_t count) {
    for (; count > 0; --count) {
      actors_.push_back(create_actor(
          ActorContext{*this, volume, *random_.draw_element(clients_), random_.create_child()}));
      volume.actors.push_back(actors_.back().get());
      actors_.back()->start_actor();
    }
  };
  const bool uses_file_system = parameters.kind == VolumeKind::kFiles && !options_.is_heavy &&
                                random_.draw_boolean(0.3) &&
                                options_.cluster.feature_level >= kReaderSessionFeatureLevel;
  add_actors(uses_file_system ? create_file_writer : create_block_writer,
             random_.draw_integer(1, 3));
  add_actors(uses_file_system ? create_file_reader : create_block_reader,
             random_.draw_integer(1, 3));
  return volume;
}

void Workload::restart_client(SimulatedClient& client) {
  client.restart_client();
  for (const auto& actor : actors_) {
    if (&actor->get_client() == &client) {
      actor->start_actor();
    }
  }
}

bool Workload::has_running_actor() const {
  return std::ranges::any_of(actors_, &Actor::is_running);
}

bool Workload::has_local_deadline(const SimulatedClient& client) const {
  return !client.get_options().data_client.skips_deadline_check &&
         options_.cluster.max_clock_rate_error <= kMaxAccurateClockRateError;
}

bool Workload::may_be_missing(const VolumeWorkload& volume) const {
  return volume.may_be_deleted ||
         (cluster_.has_lost_root() && cluster_.count_lost_members(volume.volume_id) > 1);
}

void Workload::check_error(const VolumeWorkload& volume, const Error& error) const {
  bool is_legitimate = false;
  switch (error.code) {
    case ErrorCode::kBusy:
    case ErrorCode::kNoSpace:
      is_legitimate = true;
      break;
    case ErrorCode::kExpired:
    case ErrorCode::kNoQuorum:
    case ErrorCode::kUnknownOutcome:
      is_legitimate = !options_.forbids_errors() || volume.may_be_deleted;
      break;
    case ErrorCode::kLost:
      // A recovered root finds a deleted volume again on a node that missed the deletion.
      is_legitimate = cluster_.count_lost_members(volume.volume_id) > 1 ||
                      (volume.may_be_deleted && cluster_.has_lost_root() &&
                       count_missing_replicas(cluster_, volume.volume_id) > 1);
      break;
    case ErrorCode::kNotFound:
      is_legitimate = may_be_missing(volume);
      break;
    case ErrorCode::kReadOnly:
      is_legitimate = volume.may_be_sealed;
      break;
    default:
      break;
  }
  if (!is_legitimate) {
    cluster_.get_scheduler().report_violation("unexpected error on volume_id={}: {}",
                                              volume.volume_id, format_error(error));
  }
  // NOLINTNEXTLINE(bugprone-suspicious-stringview-data-usage): the names are string literals.
  mark_rare_branch(get_error_name(error.code).data());
}

}  // namespace ramvol::sim
