#include "recorder/load_generator.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace ramvol::history {

LoadGenerator::LoadGenerator(Target& target, HistoryWriter& history, const LoadOptions& options)
    : target_(target),
      history_(history),
      options_(options),
      limits_(target.get_limits()),
      slot_distribution_(kSlotCount, 0, kSlotCount,
                         [&](double slot) { return std::pow(options.slot_decay, slot); }),
      previous_read_(draw_slots(true)) {}

std::vector<const Record*> LoadGenerator::run_burst(bool is_writer) {
  std::vector<const Record*> records(draw_count(limits_.max_depth));
  for (const Record*& record : records) {
    if (is_writer && draw_boolean(options_.write_share)) {
      record = &submit_write();
      // A mount's kernel copies a write before the mount refuses it.
      if (limits_.completes_writes_at_once && record->has_failed()) {
        submit_read({.slots = record->slots, .slot_count = record->slot_count});
      }
      continue;
    }
    if (!draw_boolean(0.25)) {  // A repeated read exercises the caches.
      previous_read_ = draw_slots(draw_boolean(0.5));
    }
    record = &submit_read(previous_read_);
  }
  target_.wait_for_completions();
  return records;
}

void LoadGenerator::read_all_slots() {
  for (std::size_t slot = 0; slot < kSlotCount; slot += limits_.max_slot_count) {
    Record request{.slot_count = static_cast<std::uint8_t>(limits_.max_slot_count)};
    std::iota(request.slots.begin(), request.slots.begin() + request.slot_count, slot);
    const Record& record = submit_read(request);
    target_.wait_for_completions();
    if (record.has_failed()) {
      return;
    }
  }
}

bool LoadGenerator::draw_boolean(double probability) {
  return std::bernoulli_distribution(probability)(random_);
}

std::size_t LoadGenerator::draw_count(std::size_t maximum) { return 1 + random_() % maximum; }

Record LoadGenerator::draw_slots(bool is_uniform) {
  Record record;
  const std::size_t slot_count = draw_count(limits_.max_slot_count);
  while (record.slot_count < slot_count) {
    std::size_t slot = is_uniform ? random_() % kSlotCount : slot_distribution_(random_);
    if (limits_.needs_uniform_range) {
      slot = record.slot_count == 0 ? std::min(slot, kSlotCount - slot_count)
                                    : record.slots[0] + record.slot_count;
    }
    if (std::count(record.slots.begin(), record.slots.begin() + record.slot_count, slot) == 0) {
      record.slots[record.slot_count++] = static_cast<std::uint8_t>(slot);
    }
  }
  return record;
}

const Record& LoadGenerator::submit_write() {
  Record request = draw_slots(false);
  request.kind = OperationKind::kWrite;
  request.invoke_time = read_clock();
  for (std::size_t index = 0; index < request.slot_count; ++index) {
    if (index > 0 && limits_.needs_uniform_range) {
      request.tags[index] = request.tags[0];
    } else {
      request.tags[index] = draw_boolean(options_.discard_share) ? kZeroTag : request.invoke_time;
    }
  }
  Record& record = history_.append_record(request);
  target_.submit_write(record);
  return record;
}

const Record& LoadGenerator::submit_read(Record request) {
  request.kind = OperationKind::kRead;
  request.invoke_time = read_clock();
  Record& record = history_.append_record(request);
  target_.submit_read(record);
  return record;
}

}  // namespace ramvol::history
