// The extended attributes of one inode. An inode without any pays for one pointer.
#pragma once

#include <absl/container/btree_map.h>

#include <cstddef>
#include <memory>
#include <string>
#include <string_view>

namespace ramvol {

class ExtendedAttributes {
 public:
  using Values = absl::btree_map<std::string, std::string, std::less<>>;  // By name.

  // Returns whether a record can hold `name`.
  static bool is_valid_name(std::string_view name);

  [[nodiscard]] const Values& get_values() const;
  // Returns null if there is no attribute `name`.
  [[nodiscard]] const std::string* find_value(std::string_view name) const;
  // Returns the size of the checkpoint records of all attributes.
  [[nodiscard]] std::size_t get_record_bytes() const { return table_ ? table_->record_bytes : 0; }
  // Returns the size of the checkpoint record of `name`, or 0 if there is none.
  [[nodiscard]] std::size_t get_record_bytes(std::string_view name) const;
  // Returns whether set_value() would stay within kMaxExtendedAttributeBytes.
  [[nodiscard]] bool has_space(std::string_view name, std::string_view value) const;

  void set_value(std::string_view name, std::string_view value);
  // Returns false if there is no attribute `name`.
  bool remove_value(std::string_view name);

 private:
  struct Table {
    Values values;
    std::size_t record_bytes = 0;
  };

  std::unique_ptr<Table> table_;  // Null if it would be empty.
};

}  // namespace ramvol
