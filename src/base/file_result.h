// The result of a system call, or of an operation that answers one.
#pragma once

#include <tl/expected.hpp>

namespace ramvol {

// The error is an errno value.
template <typename T>
using FileResult = tl::expected<T, int>;

}  // namespace ramvol
