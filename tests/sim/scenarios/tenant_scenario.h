// The fixture of the scenarios of tenants. A Caller makes root calls with one credential. The
// content of volumes is written and read with the cluster secret.
#pragma once

#include <gmock/gmock.h>

#include "base/error.h"
#include "sim/scenarios/clone_scenario.h"

namespace ramvol::sim {

struct Caller {
  template <typename Method, typename... Arguments>
  auto call_root(Method method, const Arguments&... arguments) const {
    return client->call_root(method, arguments...).wait_for_result();
  }

  // Skips the validation of RootClient's other methods.
  [[nodiscard]] Result<control::Response> send_request(const control::Request& request) const {
    return call_root(&RootClient::send_request, request, client->get_runtime().get_time());
  }

  std::vector<std::string> list_volume_names() const {
    std::vector<std::string> names;
    std::ranges::transform(call_root(&RootClient::list_volumes).value(), std::back_inserter(names),
                           [](const control::VolumeSummary& volume) { return volume.name(); });
    return names;
  }

  std::vector<std::string> list_keys() const {
    std::vector<std::string> keys;
    std::ranges::transform(call_root(&RootClient::list_caches).value(), std::back_inserter(keys),
                           [](const control::CacheSummary& cache) { return cache.key(); });
    return keys;
  }

  [[nodiscard]] TokenId get_token_id() const {
    return client->get_options().principal.claims.token_id;
  }

  SimulatedClient* client;
};

struct TenantScenario : CloneScenario {
  using CloneScenario::CloneScenario;

  static constexpr std::uint64_t kCloneBytes = 2 * kMiB;

  // Returns the holder of a token without patterns.
  Caller create_tenant(const std::string& name, std::optional<std::uint64_t> quota_bytes = {}) {
    EXPECT_OK(call_root(&RootClient::create_tenant, name, quota_bytes));
    return add_token_holder(name);
  }

  Caller add_token_holder(const std::string& tenant_name,
                          std::vector<std::string> read_patterns = {},
                          std::vector<std::string> write_patterns = {}) {
    const Caller creator{&cluster.add_client({.root_client = {.tenant_name = tenant_name}})};
    return create_token_holder(creator, {.read_patterns = std::move(read_patterns),
                                         .write_patterns = std::move(write_patterns)});
  }

  Caller create_token_holder(const Caller& creator, const CreateTokenOptions& options) {
    const IssuedToken token = creator.call_root(&RootClient::create_token, options).value();
    return {&cluster.add_client({.principal = token.credential.principal})};
  }

  control::TenantSummary get_tenant(const std::string& name) {
    return call_root(&RootClient::find_tenant, name).value();
  }

  Result<VolumeRoute> create_as(const Caller& caller, const CreateVolumeOptions& options) {
    return caller.call_root(&RootClient::create_volume, options).map([&](const VolumeRoute& route) {
      register_volume(cluster.get_volumes(), route);
      return route;
    });
  }

  Result<CacheClone> restore_as(const Caller& caller, const std::vector<std::string>& keys) {
    const CloneCacheOptions options{.keys = keys, .default_size_bytes = kCloneBytes, .ttl = 15s};
    return caller.call_root(&RootClient::clone_cache, options).map([&](const CacheClone& clone) {
      register_volume(cluster.get_volumes(), clone.route);
      return clone;
    });
  }

  // Writes `text`, which has 8 bytes, and enough further pages to store `stored_bytes`.
  Result<void> fill_and_seal(VolumeId volume_id, std::string_view text,
                             std::uint64_t stored_bytes) {
    const auto writer =
        cluster.get_operator_client().start_attach(volume_id, /*is_writer=*/true).wait_for_result();
    RAMVOL_RETURN_IF_ERROR(writer);
    const std::string filler(stored_bytes - kPageSize, 'x');
    WriteBatch batch;
    batch.add_write(kTextExtent.stream_id, 0, to_bytes(text));
    batch.add_write(kTextExtent.stream_id + 1, 0, to_bytes(filler));
    RAMVOL_RETURN_IF_ERROR(writer->start_write(std::move(batch)).wait_for_result());
    return writer->start_release(ReleaseAction::kSeal).wait_for_result();
  }

  // Runs a job that publishes the first of `keys`, and waits until its version has shrunk.
  VolumeId publish_as(const Caller& caller, const std::vector<std::string>& keys,
                      std::string_view text = "contents", std::uint64_t stored_bytes = kMiB) {
    const VolumeId volume_id = restore_as(caller, keys).value().route.volume_id;
    EXPECT_OK(fill_and_seal(volume_id, text, stored_bytes));
    EXPECT_OK(caller.call_root(&RootClient::publish_cache, keys.front(), volume_id, Duration(1h)));
    cluster.advance_time(1s);
    return volume_id;
  }

  // Runs a job that publishes nothing. Returns the text of the key's version, or "empty".
  std::string read_as(const Caller& caller, const std::string& key) {
    const VolumeRoute route = restore_as(caller, {key}).value().route;
    const Attachment job = cluster.get_operator_client()
                               .start_attach(route.volume_id, /*is_writer=*/true)
                               .wait_for_result()
                               .value();
    const std::string text =
        route.layers.empty() ? "empty" : read_layer(job, route.layers.size() - 1);
    EXPECT_OK(job.start_release(ReleaseAction::kRetire).wait_for_result());
    EXPECT_OK(caller.call_root(&RootClient::delete_volume_by_id, route.volume_id));
    return text;
  }
};

}  // namespace ramvol::sim
