#include "job/descendant_record.h"

#include <fmt/format.h>

namespace ramvol {

std::string DescendantRecord::format_name() const {
  return fmt::format("process={:?} pid={}", std::string_view(name.data()), id);
}

}  // namespace ramvol
