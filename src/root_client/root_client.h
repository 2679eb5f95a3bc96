// The client of the root group. It finds the root leader from seed addresses, follows it through
// failovers, and retries idempotently. Sans-IO and not thread-safe.
//
// Every call completes within RootClientOptions::operation_timeout, not counting the time for which
// an overloaded leader queues this client's requests, or for which this process is paused. Besides
// the errors of the operation, it can fail with:
//   kNoQuorum          no root leader answered, or it had no lease on names, and nothing changed;
//   kLost              a majority of the root voters was replaced by new anchors;
//   kUnknownOutcome    the leader failed after it had received a request that changes something;
//   kPermissionDenied  the credential was rejected, or does not allow the call. A volume's token
//                      may only call locate_volume and find_volume, for its own volume.
// No callback runs inside the call that registered it. Destroying the client drops the callbacks.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "auth/credential.h"
#include "base/feature_level.h"
#include "base/runtime.h"
#include "base/seed_addresses.h"
#include "control/control.pb.h"
#include "wire/volume_route.h"

namespace ramvol {

struct RootClientOptions {
  std::vector<Address> seed_addresses;  // Any nodes of the cluster.
  Duration operation_timeout = 8500ms;
  // Of the nodes on this machine. One of them is the preferred gateway to the root leader.
  std::vector<Address> local_node_addresses;
  // If seed_addresses comes from a file, its entries. Only the creation of a cluster needs them.
  std::vector<Seed> named_seeds;
  // The near_node of a creation that names none. It is dropped if the cluster has no such node.
  std::string default_near_node;
  bool refreshes_view = false;  // See ViewRefresher.
  // The tenant of the volumes and caches in all calls. Empty: that of the token, or else the
  // default tenant. The first such call resolves it, so a later tenant with this name is another
  // one.
  std::string tenant_name;
  // The limit for the level of a new cluster. The simulator lowers it to model an upgraded one.
  std::uint32_t max_initial_feature_level = kMaxFeatureLevel;
};

// The keys of each cache of a job. The creation of its volumes evicts other keys first.
using JobCacheKeys = std::vector<std::vector<std::string>>;

struct CreateVolumeOptions {
  std::string name;
  VolumeParameters parameters;
  std::string near_node;  // Gets the first leader if it is up and has space. Must name a node.
  // Returns the volume of that name, whatever its parameters, instead of kAlreadyExists.
  bool accepts_existing = false;
  bool possibly_incomplete = false;  // A permanent mark, for the target of a salvage.
  // Without a near_node, a node with one of these IP addresses takes its role, if there is one.
  std::vector<Address> near_addresses;
  // Makes a clone of this sealed volume. A size_bytes of 0 then means the size of the parent.
  std::string parent_name;
  std::vector<VolumeId> layer_ids;  // Instead of a parent, for the target of a salvage.
  JobCacheKeys job_caches;
  bool forbids_evictions = false;  // It fails with kNoSpace instead.
};

struct CloneCacheOptions {
  std::vector<std::string> keys;
  std::uint64_t size_bytes = 0;  // 0: that of the version, or without one default_size_bytes.
  std::uint64_t default_size_bytes = 0;
  Duration ttl{};  // Of the clone. It must leave time to publish across a failover of the root.
  std::string near_node;
  std::vector<Address> near_addresses;
  control::CacheJobKind job_kind = control::JOB_UNKNOWN;
  std::string first_key;  // The key to publish. Empty: the first of `keys`.
  JobCacheKeys job_caches;
  bool forbids_evictions = false;  // It fails with kNoSpace instead.
};

struct CreateOutputOptions {
  std::string name;  // That the publication gives it.
  // The ttl deletes the volume unless it is sealed, and is replaced by that of the publication.
  VolumeParameters parameters;
  bool replaces_existing = false;  // Otherwise an existing name is kAlreadyExists.
  bool stays_writable = false;     // The root has granted that unless the route is private.
  std::string near_node;
  std::vector<Address> near_addresses;
  JobCacheKeys job_caches;
  bool forbids_evictions = false;  // It fails with kNoSpace instead.
};

struct CacheClone {
  VolumeRoute route;
  std::optional<std::string> restored_key;  // Without it, the volume is empty and has no layers.
  std::vector<std::string> warnings;        // For the user, such as why a version was skipped.
};

// A publication that fails either part has no effect, and its error is kBusy.
struct PublicationCondition {
  // The root waits up to ControlTuning::kMaxPrecedingOutputWait for this output's publication,
  // which must already be requested. Needs kPublicationConditionFeatureLevel. 0: none.
  VolumeId preceding_output_id{};
  // Optional. It is checked before each attempt, unless an earlier one may have taken effect.
  std::function<bool()> is_cancelled;
};

struct VolumeUpdate {
  std::optional<std::uint64_t> size_bytes;
  std::optional<Duration> ttl;  // Zero removes it.
  bool is_salvage = false;
};

// Without a volume_id, the token is for RootClientOptions::tenant_name, or for the caller's tenant.
struct CreateTokenOptions {
  std::optional<VolumeId> volume_id;
  bool is_read_only = false;  // Only with a volume_id.
  Duration ttl{};             // 0: 24 hours for a tenant, and no expiry for a volume.
  std::vector<std::string> read_patterns;
  std::vector<std::string> write_patterns;
};

struct IssuedToken {
  Credential credential;
  VolumeRoute route;  // Of a token for one volume.
};

class RootClient : public VolumeLocator {
 public:
  // Performs no I/O until the first call.
  RootClient(Runtime& runtime, RootClientOptions options);
  ~RootClient() override;

