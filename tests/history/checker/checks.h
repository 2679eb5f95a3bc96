// The checks of one volume's history. docs/history-checker.md defines each rule that they report.
#pragma once

#include <span>

#include "checker/history.h"
#include "checker/write_order.h"

namespace ramvol::history {

struct CheckOptions {
  // The events do not list the faults of the nodes, so errors and takeover times prove nothing.
  bool has_unlisted_faults = false;
  // A load from a mapping must see each acknowledged write, but not what another read has seen.
  bool has_unordered_mappings = false;
};

// Runs all the checks below, and counts the operations.
void check_volume(const VolumeHistory& history, std::span<const Event> events,
                  const CheckOptions& options, Report& report);

// Reads are atomic and linearizable, and no applied write is lost. `history` is a committed view.
void check_linearizability(const VolumeHistory& history, const WriteOrder& order,
                           const CheckOptions& options, Report& report);

// Writer terms are unique, and nothing that was sent after its attachment had ended succeeds.
void check_fencing(const VolumeHistory& history, const WriteOrder& order,
                   std::span<const Event> events, Report& report);

// Operations end within 10 s, fail only in an outage, and never succeed without a quorum. The API
// completes writes in the order of their submission.
void check_outcomes(const ClientHistory& client, std::span<const Event> events,
                    const CheckOptions& options, Report& report);

// After a writer is paused or killed, some writer's write is acknowledged within 10 s.
void check_takeovers(const VolumeHistory& history, std::span<const Event> events, Report& report);

}  // namespace ramvol::history
