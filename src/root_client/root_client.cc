#include "root_client/root_client.h"

#include <ranges>

#include <functional>
#include <list>
#include <utility>

#include "base/error.h"
#include "base/feature_level.h"
#include "control/encoding.h"
#include "control/limits.h"
#include "root_client/leader_channel.h"
#include "root_client/root_bootstrap.h"
#include "root_client/route_decoding.h"
#include "root_client/seed_selector.h"
#include "root_client/view_refresher.h"

namespace ramvol {
namespace {

std::vector<control::NodeSummary> convert_nodes(control::Response&& response) {
  const auto& nodes = response.node_list().nodes();
  return {nodes.begin(), nodes.end()};
}

VolumeRoute convert_route(control::Response&& response) { return decode_route(response.route()); }

CacheClone convert_cache_clone(control::Response&& response) {
  const control::Route& route = response.route();
  return {decode_route(route),
          route.has_restored_key() ? std::optional(route.restored_key()) : std::nullopt,
          {route.warnings().begin(), route.warnings().end()}};
}

// A default only states a preference, and its node may have been removed since it was configured.
template <typename Options, typename T, typename Send>
void call_near_default_node(const Options& options, const std::string& default_node,
                            Callback<T> callback, const Send& send) {
  if (!options.near_node.empty() || default_node.empty()) {
    send(options, std::move(callback));
    return;
  }
  Options near_options = options;
  near_options.near_node = default_node;
  send(near_options, [=, callback = std::move(callback)](Result<T> result) {
    if (!result && result.error().code == ErrorCode::kNotFound) {
      send(options, callback);
    } else {
      callback(std::move(result));
    }
  });
}

control::TenantSummary convert_tenant(control::Response&& response) { return response.tenant(); }

bool is_within_tenant(const control::Request& request) {
  return request.has_create_volume() || request.has_clone_volume() || request.has_update_volume() ||
         request.has_delete_volume_id() || request.has_find_volume_name() ||
         request.has_inspect_volume_name() || request.has_list_volumes_after() ||
         request.has_publish_cache() || request.has_delete_cache() ||
         request.has_find_cache_key() || request.has_list_caches_after() ||
         request.has_create_token() || request.has_create_output() ||
         request.has_publish_output() || request.has_mark_full_version();
}

void discard_response(control::Response&& /*response*/) {}

// The root shows a superseded or unknown node under a name with a suffix.
Result<void> validate_node_name(const std::string& name) {
  return validate_name("node name", name, 2 * kMaxNodeNameLength);
}

}  // namespace

class RootClient::Implementation {
 public:
  Implementation(Runtime& runtime, RootClientOptions options)
      : runtime(runtime),
        options(std::move(options)),
        channel(runtime, this->options.operation_timeout),
        timers_(runtime) {
    if (this->options.refreshes_view) {
      view_refresher_.emplace(runtime, channel);
    }
  }

  // Sends `request` unless `validation` has failed, and passes convert(response) to `callback`.
  template <typename T, typename Convert>
  void call_leader(const Result<void>& validation, control::Request request, Convert convert,
                   Callback<T> callback, std::optional<Time> start_time = {},
                   std::function<bool()> is_cancelled = {}) {
    if (!validation) {
      timers_.schedule(0s, [error = validation.error(), callback = std::move(callback)] {
        callback(tl::unexpected(error));
      });
      return;
    }
    send_request(
        std::move(request), start_time.value_or(runtime.get_time()),
        [convert, callback = std::move(callback)](auto response) {
          callback(std::move(response).map(convert));
        },
        std::move(is_cancelled));
  }

  // A root without tenants refuses the lookup, and so never gets a request whose tenant it ignores.
  void send_request(control::Request request, Time start_time, Callback<control::Response> callback,
                    std::function<bool()> is_cancelled = {}) {
    if (options.tenant_name.empty() || !is_within_tenant(request)) {
      return channel.send_request(std::move(request), start_time, std::move(callback),
                                  std::move(is_cancelled));
    }
    if (tenant_id_) {
      request.set_tenant_id(get_value(*tenant_id_));
      return channel.send_request(std::move(request), start_time, std::move(callback),
                                  std::move(is_cancelled));
    }
    find_tenant(options.tenant_name, [=, this](const Result<control::TenantSummary>& tenant) {
      if (!tenant) {
        return callback(tl::unexpected(tenant.error()));
      }
      tenant_id_ = tenant_id_.value_or(TenantId{tenant->tenant_id()});
      send_request(request, start_time, callback, is_cancelled);
    });
  }