  // Creates a cluster from the nodes at the seed addresses, which must be at least 3 and must all
  // answer. Succeeds once all of them are up, so that volumes can be created. Fails with
  // kAlreadyExists if one of them belongs to a cluster. Other nodes join through their own seeds.
  // Each of its four steps has operation_timeout.
  void init_cluster(Callback<ClusterId> callback);

  // The same, with cells of about `cell_size` nodes; 0 is the default. kMaxNodeCount gives random
  // placement, which rebuilds a node a third sooner and loses fewer volumes to a second
  // failure. It is off because a node then has four times the connections, and six times as many
  // pairs of failures lose a volume. Choose it if links are slow (journal/design/placement.md).
  void init_cluster_with_cell_size(std::uint32_t cell_size, Callback<ClusterId> callback);

  // Replaces a root group that has lost its majority by a new one, which rebuilds its records from
  // the nodes' reports. Fails with kInvalidArgument if a root leader answers. Returns the new
  // epoch. Waits for a leader first, so it takes more than operation_timeout.
  // Fails with kNoQuorum unless most grantors of the old root's lease answer, or were replaced.
  void recover_root(Callback<std::uint64_t> callback);
  // With `is_forced`, also without that majority. The old voters and the silent nodes must be
  // stopped for good.
  void start_root_recovery(bool is_forced, Callback<std::uint64_t> callback);

  // Succeeds once all three replicas exist. The limits are in control/limits.h.
  void create_volume(const CreateVolumeOptions& options, Callback<VolumeRoute> callback);
  void delete_volume(const std::string& name, Callback<void> callback);
  // Also succeeds if the volume is already deleted.
  void delete_volume_by_id(VolumeId volume_id, Callback<void> callback);

  // Succeeds once every replica has the new parameters. The ttl counts from the last attachment.
  void update_volume(VolumeId volume_id, const VolumeUpdate& update, Callback<void> callback);
  // Clones the version of the first key that has a usable one, under a generated name.
  void clone_cache(const CloneCacheOptions& options, Callback<CacheClone> callback);
  // Points `key` at the sealed volume. A repetition succeeds, and does not move the key again.
  // Fails with kNotFound if the clone's first or restored key was deleted after its creation.
  void publish_cache(const std::string& key, VolumeId volume_id, Duration key_ttl,
                     Callback<void> callback);
  void publish_cache_if(const std::string& key, VolumeId volume_id, Duration key_ttl,
                        PublicationCondition condition, Callback<void> callback);

  // Creates an empty private volume with a generated name. See docs/design/private-volumes.md.
  void create_output(const CreateOutputOptions& options, Callback<VolumeRoute> callback);

  // Gives the sealed output its `name`, and a `ttl` that counts from now. kAlreadyExists means that
  // the name has changed since the creation, and that the output is deleted. After any error but
  // kUnknownOutcome, this call has not published the output and never will.
  void publish_output(const std::string& name, VolumeId volume_id, Duration ttl,
                      Callback<void> callback);
  void delete_cache(const std::string& key, Callback<void> callback);
  // Fails with kAlreadyExists if `key` was published after the creation of `clone_id`.
  void delete_restored_version(const std::string& key, VolumeId clone_id, Callback<void> callback);
  // Needs kFullVersionFeatureLevel. See controller/catalog/full_versions.h.
  void mark_full_version(const control::MarkFullVersionRequest& mark, Callback<void> callback);
  // Ordered by key.
  void list_caches(Callback<std::vector<control::CacheSummary>> callback);

