#include "fs/tree/extended_attributes.h"

#include "fs/format/format.h"

namespace ramvol {

bool ExtendedAttributes::is_valid_name(std::string_view name) {
  return !name.empty() && name.size() <= kMaxNameBytes && name.find('\0') == std::string_view::npos;
}

const ExtendedAttributes::Values& ExtendedAttributes::get_values() const {
  static const Values kNoValues;
  return table_ ? table_->values : kNoValues;
}

const std::string* ExtendedAttributes::find_value(std::string_view name) const {
  const auto iterator = get_values().find(name);
  return iterator == get_values().end() ? nullptr : &iterator->second;
}

std::size_t ExtendedAttributes::get_record_bytes(std::string_view name) const {
  const std::string* value = find_value(name);
  return value == nullptr ? 0 : get_extended_attribute_record_size(name, *value);
}

bool ExtendedAttributes::has_space(std::string_view name, std::string_view value) const {
  return get_record_bytes() - get_record_bytes(name) +
             get_extended_attribute_record_size(name, value) <=
         kMaxExtendedAttributeBytes;
}

void ExtendedAttributes::set_value(std::string_view name, std::string_view value) {
  remove_value(name);
  if (!table_) {
    table_ = std::make_unique<Table>();
  }
  table_->values.emplace(name, value);
  table_->record_bytes += get_extended_attribute_record_size(name, value);
}

bool ExtendedAttributes::remove_value(std::string_view name) {
  const std::size_t record_bytes = get_record_bytes(name);
  if (record_bytes == 0) {
    return false;
  }
  table_->record_bytes -= record_bytes;
  table_->values.erase(name);
  if (table_->values.empty()) {
    table_.reset();
  }
  return true;
}

}  // namespace ramvol
