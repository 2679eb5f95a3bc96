// `ramvol volume salvage`.
#include <algorithm>

#include "api/temporary_volume.h"
#include "base/error.h"
#include "block/termination_signals.h"
#include "cli/cluster_client.h"
#include "cli/command_line.h"
#include "cli/commands.h"
#include "cli/interruptible_wait.h"
#include "cli/layer_lookup.h"
#include "cli/output.h"
#include "control/limits.h"
#include "fs/format/format.h"
#include "fs/layers/inherited_tree_loader.h"
#include "wire/clocked_volume_io.h"
#include "wire/salvage_marker.h"

namespace ramvol {
namespace {

struct RepairOptions {
  std::string volume_name;
  std::string new_volume_name;
};

void report_corrupt_pages(const VolumeRoute& source, const std::vector<PageKey>& corrupt_keys,
                          Json& zeroed_pages) {
  for (const PageKey& key : corrupt_keys) {
    const std::uint64_t offset = key.page_number * kPageSize;
    print_warning(fmt::format(
        "volume={} has a corrupt page at stream_id={} offset={}; the copy has {} zeros there",
        source.name, key.stream_id, offset, kPageSize));
    zeroed_pages.push_back(
        {{"volume", source.name}, {"stream_id", key.stream_id}, {"offset", offset}});
  }
}

tl::unexpected<Error> make_metadata_error(const VolumeRoute& source) {
  return make_error(ErrorCode::kLost,
                    "volume={} has a corrupt page in its metadata, which no replica can repair, so "
                    "its files cannot be salvaged",
                    source.name);
}

// A mount would take zeros in the superblock or its journal for an empty or earlier tree. The
// superblock has a checksum of its own, and the rest of its page is only displayed. A clone may
// need only the data of a layer, so that copy gets an invalid superblock instead of an error.
Result<void> salvage_metadata(ClusterClient& client, const VolumeRoute& source, bool is_layer,
                              VolumeIo& target, SalvageResult& result) {
  if (source.parameters.kind != VolumeKind::kFiles || result.corrupt_keys.empty()) {
    return {};
  }
  std::string superblock_bytes = result.first_page.substr(0, sizeof(Superblock));
  const Result<Superblock> superblock = decode_superblock(to_bytes(superblock_bytes));
  if (superblock && superblock->version != 0 &&
      std::ranges::count(result.corrupt_keys, get_journal_stream_id(superblock->epoch),
                         &PageKey::stream_id) == 0) {
    std::erase(result.corrupt_keys, kFirstPageKey);
  } else if (is_layer) {
    std::ranges::fill(superblock_bytes, '?');
  } else {
    return make_metadata_error(source);
  }
  WriteBatch batch;
  batch.add_write(kSuperblockStreamId, 0, to_bytes(superblock_bytes));
  RAMVOL_RETURN_IF_ERROR(client.get_stack().wait_for_result<WriteResult>(
      [&](auto callback) { target.write_async(std::move(batch), std::move(callback)); }));
  return {};
}

// Fails if the copy of a clone needs a layer whose superblock salvage_metadata() has made invalid.
Result<void> check_inherited_metadata(ClusterClient& client, const VolumeRoute& source,
                                      const std::shared_ptr<VolumeIo>& target,
                                      const SalvageResult& result) {
  if (source.layers.empty() ||
      !decode_superblock(to_bytes(result.first_page).first(sizeof(Superblock)))
           .value_or(Superblock{})
           .inherits_checkpoint()) {
    return {};
  }
  VolumeChannel channel(target, [&] { return client.get_stack().get_loop().get_time(); });
  const TreeSources sources{.last_depth = static_cast<LayerDepth>(channel.get_layers().size()),
                            .log_index = result.log_index};
  std::shared_ptr<void> loader;
  const auto tree = client.get_stack().wait_for_result<InheritedTree>(
      [&](auto callback) { loader = load_inherited_tree(channel, sources, std::move(callback)); });
  if (!tree && tree.error().code == ErrorCode::kInvalidArgument) {
    return make_metadata_error(source);
  }
  RAMVOL_RETURN_IF_ERROR(tree);
  return {};
}

// Only the root knows which silent nodes the operator has removed.
bool is_every_replica_gone(ClusterClient& client, const VolumeRoute& source) {
  const auto volume =
      client.call_root<control::VolumeSummary>(&RootClient::get_volume_info, source.name);
  return volume && VolumeId{volume->volume_id()} == source.volume_id &&
         std::ranges::all_of(volume->replicas(), [](const control::ReplicaSummary& replica) {
           return replica.condition() == "gone" || replica.condition() == "corrupt";
         });
}

// The copy of a layer is sealed, and only a replica that has applied the seal has all its pages.
Result<LogIndex> copy_replica(ClusterClient& client, InterruptibleWait& wait,
                              const VolumeRoute& source, const VolumeRoute& target, bool is_layer,
                              Json& zeroed_pages) {
  const auto attachment = client.call_data<std::shared_ptr<VolumeIo>>(
      &DataClient::attach, AttachRequest{.route = target, .is_writer = true, .is_salvage = true});
  RAMVOL_RETURN_IF_ERROR(attachment);
  auto salvage = wait.wait_for_result<SalvageResult>([&](Callback<SalvageResult> callback) {
    client.get_stack().get_data_client().salvage_volume(
        source, /*needs_seal=*/is_layer || source.has_dropped_layers, *attachment,
        std::move(callback));
  });
  if (!salvage && salvage.error().code == ErrorCode::kNoQuorum &&
      is_every_replica_gone(client, source)) {
    salvage = make_error(
        ErrorCode::kLost,
        "every replica of volume={} is gone or corrupt, so nothing can be salvaged", source.name);
  }
  auto log_index = salvage.and_then([&](SalvageResult& result) -> Result<LogIndex> {
    RAMVOL_RETURN_IF_ERROR(salvage_metadata(client, source, is_layer, **attachment, result));
    if (!is_layer && !zeroed_pages.empty()) {
      RAMVOL_RETURN_IF_ERROR(check_inherited_metadata(client, source, *attachment, result));
    }
    report_corrupt_pages(source, result.corrupt_keys, zeroed_pages);
    return result.log_index;
  });
  const bool seals = is_layer && log_index;
  const auto release = client.get_stack().wait_for_result<void>([&](Callback<void> callback) {
    dynamic_cast<ClockedVolumeIo&>(**attachment)
        .release_with_action(seals ? ReleaseAction::kSeal : ReleaseAction::kKeep,
                             std::move(callback));
  });
  // The copy is acknowledged. After a failed release the attachment lapses.
  return seals && !release ? tl::unexpected(release.error()) : log_index;
}

// Its ttl deletes it if this process is killed, and its reader holds that ttl until then.
struct LayerCopy {
  VolumeId volume_id{};
  std::shared_ptr<VolumeIo> reader;
};

// An unavailable layer becomes lost once its silent nodes are removed, and with it all its clones.
Result<bool> needs_layer_copy(ClusterClient& client, const VolumeRoute& layer) {
  if (layer.is_lost) {
    return true;
  }
  return call_root_for_layer<control::VolumeSummary>(
             client, &RootClient::get_volume_info, layer,
             [](const control::VolumeSummary& volume) { return VolumeId{volume.volume_id()}; })
      .map([](const control::VolumeSummary& volume) {
        // The state also covers the layers below this one, and follows a loss only after seconds.
        int majority_margin = 0;
        for (const control::ReplicaSummary& replica : volume.replicas()) {
          if (replica.role() != "learner") {
            const bool is_up = replica.condition() == "current" || replica.condition() == "behind";
            majority_margin += is_up ? 1 : -1;
          }
        }
        return majority_margin <= 0;
      });
}

Result<VolumeId> copy_layer(ClusterClient& client, InterruptibleWait& wait,
                            const VolumeRoute& layer, std::vector<LayerCopy>& copies,
                            Json& zeroed_pages) {
  const Result<VolumeRoute> source = find_layer_route(client, layer);
  RAMVOL_RETURN_IF_ERROR(source);
  const CreateVolumeOptions request{
      .name = fmt::format("salvage.{:016x}", client.get_stack().get_loop().generate_random()),
      .parameters = {.size_bytes = layer.parameters.size_bytes, .ttl = kTemporaryVolumeTtl}};
  const auto copy = client.call_root<VolumeRoute>(&RootClient::create_volume, request);
  RAMVOL_RETURN_IF_ERROR(copy);
  copies.push_back({copy->volume_id});
  RAMVOL_RETURN_IF_ERROR(
      copy_replica(client, wait, *source, *copy, /*is_layer=*/true, zeroed_pages));
  return client
      .call_data<std::shared_ptr<VolumeIo>>(&DataClient::attach, AttachRequest{.route = *copy})
      .map([&](const std::shared_ptr<VolumeIo>& reader) {
        copies.back().reader = reader;
        return copy->volume_id;
      });
}

// Returns the layers of `source`, with a copy in place of each lost or unavailable one.
Result<std::vector<VolumeId>> salvage_layers(ClusterClient& client, InterruptibleWait& wait,
                                             const VolumeRoute& source,
                                             std::vector<LayerCopy>& copies, Json& zeroed_pages) {
  std::vector<VolumeId> layer_ids;
  for (const VolumeRoute& layer : source.layers) {
    if (layer.parameters.size_bytes == 0) {
      return make_error(layer.is_lost ? ErrorCode::kLost : ErrorCode::kNoQuorum,
                        "no replica of layer {} is known, so nothing can be salvaged", layer.name);
    }
    const Result<VolumeId> layer_id =
        needs_layer_copy(client, layer).and_then([&](bool needs_copy) {
          return needs_copy ? copy_layer(client, wait, layer, copies, zeroed_pages)
                            : Result<VolumeId>(layer.volume_id);
        });
    RAMVOL_RETURN_IF_ERROR(layer_id);
    layer_ids.push_back(*layer_id);
  }
  return layer_ids;
}

Result<VolumeRoute> create_salvage_target(ClusterClient& client, InterruptibleWait& wait,
                                          const VolumeRoute& source, const std::string& name,
                                          Json& zeroed_pages) {
  std::vector<LayerCopy> copies;
  auto target =
      salvage_layers(client, wait, source, copies, zeroed_pages)
          .and_then([&](const auto& layer_ids) {
            return client.call_root<VolumeRoute>(
                &RootClient::create_volume,
                CreateVolumeOptions{.name = name,
                                    .parameters = {.size_bytes = source.parameters.size_bytes,
                                                   .ttl = kPartialCopyTtl,
                                                   .kind = source.parameters.kind},
                                    .possibly_incomplete = true,
                                    .layer_ids = layer_ids});
          });
  for (const LayerCopy& copy : copies) {  // They remain as layers of the target.
    static_cast<void>(client.call_root<void>(&RootClient::delete_volume_by_id, copy.volume_id));
  }
  return target;
}

Result<void> remove_ttl(ClusterClient& client, const VolumeRoute& route) {
  return client.call_root<void>(&RootClient::update_volume, route.volume_id,
                                VolumeUpdate{.ttl = Duration::zero(), .is_salvage = true});
}

// No attachment can hold the ttl of a lost volume, so it would delete the source during the copy,
// or before a failed salvage is repeated. If it stays, the copy is the only way to keep the data.
void keep_salvage_source(ClusterClient& client, const VolumeRoute& source) {
  if (source.parameters.ttl == Duration::zero() ||
      (!source.is_lost && std::ranges::none_of(source.layers, &VolumeRoute::is_lost))) {
    return;
  }
  const Result<void> removal = remove_ttl(client, source);
  print_warning(removal ? fmt::format("volume={} no longer has a ttl; delete it when you are done",
                                      source.name)
                        : fmt::format("volume={} may still be deleted by its ttl: {}", source.name,
                                      format_error(removal.error())));
}

// Leaves a complete copy, or none.
Result<LogIndex> create_copy(ClusterClient& client, InterruptibleWait& wait,
                             const VolumeRoute& source, const std::string& name,
                             Json& zeroed_pages) {
  const auto target = create_salvage_target(client, wait, source, name, zeroed_pages);
  RAMVOL_RETURN_IF_ERROR(target);
  auto log_index = copy_replica(client, wait, source, *target, /*is_layer=*/false, zeroed_pages);
  if (!log_index) {
    // If this fails too, the ttl deletes the partial copy.
    static_cast<void>(client.call_root<void>(&RootClient::delete_volume_by_id, target->volume_id));
    return log_index;
  }
  if (const auto removal = remove_ttl(client, *target); !removal) {
    return make_error(ErrorCode::kUnknownOutcome,
                      "the copy is complete, but its ttl may still delete it; keep volume={} until "
                      "`ramvol volume update {} --ttl 0s` or another salvage succeeds: {}",
                      source.name, name, format_error(removal.error()));
  }
  return log_index;
}

Result<void> run_salvage(CommandContext& context, const RepairOptions& options) {
  const std::string& name = options.new_volume_name;
  RAMVOL_RETURN_IF_ERROR(validate_volume_name(name));
  auto signal_descriptor = block_termination_signals();
  RAMVOL_RETURN_IF_ERROR(signal_descriptor);
  auto client = ClusterClient::open(context);
  RAMVOL_RETURN_IF_ERROR(client);
  const auto source = client->find_route(options.volume_name);
  RAMVOL_RETURN_IF_ERROR(source);
  if (is_partial_copy(*source)) {
    return make_error(ErrorCode::kBusy, "volume={} is the partial copy of another salvage",
                      source->name);
  }
  keep_salvage_source(*client, *source);
  InterruptibleWait wait(client->get_stack(), std::move(*signal_descriptor));
  Json zeroed_pages = Json::array();
  const auto log_index = create_copy(*client, wait, *source, name, zeroed_pages);
  if (wait.get_signal_number() != 0) {
    print_warning(log_index.error().message);
    exit_by_signal(wait.get_signal_number());
  }
  RAMVOL_RETURN_IF_ERROR(log_index);
  print_result(context,
               {{"name", name},
                {"source", source->name},
                {"log_index", *log_index},
                {"possibly_incomplete", true},
                {"zeroed_pages", zeroed_pages}},
               fmt::format("Copied {} at log_index={} to {}, which may lack acknowledged writes",
                           source->name, *log_index, name));
  return {};
}

}  // namespace

void add_repair_commands(CommandLine& command_line) {
  auto [salvage_command, salvage_options] = command_line.add_command(
      "volume salvage", "Copy the surviving replica of a lost volume to a new volume", run_salvage);
  salvage_command.add_option("NAME", salvage_options.volume_name, "The lost volume")->required();
  salvage_command.add_option("NEW_NAME", salvage_options.new_volume_name, "The volume to create")
      ->required();
  salvage_command.footer(
      "The copy may lack acknowledged writes, and is marked possibly incomplete.");
}

}  // namespace ramvol
