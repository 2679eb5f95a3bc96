#include "volume/repair/page_guard.h"

#include <spdlog/spdlog.h>

#include "base/coverage.h"
#include "base/tuning.h"

namespace ramvol {

bool PageGuard::is_intact(const IndexEntry& entry) const {
  return compute_crc32c(store_.pages.get_page(entry.page_id)) == entry.page_checksum;
}

std::optional<Bytes> PageGuard::load_page(const IndexEntry& entry) {
  if (!is_intact(entry)) [[unlikely]] {
    report_corrupt_page(entry.get_key());
    return std::nullopt;
  }
  return store_.pages.get_page(entry.page_id);
}

void PageGuard::report_corrupt_page(PageKey key) {
  if (repairs_.size() < volume_tuning::kMaxCorruptKeys &&
      repairs_.try_emplace(key, Repair{context_.raft.get_running_time()}).second) {
    mark_rare_branch("volume.corrupt_page");
    ++context_.counters.corrupt_page_count;
    repair_progress_time_ = context_.raft.get_running_time();
    spdlog::warn("volume_id={} stream_id={} page_number={} fails its checksum; repairing it",
                 store_.identity->volume_id, key.stream_id, key.page_number);
  }
}

// The requests rotate, so that pages which no member has do not block the others.
void PageGuard::request_repairs() {
  if (repairs_.lower_bound(repair_key_) == repairs_.end()) {
    repair_key_ = kFirstPageKey;
  }
  request_next_repairs(volume_tuning::kMaxRepairsPerTick);
}

void PageGuard::request_next_repairs(std::size_t max_count) {
  std::size_t request_count = 0;
  for (auto repair = repairs_.lower_bound(repair_key_);
       repair != repairs_.end() && request_count < max_count;) {
    const IndexEntry* entry = store_.index.find_entry(repair->first);
    if (entry == nullptr || is_intact(*entry)) {  // Overwritten or discarded since.
      repair = repairs_.erase(repair);
      continue;
    }
    repair_key_ = repair->first.advance(1);
    const RepairMessage request{store_.identity->volume_id, {repair->first, entry->write_index}};
    for (const Member& member : raft_state_.get_configuration().get_members()) {
      if (member.replica_id != raft_state_.get_own_id()) {
        context_.raft.runtime.send(context_.copy_links.acquire_connection(member),
                                   FrameType::kRepairRequest, {get_record_bytes(request)}, {});
      }
    }
    ++repair;
    ++request_count;
  }
}

// A replica that is not complete may hold bytes that are newer than a page's write_index.
void PageGuard::handle_repair_request(ConnectionId connection_id, const RepairMessage& request) {
  RepairMessage response = request;
  Bytes page;
  const IndexEntry* entry = store_.index.find_entry(request.version.key);
  if (store_.is_complete() && !store_.is_partly_applied() && entry != nullptr &&
      entry->write_index >= request.version.write_index) {
    response.version.write_index = entry->write_index;
    response.version.checksum = entry->page_checksum;
    page = load_page(*entry).value_or(Bytes());
  }
  context_.raft.flow.send_frame(connection_id, FrameType::kRepairResponse,
                                {get_record_bytes(response)}, {&page, 1});
}

void PageGuard::handle_repair_response(const RepairMessage& response, Bytes payload) {
  const PageVersion& version = response.version;
  const auto repair = repairs_.find(version.key);
  const IndexEntry* entry = store_.index.find_entry(version.key);
  if (repair == repairs_.end() || entry == nullptr || store_.is_partly_applied() ||
      payload.size() != kPageSize || compute_crc32c(payload) != version.checksum) {
    return;
  }
  Repair& pending = repair->second;
  if (entry->write_index == version.write_index) {
    install_page(*entry, version, payload);
    repairs_.erase(repair);
    request_next_repairs(1);
  } else if (entry->write_index < version.write_index &&
             pending.version.write_index <= entry->write_index) {
    pending.version = version;
    pending.page.assign(payload.begin(), payload.end());
  }
}

// A replica that is not complete replays entries onto pages that may be newer.
void PageGuard::install_pending_repairs() {
  std::erase_if(repairs_, [&](const auto& item) {
    const Repair& repair = item.second;
    const IndexEntry* entry =
        repair.version.write_index == store_.get_applied_index() && store_.is_complete()
            ? store_.index.find_entry(item.first)
            : nullptr;
    const bool is_due = entry != nullptr && entry->write_index == repair.version.write_index;
    if (is_due) {
      install_page(*entry, repair.version, repair.page);
    }
    return is_due;
  });
}

bool PageGuard::delays_repair(const BatchView& batch) const {
  bool is_delaying = false;
  if (!repairs_.empty()) {
    batch.visit_written_pieces([&](std::size_t /*piece_index*/, const Piece& piece) {
      const auto repair = repairs_.find(piece.key);
      // Each wait is followed by a longer time without one, since no member may have the page.
      is_delaying |= piece.length < kPageSize && repair != repairs_.end() &&
                     (context_.raft.get_running_time() - repair->second.start_time) %
                             volume_tuning::kRepairWaitInterval <
                         volume_tuning::kMaxRepairWait;
    });
  }
  return is_delaying;
}

// The repair is in place, so it also repairs the log entry that may still refer to the page.
void PageGuard::install_page(const IndexEntry& entry, const PageVersion& version, Bytes page) {
  const PageId page_id = entry.page_id;
  std::ranges::copy(page,
                    store_.pages.get_segment().modify(store_.pages.get_page(page_id)).begin());
  store_.pages.add_reference(page_id);
  store_.index.put_page(version.key, page_id, version.write_index, version.checksum);
  store_.commit();
  mark_rare_branch("volume.repaired_page");
  ++context_.counters.repaired_page_count;
  repair_progress_time_ = context_.raft.get_running_time();
  for (Verification& verification : verifications_) {
    ++verification.report.repaired_page_count;
  }
}

bool PageGuard::check_pages(PageKey& next_key, std::uint64_t& page_budget,
                            std::uint64_t& untracked_count) {
  bool is_complete = true;
  store_.index.scan_entries(std::exchange(next_key, kFirstPageKey), [&](const IndexEntry& entry) {
    if (page_budget == 0) {
      next_key = entry.get_key();
      is_complete = false;
      return false;
    }
    --page_budget;
    untracked_count += !load_page(entry) && !repairs_.contains(entry.get_key()) ? 1 : 0;
    return true;
  });
  return is_complete;
}

bool PageGuard::scrub_pages(std::uint64_t& page_budget) {
  std::uint64_t untracked_count = 0;
  return check_pages(scrub_key_, page_budget, untracked_count);
}

bool PageGuard::is_repair_advancing() const {
  return !repairs_.empty() && context_.raft.get_running_time() - repair_progress_time_ <
                                  volume_tuning::kVerifyRepairTimeout;
}

bool PageGuard::has_unrepaired_page() const {
  return std::ranges::any_of(repairs_, [&](const auto& item) {
    return context_.raft.get_running_time() - item.second.start_time >=
           volume_tuning::kVerifyRepairTimeout;
  });
}

void PageGuard::start_verification() {
  if (digest_scanner_.get_scan_count() >= volume_tuning::kMaxDigestScans) {
    return;  // The report is kMissed, so the client tries again.
  }
  const Duration now = context_.raft.get_running_time();
  repair_progress_time_ = now;
  std::erase_if(verifications_, [&](const Verification& verification) {
    return now - verification.start_time > client_tuning::kVerifyReportTimeout;
  });
  verifications_.push_back({.index = store_.get_applied_index(),
                            .report = {.page_count = store_.index.get_page_count()},
                            .end_position = {verify_position_.first + 1, verify_position_.second},
                            .start_time = now});
  digest_scanner_.start_scan();
}

void PageGuard::advance_digest() {
  // A copy replaces pages without their log entries, so the report becomes kMissed.
  if (!store_.is_complete()) {
    digest_scanner_.cancel_scans();
    std::erase_if(verifications_, std::not_fn(&Verification::has_digest));
    return;
  }
  const auto result = digest_scanner_.advance_scan(volume_tuning::kDigestedPagesPerStep);
  const auto verification =
      result ? std::ranges::find(verifications_, result->index, &Verification::index)
             : verifications_.end();
  if (verification != verifications_.end()) {
    verification->report.digest = result->digest;
    verification->has_digest = true;
  }
}

bool PageGuard::advance_verification() {
  if (digest_scanner_.get_scan_count() > 0) {
    advance_digest();
    return true;
  }
  std::uint64_t page_budget = volume_tuning::kVerifiedPagesPerStep;
  if (verifications_.empty() || verifications_.back().is_scanned ||
      (repairs_.size() + page_budget > volume_tuning::kMaxCorruptKeys && is_repair_advancing())) {
    return false;
  }
  std::uint64_t untracked_count = 0;
  verify_position_.first +=
      check_pages(verify_position_.second, page_budget, untracked_count) ? 1 : 0;
  for (Verification& verification : verifications_) {
    if (!verification.is_scanned) {
      verification.report.corrupt_page_count += untracked_count;
      verification.is_scanned = verify_position_ >= verification.end_position;
    }
  }
  return !verifications_.back().is_scanned;
}

VerifyReport PageGuard::get_verify_report(LogIndex index) const {
  const auto verification = std::ranges::find(verifications_, index, &Verification::index);
  if (verification == verifications_.end()) {
    const bool is_pending = store_.is_complete() && store_.get_applied_index() < index;
    return {.state = is_pending ? VerifyReport::State::kRunning : VerifyReport::State::kMissed};
  }
  VerifyReport report = verification->report;
  report.corrupt_page_count += repairs_.size();
  if (verification->has_digest && verification->is_scanned && !is_repair_advancing()) {
    report.state = VerifyReport::State::kComplete;
  }
  return report;
}

}  // namespace ramvol
