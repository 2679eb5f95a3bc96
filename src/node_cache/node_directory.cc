#include "node_cache/node_directory.h"

#include <algorithm>

#include "node_cache/tuning.h"

namespace ramvol {
namespace {

// The finalizer of SplitMix64. All nodes must compute the same values, which Abseil's hashes do
// not.
constexpr std::uint64_t combine_hash(std::uint64_t hash, std::uint64_t value) {
  hash = (hash ^ value) + 0x9e3779b97f4a7c15;
  hash = (hash ^ (hash >> 30)) * 0xbf58476d1ce4e5b9;
  hash = (hash ^ (hash >> 27)) * 0x94d049bb133111eb;
  return hash ^ (hash >> 31);
}

std::uint64_t compute_volume_hash(VolumeId volume_id) {
  return combine_hash(0, get_value(volume_id));
}

std::uint64_t compute_stream_hash(const ChunkKey& key) {
  return combine_hash(compute_volume_hash(key.volume_id), key.stream_id);
}

std::uint64_t get_range_index(const ChunkKey& key) {
  return key.chunk_index / node_cache_tuning::kChunksPerOwner;
}

}  // namespace

void NodeDirectory::handle_entries(Bytes entries) {
  if (!entries.empty()) {
    digest_ = compute_crc32c(entries);
    entries_.clear();
    owners_by_cell_.clear();
  }
  while (const auto entry = consume_record<NodeEntry>(entries)) {
    entries_[entry->incarnation] = *entry;
    if (entry->may_own_chunks != 0 && entry->cell != 0) {
      owners_by_cell_[entry->cell].push_back(*entry);
    }
  }
  run_waiting_tasks();
}

void NodeDirectory::run_when_loaded(const ReplicaNodes& nodes, std::function<void()> task) {
  const bool has_node =
      std::ranges::any_of(nodes, [this](Incarnation node) { return entries_.contains(node); });
  const Time now = runtime_.get_time();
  const Duration max_age =
      has_node ? node_cache_tuning::kDirectoryMaxAge : node_cache_tuning::kDirectoryMinAge;
  if (now - max_age >= request_time_ && request_entries && request_entries(digest_)) {
    request_time_ = now;
    is_loading_ = true;
  }
  if (is_loading_ && !has_node) {
    waiting_tasks_.push_back(std::move(task));
  } else {
    task();
  }
}

void NodeDirectory::check_timeout() {
  if (is_loading_ && runtime_.get_time() - node_cache_tuning::kDirectoryTimeout >= request_time_) {
    run_waiting_tasks();
  }
}

void NodeDirectory::run_waiting_tasks() {
  is_loading_ = false;
  for (const std::function<void()>& task : std::exchange(waiting_tasks_, {})) {
    task();
  }
}

const NodeEntry* NodeDirectory::find_entry(Incarnation node) const {
  const auto entry = entries_.find(node);
  return entry != entries_.end() ? &entry->second : nullptr;
}

std::uint32_t NodeDirectory::select_home_cell(VolumeId volume_id) const {
  const std::uint64_t volume_hash = compute_volume_hash(volume_id);
  const auto home = std::ranges::max_element(
      owners_by_cell_, {}, [&](const auto& cell) { return combine_hash(volume_hash, cell.first); });
  return home != owners_by_cell_.end() ? home->first : 0;
}

const NodeEntry* NodeDirectory::select_owner(const ChunkKey& key, CacheTier tier,
                                             NodePredicate is_excluded) const {
  const NodeEntry* own_entry = find_entry(own_node_);
  const std::uint32_t own_cell = own_entry != nullptr ? own_entry->cell : 0;
  const auto owners = owners_by_cell_.find(
      tier == CacheTier::kCellOwner ? own_cell : select_home_cell(key.volume_id));
  if (owners == owners_by_cell_.end()) {
    return nullptr;
  }
  const std::uint64_t range_hash = combine_hash(compute_stream_hash(key), get_range_index(key));
  const NodeEntry* best_owner = nullptr;
  for (std::uint64_t best_rank = 0; const NodeEntry& owner : owners->second) {
    const std::uint64_t rank = combine_hash(range_hash, owner.incarnation.low);
    if (rank >= best_rank && !is_excluded(owner.incarnation)) {
      best_rank = rank;
      best_owner = &owner;
    }
  }
  return best_owner;
}

// The replicas take turns along a stream, which divides a few large files more evenly than a hash.
const NodeEntry* NodeDirectory::select_replica(const ChunkKey& key, const ReplicaNodes& nodes,
                                               NodePredicate is_excluded) const {
  std::array<const NodeEntry*, ReplicaNodes().size()> replicas{};
  std::size_t replica_count = 0;
  for (const Incarnation node : nodes) {
    if (const NodeEntry* entry = find_entry(node); entry != nullptr && !is_excluded(node)) {
      replicas[replica_count++] = entry;
    }
  }
  return replica_count > 0
             ? replicas[(compute_stream_hash(key) + get_range_index(key)) % replica_count]
             : nullptr;
}

}  // namespace ramvol
