#include "volume/repair/digest_scanner.h"

#include <isa-l/crc64.h>

#include <algorithm>
#include <vector>

#include "base/coverage.h"
#include "wire/peer_messages.h"

namespace ramvol {
namespace {

std::uint64_t compute_state_digest(const ReplicaStore& store) {
  const std::uint32_t digest =
      compute_crc32c(get_record_bytes(store.get_volume_state()),
                     compute_crc32c(get_record_bytes(*store.configuration)));
  // A replica of release 0.3.0 must get the same digest.
  return store.get_volume_state().feature_level < kGroupFeatureLevel
             ? digest
             : compute_crc32c(get_record_bytes(*store.extended_state),
                              digest ^ store.sessions.get_checksum());
}

PageVersion get_page_version(const IndexEntry& entry) {
  return {entry.get_key(), entry.write_index, entry.page_checksum};
}

std::uint64_t extend_digest(std::uint64_t digest, std::span<const PageVersion> versions) {
  return crc64_ecma_refl(digest, reinterpret_cast<const unsigned char*>(versions.data()),
                         versions.size_bytes());
}

}  // namespace

void DigestScanner::start_scan() {
  scans_.push_back({.result = {store_.get_applied_index(), compute_state_digest(store_)}});
  store_.index.set_displacement_observer(
      [this](const IndexEntry& entry) { preserve_version(entry); });
}

void DigestScanner::cancel_scans() {
  store_.index.set_displacement_observer(nullptr);
  scans_.clear();
  displaced_versions_.clear();
}

// The last scan has the highest index, and has advanced the least.
void DigestScanner::preserve_version(const IndexEntry& entry) {
  const Scan& last_scan = scans_.back();
  if (entry.write_index <= last_scan.result.index && entry.get_key() >= last_scan.next_key) {
    mark_rare_branch("volume.digest_preserves_version");
    displaced_versions_[{entry.get_key(), entry.write_index}] = {store_.get_applied_index() + 1,
                                                                 entry.page_checksum};
  }
}

std::optional<ScannedDigest> DigestScanner::advance_scan(std::size_t max_key_count) {
  Scan& scan = scans_.front();
  const LogIndex index = scan.result.index;
  std::vector<PageVersion> versions;
  PageKey end_key = kEndPageKey;

  std::size_t key_count = 0;
  store_.index.scan_entries(scan.next_key, [&](const IndexEntry& entry) {
    if (++key_count > max_key_count) {
      end_key = entry.get_key();
      return false;
    }
    if (entry.write_index <= index) {
      versions.push_back(get_page_version(entry));
    }
    return true;
  });

  const auto stored_count = static_cast<std::ptrdiff_t>(versions.size());
  key_count = 0;
  std::optional<PageKey> previous_key;
  const LogIndex next_scan_index =
      scans_.size() > 1 ? std::next(scans_.begin())->result.index : UINT64_MAX;
  for (auto item = displaced_versions_.lower_bound({scan.next_key, 0});
       item != displaced_versions_.end() && item->first.first < end_key;) {
    const auto [key, write_index] = item->first;
    const auto [displacement_index, checksum] = item->second;
    if (std::exchange(previous_key, key) != key && ++key_count > max_key_count) {
      end_key = key;
      break;
    }
    if (write_index <= index && index < displacement_index) {
      versions.push_back({key, write_index, checksum});
    }
    const bool is_needed_later = next_scan_index < displacement_index;
    item = is_needed_later ? std::next(item) : displaced_versions_.erase(item);
  }
  std::ranges::inplace_merge(versions, versions.begin() + stored_count, {}, &PageVersion::key);
  const auto slice_end = std::ranges::lower_bound(versions, end_key, {}, &PageVersion::key);
  scan.result.digest = extend_digest(scan.result.digest, {versions.begin(), slice_end});
  scan.next_key = end_key;
  if (end_key < kEndPageKey) {
    return std::nullopt;
  }

  const ScannedDigest result = scan.result;
  scans_.pop_front();
  if (scans_.empty()) {
    cancel_scans();
  }
  return result;
}

std::uint64_t compute_digest(ReplicaStore& store) {
  std::uint64_t digest = compute_state_digest(store);
  store.index.scan_entries(kFirstPageKey, [&](const IndexEntry& entry) {
    const PageVersion version = get_page_version(entry);
    digest = extend_digest(digest, {&version, 1});
    return true;
  });
  return digest;
}

}  // namespace ramvol
