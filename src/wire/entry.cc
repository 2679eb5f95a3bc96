#include "wire/entry.h"

#include "base/feature_level.h"
#include "wire/batch.h"
#include "wire/configuration.h"
#include "wire/reader_session.h"

namespace ramvol {

bool is_valid_entry(const EntryHeader& header, Bytes body, std::size_t payload_bytes) {
  if (header.kind == EntryKind::kWrite) {
    return BatchView::is_valid(body, header.operation_count, payload_bytes);
  }
  if (header.kind == EntryKind::kReaderSession) {
    return body.size() == sizeof(SessionRecord) && header.operation_count == 0 &&
           payload_bytes == 0;
  }
  if (header.kind > EntryKind::kLapse || header.operation_count != 0 || payload_bytes != 0) {
    return false;
  }
  if (header.kind == EntryKind::kFeatureLevel) {
    return body.empty() && header.argument >= kGroupFeatureLevel &&
           header.argument <= kMaxFeatureLevel;
  }
  if (header.kind == EntryKind::kConfiguration) {
    return consume_configuration(body) && body.empty();
  }
  if (header.kind == EntryKind::kRenewal) {
    return body.size() == sizeof(Duration);
  }
  return body.size() <= (header.kind == EntryKind::kGrant ? kMaxHolderNameBytes : 0);
}

}  // namespace ramvol
