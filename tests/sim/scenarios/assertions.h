// GoogleTest assertions on a Result. A failure prints the error.
#pragma once

#include <gtest/gtest.h>

#include "ramvol/error.h"

namespace ramvol::sim {

template <typename T>
testing::AssertionResult is_success(const Result<T>& result) {
  return result ? testing::AssertionSuccess()
                : testing::AssertionFailure() << format_error(result.error());
}

template <typename T>
testing::AssertionResult is_error(const Result<T>& result, ErrorCode expected_code) {
  if (!result && result.error().code == expected_code) {
    return testing::AssertionSuccess();
  }
  return testing::AssertionFailure() << "expected " << get_error_name(expected_code) << ", got "
                                     << (result ? "success" : format_error(result.error()));
}

}  // namespace ramvol::sim

#define ASSERT_OK(result) ASSERT_TRUE(::ramvol::sim::is_success(result))
#define EXPECT_OK(result) EXPECT_TRUE(::ramvol::sim::is_success(result))
#define EXPECT_ERROR(result, code) EXPECT_TRUE(::ramvol::sim::is_error(result, code))
