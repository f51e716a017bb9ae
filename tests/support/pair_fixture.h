// For tests that start from a protected pair: A is the primary, and one client has been answered.
#pragma once

#include <gtest/gtest.h>

#include "support/scripted_pair.h"

namespace abreast::support {

// A silence is borne for this much longer than `peer_timeout`, since it may be a hiccup.
inline constexpr Duration kGrace = 70ms;

class PairFixture : public ::testing::Test {
 protected:
  explicit PairFixture(replica::Settings settings = {}) : pair(std::move(settings)) {}

  void SetUp() override {
    ASSERT_TRUE(pair.run_until_protected());
    client = &pair.connect();
    ASSERT_EQ(ask("hi"), "hi");
    client_had_ = client->received.size();
  }

  ScriptedEnvironment& a() { return pair.machine('A'); }
  ScriptedEnvironment& b() { return pair.machine('B'); }
  void send(std::string_view text) { pair.send(*client, text); }
  std::string ask(std::string_view text) { return pair.ask(*client, text); }
  // Since the test began.
  std::string received() const { return client->received.substr(client_had_); }

  bool serves_within(char name, Duration limit) {
    return pair.run_until([&] { return pair.machine(name).status().serving; }, limit);
  }
  bool receives_within(const std::string& text, Duration limit) {
    return pair.run_until([&] { return received() == text; }, limit);
  }

  ScriptedPair pair;
  Client* client = nullptr;

 private:
  size_t client_had_ = 0;
};

}  // namespace abreast::support