  void find_tenant(const std::string& name, Callback<control::TenantSummary> callback) {
    control::Request request;
    request.set_find_tenant_name(name);
    call_leader(validate_tenant_name(name), std::move(request), convert_tenant,
                std::move(callback));
  }

  void list_remaining_tenants(std::vector<control::TenantSummary> tenants,
                              Callback<std::vector<control::TenantSummary>> callback) {
    control::Request request;
    request.set_list_tenants_after(tenants.empty() ? "" : tenants.back().name());
    send_request(std::move(request), runtime.get_time(),
                 [this, tenants = std::move(tenants),
                  callback = std::move(callback)](auto response) mutable {
                   if (!response) {
                     return callback(tl::unexpected(response.error()));
                   }
                   control::TenantPage& page = *response->mutable_tenant_page();
                   std::ranges::move(*page.mutable_tenants(), std::back_inserter(tenants));
                   if (page.has_more()) {
                     list_remaining_tenants(std::move(tenants), std::move(callback));
                   } else {
                     callback(std::move(tenants));
                   }
                 });
  }

  void select_seeds(Callback<std::vector<Address>> callback) {
    if (options.named_seeds.empty()) {
      callback(options.seed_addresses);
    } else {
      seed_selectors_.emplace_back(runtime, channel.get_rpc_channel(), options.named_seeds,
                                   options.operation_timeout, std::move(callback));
    }
  }

  RootBootstrap& create_bootstrap(Callback<control::ClusterView> callback) {
    return bootstraps_.emplace_back(runtime, channel, options.operation_timeout,
                                    std::move(callback));
  }

  control::CreateVolumeRequest encode_creation(const CreateVolumeOptions& options) {
    control::CreateVolumeRequest create;
    create.set_request_key(encode_record(runtime.generate_random()));
    create.mutable_label()->set_name(options.name);
    create.mutable_label()->set_possibly_incomplete(options.possibly_incomplete);
    create.set_parameters(encode_record(options.parameters));
    create.set_near_node(options.near_node);
    for (const Address& address : options.near_addresses | std::views::take(kMaxNearAddressCount)) {
      create.add_near_addresses(encode_record(address));
    }
    create.set_accepts_existing(options.accepts_existing);
    create.set_forbids_evictions(options.forbids_evictions);
    int key_count = 0;
    for (const std::vector<std::string>& keys : options.job_caches) {
      key_count += static_cast<int>(keys.size());
      if (key_count <= kMaxJobCacheKeyCount) {
        create.add_job_caches()->mutable_keys()->Add(keys.begin(), keys.end());
      }
    }
    return create;
  }

  void list_remaining_volumes(std::vector<control::VolumeSummary> volumes,
                              Callback<std::vector<control::VolumeSummary>> callback) {
    control::Request request;
    request.set_list_volumes_after(volumes.empty() ? "" : volumes.back().name());
    send_request(std::move(request), runtime.get_time(),
                 [this, volumes = std::move(volumes),
                  callback = std::move(callback)](auto response) mutable {
                   if (!response) {
                     callback(tl::unexpected(response.error()));
                     return;
                   }
                   control::VolumePage& page = *response->mutable_volume_page();
                   std::ranges::move(*page.mutable_volumes(), std::back_inserter(volumes));
                   if (page.has_more()) {
                     list_remaining_volumes(std::move(volumes), std::move(callback));
                   } else {
                     callback(std::move(volumes));
                   }
                 });
  }

  void list_remaining_caches(std::vector<control::CacheSummary> caches,
                             Callback<std::vector<control::CacheSummary>> callback) {
    control::Request request;
    request.set_list_caches_after(caches.empty() ? "" : caches.back().key());
    call_leader<control::CachePage>(
        {}, std::move(request), [](control::Response&& response) { return response.cache_page(); },
        [this, caches = std::move(caches), callback = std::move(callback)](const auto& page) {
          if (!page) {
            callback(tl::unexpected(page.error()));
            return;
          }
          auto all_caches = caches;
          all_caches.insert(all_caches.end(), page->caches().begin(), page->caches().end());
          if (page->has_more()) {
            list_remaining_caches(std::move(all_caches), callback);
          } else {
            callback(std::move(all_caches));
          }
        });
  }

  Runtime& runtime;
  RootClientOptions options;
  LeaderChannel channel;

