#pragma once

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <iostream>

namespace abreast::support {

// Expects the assertions to fail, for that bug of docs/known-issues.md:
//
//   known_bug(81, [&] { EXPECT_EQ(pair.answer(), 7); });
//
// Whatever fails outside them fails the test. The runner reads the line that this prints.
template <typename Assertions>
void known_bug(int number, Assertions assertions) {
  testing::TestPartResultArray results;
  {
    const testing::ScopedFakeTestPartResultReporter intercepted(&results);
    assertions();
  }
  for (int index = 0; index < results.size(); ++index) {
    if (const auto& result = results.GetTestPartResult(index); result.failed()) {
      std::cout << "Known bug " << number << " showed: " << result.summary() << std::endl;
      return;
    }
  }
  std::cout << "Known bug " << number << " did not show." << std::endl;
}

}  // namespace abreast::support
