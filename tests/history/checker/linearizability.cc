// Visits the operations in the order of invocation, and gives each read the earliest state that
// real time permits. An earlier state never constrains a later operation more, so the history is
// linearizable exactly if this succeeds.
#include <fmt/format.h>

#include <algorithm>
#include <queue>

#include "checker/checks.h"

namespace ramvol::history {
namespace {

struct Operation {
  Timestamp invoke_time;
  const ClientHistory* client;
  const Record* record;
  StateIndex state;  // The state that a step produces, or that a read was found to reflect.
};

struct CompletesLater {
  bool operator()(const Operation* left, const Operation* right) const {
    return left->record->completion_time > right->record->completion_time;
  }
};

std::string format_operation(const Operation& operation) {
  return format_record(*operation.client, *operation.record);
}

std::vector<Operation> sort_operations(const VolumeHistory& history, const WriteOrder& order) {
  std::vector<Operation> operations;
  StateIndex state = 0;
  for (const Step& step : order.get_steps()) {
    ++state;
    if (step.is_certain) {
      operations.push_back({step.record->invoke_time, step.client, step.record, state});
    }
  }
  for (const ClientHistory& client : history) {
    for (const Record& record : client.records) {
      if (record.kind == OperationKind::kRead && record.has_succeeded()) {
        operations.push_back({record.invoke_time, &client, &record, 0});
      }
    }
  }
  std::ranges::sort(operations, {}, &Operation::invoke_time);
  return operations;
}

// `latest` is the operation with the highest state that completed before `read` was invoked.
StateIndex check_read(const Operation& read, const Operation* latest, const WriteOrder& order,
                      Report& report) {
  const Record& record = *read.record;
  const auto state = order.find_matching_state(record, latest == nullptr ? 0 : latest->state);
  if (!state) {
    if (order.find_matching_state(record, 0)) {
      std::string text = fmt::format("{} misses the effect or result of {}", format_operation(read),
                                     format_operation(*latest));
      if (const Step* step = order.find_overwrite(record.slots[0], record.tags[0])) {
        text += "; its first tag was replaced by " + format_record(*step->client, *step->record);
      }
      report.add_violation("stale_read", text);
    } else {
      report.add_violation("non_atomic_read", format_operation(read));
    }
    return 0;
  }
  if (*state != 0) {
    const Step& step = order.get_steps()[*state - 1];
    if (step.record->invoke_time > record.completion_time) {
      // Usually zeros in place of data: only a later discard explains them.
      report.add_violation("read_before_write",
                           fmt::format("{} is explained only by {}", format_operation(read),
                                       format_record(*step.client, *step.record)));
      return 0;
    }
  }
  if (!order.find_matching_state(record, order.find_state_at_log_index(record.version))) {
    report.add_violation("wrong_log_index", format_operation(read));
  }
  return *state;
}

}  // namespace

void check_linearizability(const VolumeHistory& history, const WriteOrder& order,
                           const CheckOptions& options, Report& report) {
  std::vector<Operation> operations = sort_operations(history, order);
  std::priority_queue<const Operation*, std::vector<const Operation*>, CompletesLater> in_flight;
  const Operation* latest = nullptr;
  const Operation* latest_write = nullptr;
  for (Operation& operation : operations) {
    while (!in_flight.empty() && in_flight.top()->record->completion_time < operation.invoke_time) {
      if (latest == nullptr || in_flight.top()->state > latest->state) {
        latest = in_flight.top();
      }
      if (in_flight.top()->record->kind != OperationKind::kRead &&
          (latest_write == nullptr || in_flight.top()->state > latest_write->state)) {
        latest_write = in_flight.top();
      }
      in_flight.pop();
    }
    if (operation.record->kind == OperationKind::kRead) {
      const auto method = static_cast<AccessMethod>(operation.record->method);
      const bool is_unordered = method == AccessMethod::kMapping && options.has_unordered_mappings;
      operation.state = check_read(operation, is_unordered ? latest_write : latest, order, report);
    } else if (latest != nullptr && latest->state >= operation.state) {
      report.add_violation("overlapping_writers",
                           fmt::format("{} was applied although it was sent after {}",
                                       format_operation(operation), format_operation(*latest)));
    }
    if (operation.record->has_succeeded()) {
      in_flight.push(&operation);
    }
  }
}

}  // namespace ramvol::history
