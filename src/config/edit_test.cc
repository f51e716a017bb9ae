#include "config/edit.h"

#include <gtest/gtest.h>

#include "base/error.h"

namespace abreast::config {
namespace {

std::string edited(std::string_view text, const std::optional<std::string>& value) {
  return with_key({text, "a.toml"}, "link.address", value);
}

TEST(Edit, ReplacesAValueOfSeveralLinesAndKeepsTheRest) {
  EXPECT_EQ(edited("# é\r\n[link]\r\n  address = [\r\n1,\r\n] # old\r\nkey = 'k'", "2"),
            "# é\r\n[link]\r\naddress = 2\nkey = 'k'\n");
}

TEST(Edit, AddsAKeyOrItsTable) {
  EXPECT_EQ(edited("[link]\n# address = 1\n[http]\naddress = 1\n", "2"),
            "[link]\naddress = 2\n# address = 1\n[http]\naddress = 1\n");
  EXPECT_EQ(edited("[http]\naddress = 1\n", "2"), "[http]\naddress = 1\n\n[link]\naddress = 2\n");
}

TEST(Edit, RemovesOne) {
  EXPECT_EQ(edited("[link]\naddress = 1\n", std::nullopt), "[link]\n");
  EXPECT_EQ(edited("[http]\n", std::nullopt), "[http]\n");
}

TEST(Edit, NeverChangesAnotherKey) {
  for (const char* text : {"link = {address = 1, key = 'k'}\n", "link.address = 1\n", "[link"})
    EXPECT_THROW(edited(text, "2"), Error) << text;
}

}  // namespace
}  // namespace abreast::config
