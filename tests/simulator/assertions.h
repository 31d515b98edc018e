#pragma once

#include <gtest/gtest.h>

#include "base/result.h"

namespace gyrefs {

template <typename StatusOrResult>
testing::AssertionResult is_ok(const StatusOrResult& result) {
  return result.ok() ? testing::AssertionSuccess() : testing::AssertionFailure() << get_status(result);
}

}  // namespace gyrefs

// GoogleTest's ASSERT macros use `return`. These are for coroutines that return Task<>.
#define CO_ASSERT_TRUE(...)                                             \
  do {                                                                  \
    const testing::AssertionResult assertion_result(__VA_ARGS__);       \
    if (!assertion_result) {                                            \
      ADD_FAILURE() << #__VA_ARGS__ ": " << assertion_result.message(); \
      co_return;                                                        \
    }                                                                   \
  } while (false)
#define CO_ASSERT_EQ(actual, expected) \
  CO_ASSERT_TRUE(testing::internal::EqHelper::Compare(#actual, #expected, actual, expected))

// The argument is a Status or a Result.
#define CO_ASSERT_OK(...) CO_ASSERT_TRUE(::gyrefs::is_ok(__VA_ARGS__))
#define ASSERT_OK(...) ASSERT_TRUE(::gyrefs::is_ok(__VA_ARGS__))
#define EXPECT_OK(...) EXPECT_TRUE(::gyrefs::is_ok(__VA_ARGS__))
#define EXPECT_ERROR(code, ...) \
  EXPECT_EQ(::gyrefs::get_error_code(::gyrefs::get_status(__VA_ARGS__)), ::gyrefs::ErrorCode(code))
