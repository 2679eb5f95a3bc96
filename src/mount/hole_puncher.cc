#include "mount/hole_puncher.h"

#include <algorithm>
#include <cerrno>
#include <climits>
#include <utility>

namespace ramvol {
namespace {

// The probe needs the lock of the root directory, whose holder may be waiting for the file's lock
// in order to unlink or rename it.
constexpr Duration kProbeLookupTimeout = 500ms;

}  // namespace

void HolePuncher::punch_hole(const Caller& caller, InodeId inode_id, std::uint64_t offset,
                             std::uint64_t length, FileCallback<FileStatus> callback) {
  if (offset + length > kMaxFileBytes) {
    callback(tl::unexpected(EFBIG));
    return;
  }
  const auto probe_state = std::make_shared<std::atomic<ProbeState>>(ProbeState::kLookingUp);
  holes_[inode_id] = {.caller = caller,
                      .offset = offset,
                      .end = offset + length,
                      .callback = std::move(callback),
                      .probe_state = probe_state,
                      .deadline = loop_.get_time() + kProbeLookupTimeout};
  probes_.submit_task(
      [inode_id, probe_state](InodeProbe& probe) {
        return probe.drop_pages_if(inode_id, /*max_refresh_count=*/INT_MAX,
                                   [&] { return end_lookup(*probe_state, ProbeState::kHasFile); });
      },
      [this, inode_id, probe_state](int error) {
        if (Hole* hole = find_hole(inode_id, probe_state)) {
          hole->probe_error = error;
          complete_if_ready(inode_id);
        }
      });
}

bool HolePuncher::end_lookup(std::atomic<ProbeState>& state, ProbeState new_state) {
  ProbeState expected = ProbeState::kLookingUp;
  return state.compare_exchange_strong(expected, new_state);
}

HolePuncher::Hole* HolePuncher::find_hole(InodeId inode_id, const SharedProbeState& probe_state) {
  const auto entry = holes_.find(inode_id);
  return entry != holes_.end() && entry->second.probe_state == probe_state ? &entry->second
                                                                           : nullptr;
}

void HolePuncher::commit_hole(InodeId inode_id) {
  const auto entry = holes_.find(inode_id);
  if (entry == holes_.end() || *entry->second.probe_state != ProbeState::kHasFile ||
      std::exchange(entry->second.is_committed, true)) {
    return;
  }
  Hole& hole = entry->second;
  file_system_.allocate_range(hole.caller, inode_id, hole.offset, hole.end - hole.offset,
                              AllocateMode::kPunchHole,
                              [this, inode_id, &hole](const FileResult<FileStatus>& result) {
                                hole.result = result;
                                complete_if_ready(inode_id);
                              });
}

// The holder of the root directory's lock may instead be waiting for a failover, so the first
// timeout only waits until the volume answers.
void HolePuncher::handle_timeout(InodeId inode_id) {
  Hole& hole = holes_.at(inode_id);
  hole.deadline = kNever;
  if (!std::exchange(hole.has_awaited_volume, true)) {
    const auto restart_timer = [this, inode_id, probe_state = hole.probe_state](const auto&) {
      if (Hole* hole = find_hole(inode_id, probe_state)) {
        hole->deadline = loop_.get_time() + kProbeLookupTimeout;
        loop_.wake();
      }
    };
    file_system_.get_status(
        hole.caller, kRootInodeId, [this, restart_timer](const FileResult<FileStatus>& status) {
          status ? file_system_.await_changes(restart_timer) : restart_timer(status);
        });
  } else if (end_lookup(*hole.probe_state, ProbeState::kCancelled)) {
    hole.probe_error = EINTR;
    complete_if_ready(inode_id);
  }
}

void HolePuncher::complete_if_ready(InodeId inode_id) {
  if (const Hole& hole = holes_.at(inode_id);
      hole.probe_error && (hole.result || !hole.is_committed)) {
    const Hole completed = std::move(holes_.extract(inode_id).mapped());
    completed.callback(*completed.probe_error == 0 ? completed.result.value()
                                                   : tl::unexpected(*completed.probe_error));
  }
}

Bytes HolePuncher::apply_hole(InodeId inode_id, std::uint64_t offset, Bytes data) {
  const auto entry = holes_.find(inode_id);
  if (entry == holes_.end() || !entry->second.is_committed ||
      (entry->second.result && !*entry->second.result)) {
    return data;
  }
  const std::uint64_t data_end = offset + data.size();
  const std::uint64_t first = std::clamp(entry->second.offset, offset, data_end);
  const std::uint64_t end = std::clamp(entry->second.end, offset, data_end);
  buffer_.assign(data.begin(), data.end());
  std::ranges::fill(std::span(buffer_).subspan(first - offset, end - first), std::byte{0});
  return buffer_;
}

Time HolePuncher::poll() {
  Time next_time = kNever;
  for (auto entry = holes_.begin(); entry != holes_.end();) {
    auto& [inode_id, hole] = *entry++;
    if (loop_.get_time() < hole.deadline) {
      next_time = std::min(next_time, hole.deadline);
    } else {
      handle_timeout(inode_id);
    }
  }
  return next_time;
}

}  // namespace ramvol
