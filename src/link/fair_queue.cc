#include "link/fair_queue.h"

#include <algorithm>
#include <utility>

namespace ramvol {

bool FairQueue::acquire_turn(Flow& flow, std::uint64_t byte_count, bool is_available) {
  ClassState& own = classes_[static_cast<std::size_t>(flow.traffic_class)];
  TenantState& tenant = own.tenants[flow.tenant_id];
  const auto bytes = static_cast<std::int64_t>(byte_count);
  flow.finish_tag =
      std::min(flow.is_waiting ? flow.finish_tag : kNoTag, tenant.virtual_time + bytes);
  tenant.start_tag = std::max(tenant.start_tag, own.virtual_time - slack_bytes_);
  own.start_tag = std::max(own.start_tag, virtual_time_ - slack_bytes_);
  const std::int64_t other_tenant_tag =
      flow.tenant_id == own.first_tenant_id ? own.second_tag : own.first_tag;
  const auto precedes_own = [&](const ClassState& other) {
    return other.first_tag != kNoTag && other.start_tag + slack_bytes_ < own.start_tag;
  };
  flow.is_waiting = !is_available || flow.finish_tag > tenant.previous_min_tag + slack_bytes_ ||
                    tenant.start_tag > other_tenant_tag + slack_bytes_ ||
                    std::ranges::any_of(classes_, precedes_own);
  if (flow.is_waiting) {
    tenant.min_tag = std::min(tenant.min_tag, flow.finish_tag);
    waiting_class_ = std::max(waiting_class_, flow.traffic_class);
    return false;
  }
  tenant.virtual_time = std::max(tenant.virtual_time, flow.finish_tag);
  own.virtual_time = std::max(own.virtual_time, tenant.start_tag);
  tenant.start_tag += bytes;
  virtual_time_ = std::max(virtual_time_, own.start_tag);
  own.start_tag += bytes * FlowTuning::kClassWeights.back() / get_weight(flow.traffic_class);
  return true;
}

TrafficClass FairQueue::finish_poll() {
  std::ranges::for_each(classes_, finish_class_poll);
  return std::exchange(waiting_class_, TrafficClass::kNone);
}

void FairQueue::finish_class_poll(ClassState& state) {
  state.first_tag = state.second_tag = kNoTag;
  for (auto& [tenant_id, tenant] : state.tenants) {
    tenant.previous_min_tag = std::exchange(tenant.min_tag, kNoTag);
    if (tenant.previous_min_tag == kNoTag) {
      continue;
    }
    state.second_tag = std::min(state.second_tag, std::max(state.first_tag, tenant.start_tag));
    if (tenant.start_tag < state.first_tag) {
      state.first_tag = tenant.start_tag;
      state.first_tenant_id = tenant_id;
    }
  }
  // An idle tenant is kept only while a waiting one has yet to catch up with it. A single tenant is
  // kept too, which saves an allocation in each poll.
  if (state.tenants.size() > 1) {
    std::erase_if(state.tenants, [&](const auto& entry) {
      return entry.second.previous_min_tag == kNoTag && entry.second.start_tag <= state.first_tag;
    });
  }
}

}  // namespace ramvol
