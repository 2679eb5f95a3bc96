#include "client/data_client.h"

#include "base/error.h"
#include "client/dispatcher.h"
#include "client/exclusive_call.h"
#include "client/inspection.h"
#include "client/node_attach.h"
#include "client/session.h"
#include "client/verdict_error.h"
#include "wire/salvage_marker.h"

namespace ramvol {
namespace {

Time compute_deadline(Dispatcher& dispatcher, Duration timeout) {
  const Time now = dispatcher.get_runtime().get_time();
  return now + std::min(timeout, kNever - now);
}

Result<void> check_layers(const VolumeRoute& route) {
  const auto lost_layer = std::ranges::find_if(route.layers, &VolumeRoute::is_lost);
  if (lost_layer != route.layers.end()) {
    return make_error(ErrorCode::kLost,
                      "volume \"{}\" depends on its layer \"{}\", which has lost a majority of its "
                      "anchors for good; `ramvol volume salvage {}` copies what is left",
                      route.name, lost_layer->name, route.name);
  }
  return {};
}

Result<void> check_completeness(const VolumeRoute& route) {
  if (is_partial_copy(route)) {
    return make_error(ErrorCode::kBusy,
                      "volume \"{}\" is the partial copy of a `ramvol volume salvage` that is "
                      "running, or that was killed; in that case it is deleted within 25 s",
                      route.name);
  }
  // Its group would admit anybody.
  if (route.parameters.privacy == Privacy::kUnpublishedWritable && !route.is_created) {
    return make_private_volume_error(route);
  }
  return {};
}

// The first request shows that the volume is available, and whether it has a ttl that the route
// lacks. That could end before the first periodic renewal.
void submit_reader_attach(const std::shared_ptr<Channel>& channel, Duration spent_time,
                          std::function<void(const Call&, const Result<Reply>&)> callback) {
  const auto has_ttl = [channel] { return channel->get_route().parameters.ttl > Duration::zero(); };
  // A local voter confirms the read on its node's connections, so this process needs no remote one.
  if (const ReplicaId local_id = channel->find_only_local_voter();
      local_id != kNoReplica && !has_ttl() && channel->is_idle()) {
    channel->set_read_target(local_id);
  }
  channel->submit_call(
      {.request = {.type = has_ttl() ? RequestType::kRenewReader : RequestType::kRead,
                   .flags = ClientRequest::kAsksForParameters},
       .callback =
           [=, callback = std::move(callback)](const Call& call, const auto& reply) {
             if (channel->is_idle()) {
               channel->restore_target();
             }
             if (reply && call.request.type == RequestType::kRead && has_ttl()) {
               submit_reader_attach(channel, spent_time, callback);
             } else {
               callback(call, reply);
             }
           },
       .spent_time = spent_time});
}

}  // namespace

// The first second of a lookup fits between a call's timeout and the bound of 10 s. Only the queue
// of an overloaded root makes a lookup exceed the maximum, and no bound applies then. The replicas
// of a new volume have just answered the root.
AttachRequest make_attach_request(VolumeRoute route, bool is_writer, Duration busy_timeout,
                                  Duration lookup_time) {
  constexpr Duration kFreeLookupTime = 1s;
  constexpr Duration kMaxLookupTime = 8500ms;
  const Duration waited_time = std::min(busy_timeout, lookup_time);
  const Duration spent_time = route.is_created || lookup_time > kMaxLookupTime
                                  ? 0s
                                  : lookup_time - waited_time - kFreeLookupTime;
  return {std::move(route), is_writer, busy_timeout - waited_time,
          std::max(spent_time, Duration::zero())};
}

DataClient::DataClient(Runtime& runtime, VolumeLocator& locator, DataClientOptions options)
    : dispatcher_(std::make_unique<Dispatcher>(runtime, locator, std::move(options))) {}

DataClient::~DataClient() = default;

void DataClient::attach(AttachRequest request, Callback<std::shared_ptr<VolumeIo>> callback) {
  Dispatcher& dispatcher = *dispatcher_;
  const Result<void> layer_check =
      (request.is_salvage ? Result<void>() : check_completeness(request.route)).and_then([&] {
        return check_layers(request.route);
      });
  if (!layer_check) {
    dispatcher.post_task([error = layer_check.error(), callback = std::move(callback)] {
      callback(tl::unexpected(error));
    });
    return;
  }
  if (request.route.has_node_renewals && !request.route.is_lost && !request.is_writer &&
      !request.leases_reads && !dispatcher.get_options().local_node_addresses.empty()) {
    return attach_through_node(std::move(request), std::move(callback));
  }
  LayerReader layers(dispatcher, request.route);
  const auto channel = request.is_writer || request.route.is_lost
                           ? std::make_shared<Channel>(dispatcher, std::move(request.route))
                           : dispatcher.acquire_reader_channel(std::move(request.route));
  if (channel->get_route().is_lost) {
    dispatcher.post_task([channel, callback = std::move(callback)] {
      callback(tl::unexpected(channel->describe_outage()));
    });
    return;
  }
  auto start_session = [&dispatcher, channel, layers = std::move(layers),
                        leases_reads = request.leases_reads, callback = std::move(callback)](
                           const Call& call, const Result<Reply>& reply) {
    callback(check_verdict(channel->get_route(), reply).map([&](const Reply& ok) {
      const bool is_writer = call.request.type == RequestType::kGrant;
      const Grant grant{
          is_writer ? ok.response.writer_term : WriterTerm{},
          call.request.attachment_id,
          *call.first_send_time,
          ok.response.has_flag(ClientResponse::kHasReaders),
          ok.response.feature_level,
          ok.response.has_flag(ClientResponse::kIsSealed) ? ok.response.log_index : 0};
      auto session = std::make_shared<Session>(dispatcher, channel, grant, layers);
      session->start_renewal();
      if (leases_reads && channel->get_route().parameters.kind == VolumeKind::kBlock) {
        session->start_page_lease();
      }
      return std::shared_ptr<VolumeIo>(std::move(session));
    }));
  };
  if (request.is_writer) {
    submit_exclusive_call(
        dispatcher, channel,
        {.type = RequestType::kGrant,
         .flags =
             static_cast<std::uint8_t>(ClientRequest::kAsksForParameters |
                                       (request.is_salvage ? ClientRequest::kIsSalvageGrant : 0))},
        compute_deadline(dispatcher, request.busy_timeout), start_session, request.spent_time);
    return;
  }
  submit_reader_attach(channel, request.spent_time, std::move(start_session));
}

void DataClient::attach_through_node(AttachRequest request,
                                     Callback<std::shared_ptr<VolumeIo>> callback) {
  const VolumeRoute route = request.route;
  const Duration lookup_time = request.spent_time;
  request_node_grant(*dispatcher_, route, lookup_time,
                     [this, request = std::move(request), callback = std::move(callback)](
                         const std::optional<Grant>& grant, Duration spent_time) mutable {
                       if (!grant) {
                         request.route.has_node_renewals = false;
                         request.spent_time = spent_time;
                         return attach(std::move(request), std::move(callback));
                       }
                       const LayerReader layers(*dispatcher_, request.route);
                       auto session = std::make_shared<Session>(
                           *dispatcher_,
                           dispatcher_->acquire_reader_channel(std::move(request.route)), *grant,
                           layers);
                       session->start_renewal();
                       callback(std::shared_ptr<VolumeIo>(std::move(session)));
                     });
}

void DataClient::start_standby_renewal(VolumeIo& attachment) {
  dynamic_cast<Session&>(attachment).start_standby_renewal(*dispatcher_);
}

void DataClient::seal_volume(VolumeRoute route, Duration busy_timeout, Callback<void> callback) {
  if (const Result<void> check = check_completeness(route); !check) {
    dispatcher_->post_task([check, callback = std::move(callback)] { callback(check); });
    return;
  }
  const auto channel = std::make_shared<Channel>(*dispatcher_, std::move(route));
  submit_exclusive_call(
      *dispatcher_, channel, {.type = RequestType::kSeal},
      compute_deadline(*dispatcher_, busy_timeout),
      [channel, callback = std::move(callback)](const Call& call, const Result<Reply>& reply) {
        callback(check_final_verdict(channel->get_route(), call, reply));
      });
}

void DataClient::inspect_group(VolumeRoute route, Callback<GroupState> callback) {
  route.configuration.version = 0;  // Makes the response carry the replica's configuration.
  const auto channel = std::make_shared<Channel>(*dispatcher_, std::move(route));
  auto handle_reply = [channel, callback = std::move(callback)](const Call&, const auto& reply) {
    callback(check_verdict(channel->get_route(), reply).map([&](const Reply& ok) {
      const ClientResponse& response = ok.response;
      return GroupState{
          channel->get_route().configuration,
          response.has_flag(ClientResponse::kIsLeader) ? response.replica_id : kNoReplica,
          response.raft_term, response.writer_term};
    }));
  };
  channel->submit_call(
      {.request = {.type = RequestType::kRead}, .callback = std::move(handle_reply)});
}

void DataClient::verify_volume(VolumeRoute route, Callback<VerifyResult> callback) {
  start_verification(*dispatcher_, std::move(route), std::move(callback));
}

void DataClient::salvage_volume(const VolumeRoute& source, bool needs_seal,
                                std::shared_ptr<VolumeIo> target,
                                Callback<SalvageResult> callback) {
  start_salvage(*dispatcher_, source, needs_seal, std::move(target), std::move(callback));
}

}  // namespace ramvol
