#include "client/layer_reader.h"

#include <algorithm>

#include "client/verdict_error.h"

namespace ramvol {
namespace {

// The first reads precede the measurements, and those of many clients must not meet at one replica.
ReplicaId select_first_replica(Runtime& runtime, std::span<const Member> members) {
  const auto is_local_voter = [&](const Member& member) {
    return member.is_voter() && runtime.is_local_address(member.address);
  };
  return std::ranges::count_if(members, is_local_voter) == 1
             ? std::ranges::find_if(members, is_local_voter)->replica_id
             : members[runtime.generate_random() % members.size()].replica_id;
}

}  // namespace

LayerReader::LayerReader(Dispatcher& dispatcher, const VolumeRoute& clone)
    : dispatcher_(dispatcher) {
  for (VolumeRoute layer : clone.layers) {
    layer.clone_id = clone.volume_id;
    layer.name = fmt::format("{} (a layer of {})", layer.name, clone.name);
    if (const auto members = layer.configuration.get_members(); !members.empty()) {
      layer.leader_hint = select_first_replica(dispatcher.get_runtime(), members);
    }
    Channel& channel = *channels_.emplace_back(std::make_shared<Channel>(dispatcher, layer));
    channel.spread_reads();
    if (channel.find_only_local_voter() == kNoReplica &&
        !dispatcher.get_node_cache().is_usable(channel)) {
      channel.open_links();
    }
  }
}

std::vector<LayerInfo> LayerReader::get_layers() const {
  std::vector<LayerInfo> layers;
  layers.reserve(channels_.size());
  for (const auto& channel : channels_) {
    layers.push_back({channel->get_route().volume_id, channel->get_route().stored_bytes});
  }
  return layers;
}

void LayerReader::submit_read(std::size_t layer_index, Call read, bool may_use_node_cache,
                              Callback<ReadResult> callback) {
  const std::shared_ptr<Channel>& channel = channels_.at(layer_index);
  read.min_log_index = 0;
  read.callback = [channel, callback = std::move(callback)](const Call&, const auto& reply) {
    callback(check_verdict(channel->get_route(), reply).map([](const Reply& ok) {
      return ReadResult{.log_index = ok.response.log_index,
                        .used_bytes = ok.response.used_bytes,
                        .is_unchanged = ok.response.has_flag(ClientResponse::kIsUnchanged),
                        .is_sealed = true,
                        .data = ok.payload};
    }));
  };
  if (may_use_node_cache) {
    dispatcher_.get_node_cache().submit_read(channel, std::move(read));
  } else {
    channel->submit_call(std::move(read));
  }
}

}  // namespace ramvol
