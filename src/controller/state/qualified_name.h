// A volume name or a cache key, together with the tenant in whose namespace it is.
#pragma once

#include <compare>
#include <string>

#include "base/ids.h"
#include "control/records.pb.h"

namespace ramvol {

// The names of one tenant are adjacent in this order.
struct QualifiedName {
  TenantId tenant_id{};
  std::string name;

  auto operator<=>(const QualifiedName&) const = default;
};

inline QualifiedName get_qualified_name(const control::VolumeLabel& label) {
  return {TenantId{label.tenant_id()}, label.name()};
}

inline QualifiedName get_qualified_key(const control::CacheRecord& record) {
  return {TenantId{record.tenant_id()}, record.key()};
}

}  // namespace ramvol