 private:
  TimerQueue timers_;
  std::optional<TenantId> tenant_id_;  // Of options.tenant_name.
  std::list<RootBootstrap> bootstraps_;
  std::list<SeedSelector> seed_selectors_;
  std::optional<ViewRefresher> view_refresher_;
};

RootClient::RootClient(Runtime& runtime, RootClientOptions options)
    : implementation_(std::make_unique<Implementation>(runtime, std::move(options))) {
  add_addresses(implementation_->options.seed_addresses);
  if (const auto& addresses = implementation_->options.local_node_addresses; !addresses.empty()) {
    implementation_->channel.get_finder().set_local_node(
        addresses[runtime.generate_random() % addresses.size()]);
  }
}

RootClient::~RootClient() = default;

void RootClient::add_addresses(const std::vector<Address>& addresses) {
  for (const Address& address : addresses) {
    implementation_->channel.get_finder().add_address(address);
  }
}

void RootClient::init_cluster(Callback<ClusterId> callback) {
  init_cluster_with_cell_size(0, std::move(callback));
}

void RootClient::init_cluster_with_cell_size(std::uint32_t cell_size,
                                             Callback<ClusterId> callback) {
  implementation_->select_seeds([cell_size, this, callback = std::move(callback)](
                                    const Result<std::vector<Address>>& addresses) {
    if (!addresses) {
      callback(tl::unexpected(addresses.error()));
      return;
    }
    implementation_
        ->create_bootstrap([callback](const auto& result) {
          callback(result.map(
              [](const auto& view) { return decode_record<ClusterId>(view.cluster_id()); }));
        })
        .init_cluster(*addresses, cell_size, implementation_->options.max_initial_feature_level);
  });
}

void RootClient::recover_root(Callback<std::uint64_t> callback) {
  start_root_recovery(/*is_forced=*/false, std::move(callback));
}

void RootClient::start_root_recovery(bool is_forced, Callback<std::uint64_t> callback) {
  implementation_
      ->create_bootstrap([callback = std::move(callback)](const auto& result) {
        callback(result.map([](const auto& view) { return view.epoch(); }));
      })
      .recover_root(is_forced);
}

void RootClient::create_volume(const CreateVolumeOptions& options, Callback<VolumeRoute> callback) {
  call_near_default_node(options, implementation_->options.default_near_node, std::move(callback),
                         std::bind_front(&RootClient::request_volume, this));
}

void RootClient::request_volume(const CreateVolumeOptions& options,
                                Callback<VolumeRoute> callback) {
  control::Request request;
  control::CreateVolumeRequest create = implementation_->encode_creation(options);
  if (options.parent_name.empty() && options.layer_ids.empty()) {
    const Result<void> validation = validate_create_request(create);
    *request.mutable_create_volume() = std::move(create);
    implementation_->call_leader(validation, std::move(request), convert_route,
                                 std::move(callback));
    return;
  }
  control::CloneSource& source = *create.mutable_source();
  source.set_parent_name(options.parent_name);
  source.set_size_bytes(options.parameters.size_bytes);
  for (const VolumeId layer_id : options.layer_ids) {
    source.add_layer_ids(get_value(layer_id));
  }
  create.set_parameters(
      encode_record(VolumeParameters{kMinFilesVolumeBytes, options.parameters.ttl}));
  const Result<void> validation = validate_create_request(create);
  *request.mutable_clone_volume() = std::move(create);
  implementation_->call_leader(validation, std::move(request), convert_route, std::move(callback));
}

void RootClient::update_volume(VolumeId volume_id, const VolumeUpdate& update,
                               Callback<void> callback) {
  control::Request request;
  control::UpdateVolumeRequest& body = *request.mutable_update_volume();
  body.set_volume_id(get_value(volume_id));
  body.set_is_salvage(update.is_salvage);
  if (update.size_bytes) {
    body.set_size_bytes(*update.size_bytes);
  }
  if (update.ttl) {
    body.set_ttl_ns(update.ttl->count());
  }
  implementation_->call_leader({}, std::move(request), discard_response, std::move(callback));
}

void RootClient::clone_cache(const CloneCacheOptions& options, Callback<CacheClone> callback) {
  call_near_default_node(options, implementation_->options.default_near_node, std::move(callback),
                         std::bind_front(&RootClient::request_cache_clone, this));
}

void RootClient::request_cache_clone(const CloneCacheOptions& options,
                                     Callback<CacheClone> callback) {
  control::Request request;
  control::CreateVolumeRequest& create = *request.mutable_clone_volume() =
      implementation_->encode_creation(
          {.name = fmt::format("{}{:016x}", kCloneNamePrefix,
                               implementation_->runtime.generate_random()),
           .parameters = {options.size_bytes != 0 ? options.size_bytes : options.default_size_bytes,
                          options.ttl},
           .near_node = options.near_node,
           .near_addresses = options.near_addresses,
           .job_caches = options.job_caches,
           .forbids_evictions = options.forbids_evictions});
  // The random name identifies this request, also to a root that has lost its request key.
  create.set_accepts_existing(true);
  create.mutable_source()->mutable_cache_keys()->Add(options.keys.begin(), options.keys.end());
  create.mutable_source()->set_size_bytes(options.size_bytes);
  create.mutable_source()->set_job_kind(options.job_kind);
  create.mutable_source()->set_first_key(options.first_key);
  const Result<void> validation = validate_create_request(create);
  implementation_->call_leader(validation, std::move(request), convert_cache_clone,
                               std::move(callback));
}

void RootClient::publish_cache(const std::string& key, VolumeId volume_id, Duration key_ttl,
                               Callback<void> callback) {
  publish_cache_if(key, volume_id, key_ttl, {}, std::move(callback));
}

void RootClient::publish_cache_if(const std::string& key, VolumeId volume_id, Duration key_ttl,
                                  PublicationCondition condition, Callback<void> callback) {
  control::Request request;
  control::PublishCacheRequest& publish = *request.mutable_publish_cache();
  publish.set_preceding_output_id(get_value(condition.preceding_output_id));
  publish.set_key(key);
  publish.set_volume_id(get_value(volume_id));
  publish.set_ttl_ns(key_ttl.count());
  const Result<void> validation = validate_publish_request(publish);
  implementation_->call_leader(validation, std::move(request), discard_response,
                               std::move(callback), {}, std::move(condition.is_cancelled));
}

void RootClient::create_output(const CreateOutputOptions& options, Callback<VolumeRoute> callback) {
  call_near_default_node(options, implementation_->options.default_near_node, std::move(callback),
                         std::bind_front(&RootClient::request_output, this));
}

void RootClient::request_output(const CreateOutputOptions& options,
                                Callback<VolumeRoute> callback) {
  control::Request request;
  control::CreateVolumeRequest& create = *request.mutable_create_output() =
      implementation_->encode_creation(
          {.name = fmt::format("{}{:016x}", kUnpublishedNamePrefix,
                               implementation_->runtime.generate_random()),
           .parameters = options.parameters,
           .near_node = options.near_node,
           .near_addresses = options.near_addresses,
           .job_caches = options.job_caches,
           .forbids_evictions = options.forbids_evictions});
  create.mutable_label()->set_output_name(options.name);
  create.set_replaces_output(options.replaces_existing);
  create.set_keeps_output_writable(options.stays_writable);
  const Result<void> validation =
      validate_output_request(create).and_then([&] { return validate_create_request(create); });
  implementation_->call_leader(validation, std::move(request), convert_route, std::move(callback));
}

void RootClient::publish_output(const std::string& name, VolumeId volume_id, Duration ttl,
                                Callback<void> callback) {
  control::Request request;
  control::PublishOutputRequest& publish = *request.mutable_publish_output();
  publish.set_name(name);
  publish.set_volume_id(get_value(volume_id));
  publish.set_ttl_ns(ttl.count());
  implementation_->call_leader(validate_volume_name(name), std::move(request), discard_response,
                               std::move(callback));
}

// A retried deletion by key alone could delete a later publication. An absent key is deleted too,
// because a running job may have restored it before its eviction.
void RootClient::delete_cache(const std::string& key, Callback<void> callback) {
  control::Request lookup;
  lookup.set_find_cache_key(key);
  lookup.set_accepts_absent_key(true);
  implementation_->call_leader<control::Response>(
      validate_cache_key(key), std::move(lookup),
      [](control::Response&& response) { return std::move(response); },
      [this, key, callback = std::move(callback)](const Result<control::Response>& response) {
        // A root of release 0.4.0 fails the lookup of an absent key.
        if (!response && response.error().code != ErrorCode::kNotFound) {
          return callback(tl::unexpected(response.error()));
        }
        control::Request request;
        request.mutable_delete_cache()->set_key(key);
        if (response) {
          request.mutable_delete_cache()->set_max_publication_id(response->publication_id());
          request.mutable_delete_cache()->set_was_absent(response->is_key_absent());
        }
        implementation_->call_leader<void>(
            {}, std::move(request), discard_response, [=](const Result<void>& result) {
              callback(result && !response ? tl::unexpected(response.error()) : result);
            });
      });
}

// Volume ids and publication ids come from one sequence.
void RootClient::delete_restored_version(const std::string& key, VolumeId clone_id,
                                         Callback<void> callback) {
  control::Request request;
  control::DeleteCacheRequest& deletion = *request.mutable_delete_cache();
  deletion.set_key(key);
  deletion.set_max_publication_id(get_value(clone_id));
  deletion.set_spares_later_version(true);
  implementation_->call_leader<void>(validate_cache_key(key), std::move(request), discard_response,
                                     std::move(callback));
}

void RootClient::mark_full_version(const control::MarkFullVersionRequest& mark,
                                   Callback<void> callback) {
  control::Request request;
  *request.mutable_mark_full_version() = mark;
  implementation_->call_leader({}, std::move(request), discard_response, std::move(callback));
}

void RootClient::list_caches(Callback<std::vector<control::CacheSummary>> callback) {
  implementation_->list_remaining_caches({}, std::move(callback));
}

void RootClient::create_tenant(const std::string& name, std::optional<std::uint64_t> quota_bytes,
                               Callback<control::TenantSummary> callback) {
  control::Request request;
  control::TenantChange& change = *request.mutable_create_tenant();
  change.set_name(name);
  change.set_request_key(implementation_->runtime.generate_random());
  if (quota_bytes) {
    change.set_quota_bytes(*quota_bytes);
  }
  implementation_->call_leader(validate_tenant_name(name), std::move(request), convert_tenant,
                               std::move(callback));
}

// A retried change by name could change a later tenant with that name.
void RootClient::update_tenant(const std::string& name, std::optional<std::uint64_t> quota_bytes,
                               Callback<control::TenantSummary> callback) {
  find_tenant(name, [=, this, callback = std::move(callback),
                     start_time = implementation_->runtime.get_time()](
                        const Result<control::TenantSummary>& tenant) {
    control::Request request;
    request.mutable_update_tenant()->set_tenant_id(tenant ? tenant->tenant_id() : 0);
    if (quota_bytes) {
      request.mutable_update_tenant()->set_quota_bytes(*quota_bytes);
    }
    implementation_->call_leader(tenant.map([](const auto& /*tenant*/) {}), std::move(request),
                                 convert_tenant, callback, start_time);
  });
}

void RootClient::delete_tenant(const std::string& name, Callback<void> callback) {
  find_tenant(name, [=, this, callback = std::move(callback),
                     start_time = implementation_->runtime.get_time()](
                        const Result<control::TenantSummary>& tenant) {
    control::Request request;
    request.set_delete_tenant_id(tenant ? tenant->tenant_id() : 0);
    implementation_->call_leader(tenant.map([](const auto& /*tenant*/) {}), std::move(request),
                                 discard_response, callback, start_time);
  });
}

void RootClient::find_tenant(const std::string& name, Callback<control::TenantSummary> callback) {
  implementation_->find_tenant(name, std::move(callback));
}

void RootClient::list_tenants(Callback<std::vector<control::TenantSummary>> callback) {
  implementation_->list_remaining_tenants({}, std::move(callback));
}

void RootClient::delete_volume(const std::string& name, Callback<void> callback) {
  // A retried deletion by name could delete a later volume with that name.
  find_volume(name, [this, name, start_time = implementation_->runtime.get_time(),
                     callback = std::move(callback)](const Result<VolumeRoute>& route) mutable {
    control::Request request;
    request.set_delete_volume_id(route ? get_value(route->volume_id) : 0);
    request.set_deleted_name(name);
    implementation_->call_leader(route.map([](const VolumeRoute& /*route*/) {}), std::move(request),
                                 discard_response, std::move(callback), start_time);
  });
}

void RootClient::delete_volume_by_id(VolumeId volume_id, Callback<void> callback) {
  control::Request request;
  request.set_delete_volume_id(get_value(volume_id));
  implementation_->call_leader({}, std::move(request), discard_response, std::move(callback));
}

void RootClient::find_volume(const std::string& name, Callback<VolumeRoute> callback) {
  control::Request request;
  request.set_find_volume_name(name);
  request.set_takes_exact_ttl(true);
  implementation_->call_leader(validate_volume_name(name), std::move(request), convert_route,
                               std::move(callback));
}

void RootClient::locate_volume(VolumeId volume_id, Callback<VolumeRoute> callback) {
  control::Request request;
  request.set_locate_volume_id(get_value(volume_id));
  implementation_->call_leader({}, std::move(request), convert_route, std::move(callback));
}

Configuration RootClient::get_root_configuration() const {
  return decode_configuration(implementation_->channel.get_finder().get_view().configuration());
}

void RootClient::get_volume_info(const std::string& name,
                                 Callback<control::VolumeSummary> callback) {
  control::Request request;
  request.set_inspect_volume_name(name);
  implementation_->call_leader(
      validate_volume_name(name), std::move(request),
      [](control::Response&& response) { return response.volume(); }, std::move(callback));
}

void RootClient::list_volumes(Callback<std::vector<control::VolumeSummary>> callback) {
  implementation_->list_remaining_volumes({}, std::move(callback));
}

void RootClient::list_nodes(Callback<std::vector<control::NodeSummary>> callback) {
  control::Request request;
  request.mutable_list_nodes();
  implementation_->call_leader({}, std::move(request), convert_nodes, std::move(callback));
}

void RootClient::list_node_counters(Callback<std::vector<control::NodeSummary>> callback) {
  control::Request request;
  request.mutable_list_node_counters();
  implementation_->call_leader({}, std::move(request), convert_nodes, std::move(callback));
}

void RootClient::get_status(Callback<control::ClusterStatus> callback) {
  control::Request request;
  request.mutable_get_status();
  implementation_->call_leader(
      {}, std::move(request), [](control::Response&& response) { return response.status(); },
      std::move(callback));
}

void RootClient::drain_node(const std::string& name, bool is_draining, Callback<void> callback) {
  control::Request request;
  request.mutable_drain_node()->set_name(name);
  request.mutable_drain_node()->set_is_draining(is_draining);
  implementation_->call_leader(validate_node_name(name), std::move(request), discard_response,
                               std::move(callback));
}

void RootClient::remove_node(const std::string& name, Callback<void> callback) {
  control::Request request;
  request.set_remove_node_name(name);
  implementation_->call_leader(validate_node_name(name), std::move(request), discard_response,
                               std::move(callback));
}

void RootClient::remove_unknown_nodes(Callback<void> callback) {
  control::Request request;
  request.mutable_remove_unknown_nodes();
  implementation_->call_leader({}, std::move(request), discard_response, std::move(callback));
}

void RootClient::release_names(Callback<void> callback) {
  control::Request request;
  request.mutable_release_names();
  implementation_->call_leader({}, std::move(request), discard_response, std::move(callback));
}

void RootClient::start_upgrade(const std::string& daemon_path, double nodes_per_second,
                               Callback<std::uint64_t> callback) {
  const std::uint64_t upgrade_id = (implementation_->runtime.generate_random() >> 12) + 1;
  control::Request request;
  control::StartUpgradeRequest& upgrade = *request.mutable_start_upgrade();
  upgrade.set_upgrade_id(upgrade_id);
  upgrade.set_daemon_path(daemon_path);
  upgrade.set_nodes_per_second(nodes_per_second);
  const Result<void> validation = validate_upgrade_request(upgrade);
  implementation_->call_leader(
      validation, std::move(request),
      [upgrade_id](control::Response&& /*response*/) { return upgrade_id; }, std::move(callback));
}

void RootClient::finalize_upgrade(Callback<control::Finalization> callback) {
  control::Request request;
  request.mutable_finalize_upgrade();
  implementation_->call_leader(
      {}, std::move(request), [](control::Response&& response) { return response.finalization(); },
      std::move(callback));
}

void RootClient::send_request(control::Request request, Time start_time,
                              Callback<control::Response> callback) {
  implementation_->send_request(std::move(request), start_time, std::move(callback));
}

void RootClient::prepare_request() { implementation_->channel.confirm_leader(); }

Time RootClient::get_running_time() { return implementation_->channel.get_running_time(); }

Time RootClient::get_contact_time() const {
  LeaderChannel& channel = implementation_->channel;
  return std::max(channel.get_leader_contact_time(), channel.get_finder().get_overload_time());
}

std::uint32_t RootClient::get_known_feature_level() const {
  return implementation_->channel.get_finder().get_view().feature_level();
}

Runtime& RootClient::get_runtime() const { return implementation_->runtime; }

void RootClient::cancel_upgrade(Callback<void> callback) {
  control::Request request;
  request.mutable_cancel_upgrade();
  implementation_->call_leader({}, std::move(request), discard_response, std::move(callback));
}

}  // namespace ramvol
