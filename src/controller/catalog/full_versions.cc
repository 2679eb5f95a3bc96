#include "controller/catalog/full_versions.h"

#include <algorithm>

#include "auth/authorization.h"
#include "base/error.h"
#include "control/limits.h"
#include "controller/catalog/root_space.h"

namespace ramvol {
namespace {

constexpr int kMaxFullMarkCount = 8;  // Keeps a key's record within a page.

// A first key often contains a commit id, so no later job has the same one.
std::string select_first_key_pattern(const Claims& caller, TenantId tenant_id,
                                     const std::string& first_key) {
  if (is_authorized(caller, Action::kAccessAllNames, {.tenant_id = tenant_id})) {
    return "*";
  }
  const auto pattern = std::ranges::find_if(caller.write_patterns, [&](const std::string& other) {
    return matches_pattern(other, first_key);
  });
  return pattern != caller.write_patterns.end() && pattern->size() <= kMaxVolumeNameLength
             ? *pattern
             : first_key;
}

}  // namespace

Result<void> mark_full_version(ClusterState& state, TenantId tenant_id, const Claims& caller,
                               const control::MarkFullVersionRequest& request) {
  const control::CacheRecord* current_record =
      state.get_caches().find_record({tenant_id, request.restored_key()});
  if (current_record == nullptr || current_record->volume_id() != request.version_id()) {
    return {};
  }
  control::FullVersionMark mark;
  if (request.first_key() != request.restored_key()) {
    mark.set_first_key_pattern(select_first_key_pattern(caller, tenant_id, request.first_key()));
  }
  mark.set_size_bytes(request.size_bytes());
  mark.set_is_for_no_save(request.job_kind() != control::JOB_PUBLISHING);
  control::CacheRecord record = *current_record;
  auto& marks = *record.mutable_full_marks();
  if (std::ranges::any_of(marks, [&](const control::FullVersionMark& other) {
        return other.SerializeAsString() == mark.SerializeAsString();
      })) {
    return {};
  }
  RAMVOL_RETURN_IF_ERROR(check_root_space(state, "marks of full versions"));
  if (marks.size() == kMaxFullMarkCount) {
    marks.DeleteSubrange(0, 1);
  }
  marks.Add(std::move(mark));
  state.get_caches().put_record(std::move(record));
  return {};
}

bool is_version_full(const control::CacheRecord& record, const control::CloneSource& source,
                     std::uint64_t size_bytes) {
  const std::string& first_key = get_first_key(source);
  return (source.job_kind() == control::JOB_PUBLISHING ||
          source.job_kind() == control::JOB_NO_SAVE) &&
         std::ranges::any_of(record.full_marks(), [&](const control::FullVersionMark& mark) {
           return size_bytes <= mark.size_bytes() &&
                  mark.is_for_no_save() == (source.job_kind() != control::JOB_PUBLISHING) &&
                  (first_key == record.key()
                       ? mark.first_key_pattern().empty()
                       : matches_pattern(mark.first_key_pattern(), first_key));
         });
}

}  // namespace ramvol