  // An empty `quota_bytes` is unlimited.
  void create_tenant(const std::string& name, std::optional<std::uint64_t> quota_bytes,
                     Callback<control::TenantSummary> callback);
  void update_tenant(const std::string& name, std::optional<std::uint64_t> quota_bytes,
                     Callback<control::TenantSummary> callback);
  // Fails with kBusy while the tenant has volumes or caches.
  void delete_tenant(const std::string& name, Callback<void> callback);
  void find_tenant(const std::string& name, Callback<control::TenantSummary> callback);
  // Ordered by name. A tenant's token gets only its own.
  void list_tenants(Callback<std::vector<control::TenantSummary>> callback);

  void find_volume(const std::string& name, Callback<VolumeRoute> callback);
  void locate_volume(VolumeId volume_id, Callback<VolumeRoute> callback) override;
  [[nodiscard]] Configuration get_root_configuration() const override;

  // Asks the replicas, so the answer is current. Succeeds for a volume in any state.
  void get_volume_info(const std::string& name, Callback<control::VolumeSummary> callback);

  // Ordered by name, from the nodes' latest reports. Fetches pages of 200 volumes, each with its
  // own timeout.
  void list_volumes(Callback<std::vector<control::VolumeSummary>> callback);

  // Asks the nodes, so the answer is current. Ordered by name, with node-2 before node-10.
  void list_nodes(Callback<std::vector<control::NodeSummary>> callback);

  // The same nodes from their latest heartbeats, with counters and without daemon_path.
  void list_node_counters(Callback<std::vector<control::NodeSummary>> callback);

  void get_status(Callback<control::ClusterStatus> callback);

  // Starts, or with is_draining=false stops, moving every replica off the node. Returns at once;
  // the drain is complete when list_nodes shows replica_count=0.
  void drain_node(const std::string& name, bool is_draining, Callback<void> callback);

  // Declares the node's memory gone for good. Fails with kBusy if the node is up and has replicas.
  void remove_node(const std::string& name, Callback<void> callback);

  // The same for the nodes of which a recovered root knows only the count.
  void remove_unknown_nodes(Callback<void> callback);

  // Lets a recovered root give new volumes the names that volumes on silent nodes may have.
  void release_names(Callback<void> callback);

  // Starts a rolling upgrade to the binary at the absolute `daemon_path` of each node, and returns
  // its id. The root group carries it out; ClusterStatus::upgrade shows the progress. Fails with
  // kBusy while another upgrade is running.
  void start_upgrade(const std::string& daemon_path, double nodes_per_second,
                     Callback<std::uint64_t> callback);
  void cancel_upgrade(Callback<void> callback);
  // One step towards the highest feature level. Repeat it until every node is marked.
  void finalize_upgrade(Callback<control::Finalization> callback);

  // These four are in access_calls.cc.

  void create_token(const CreateTokenOptions& options, Callback<IssuedToken> callback);
  // Ordered by id.
  void list_tokens(Callback<std::vector<control::TokenSummary>> callback);
  // Succeeds once every node that could serve the token has closed its connections. After 10 s it
  // fails with kUnknownOutcome and names the other nodes, which the revocation still reaches later.
  void revoke_token(TokenId token_id, Callback<void> callback);
  // Succeeds once every node refuses the previous secret, and returns the id of the interim token.
  // The runtime must fall back to `new_secret`. After 30 s it fails like revoke_token().
  void rotate_secret(const Key& new_secret, bool revokes_tokens, Callback<TokenId> callback);

  // Adds nodes through which to find the root, such as the members of a VolumeRoute.
  void add_addresses(const std::vector<Address>& addresses);

  // Confirms the leader now, if a request that changes something would first have to.
  void prepare_request();
  // For the duration of calls: the time without this process's pauses during them.
  [[nodiscard]] Time get_running_time();
  // Returns when the leader has last answered, or has said that it is working through a backlog.
  [[nodiscard]] Time get_contact_time() const;
  // Returns a lower bound of the cluster's level, from the answers so far.
  [[nodiscard]] std::uint32_t get_known_feature_level() const;

  // Sends `request` without validating it. Its timeout counts from `start_time`.
  void send_request(control::Request request, Time start_time,
                    Callback<control::Response> callback);

 private:
  class Implementation;

  void request_volume(const CreateVolumeOptions& options, Callback<VolumeRoute> callback);
  void request_cache_clone(const CloneCacheOptions& options, Callback<CacheClone> callback);
  void request_output(const CreateOutputOptions& options, Callback<VolumeRoute> callback);
  [[nodiscard]] Runtime& get_runtime() const;
  void list_remaining_tokens(std::uint64_t previous_id, std::vector<control::TokenSummary> tokens,
                             Callback<std::vector<control::TokenSummary>> callback);
  // Repeats `request` until its change has reached all nodes.
  void await_propagation(const control::Request& request, Time deadline, bool is_stored,
                         Callback<control::Propagation> callback);

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace ramvol
