#include "daemon/admin/web.h"

#include <gmock/gmock.h>

#include <atomic>

#include "daemon/admin/status_json.h"
#include "daemon/admin/trend.h"
#include "io/socket/test_network.h"
#include "io/socket/test_strangers.h"

namespace abreast::admin {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;
using ::testing::StartsWith;

class WebTest : public ::testing::Test {
 protected:
  WebTest() { io::enter_private_network(); }

  std::shared_ptr<Web> serve(const std::string& name, const config::Http& settings = {}) {
    return serve_web(settings, [this, name](std::string_view command) -> std::string {
      ++asked;
      if (stuck) throw Error("Too busy.");
      if (command == "history") return R"({"events":[]})";
      replica::Status status{.role = "primary", .serving = true};
      for (Duration held : {1000us, 1001us, 5'000'000us}) status.waits.held.add(held);
      return measures_json(status, {.name = name});
    });
  }

  static std::string get(const std::string& path, uint16_t port = 7480) {
    Descriptor socket = io::connect_to({io::kLoopback, port});
    std::string request = "GET " + path + " HTTP/1.1\r\n\r\n";
    send(socket.get(), request.data(), request.size(), MSG_NOSIGNAL);
    std::string answer;
    eventually([&] {
      bool ended = io::is_ready(socket.get(), POLLRDHUP);
      answer += io::drain(socket);
      return ended;
    });
    return answer;
  }

  static void wait_for_livez(const std::string& code, uint16_t port = 7480) {
    eventually([&] { return get("/livez", port).starts_with("HTTP/1.1 " + code); });
  }

  std::atomic<int> asked = 0;
  std::atomic<bool> stuck = false;
};

TEST_F(WebTest, ReplicasOnOneMachineTakeDifferentPorts) {
  auto first = serve("a");
  auto second = serve("b");
  wait_for_livez("200", 7481);
  EXPECT_THAT(get("/metrics", 7481), HasSubstr(R"(abreast_serving{machine="b"} 1)"));
  EXPECT_THROW(serve("c", {.address = {{io::kLoopback, 7480}}}), Error);
  EXPECT_EQ(serve("d", {.enabled = false}), nullptr);
}

TEST_F(WebTest, HistogramsAreCumulativeAndInSeconds) {
  auto web = serve("a");
  wait_for_livez("200");
  std::string text = get("/metrics");
  for (const char* bucket :
       {R"("0.0005"} 0)", R"("0.001"} 1)", R"("0.002"} 2)", R"("2.048"} 2)", R"("+Inf"} 3)"}) {
    EXPECT_THAT(text,
                HasSubstr(std::string(R"(output_hold_seconds_bucket{machine="a",le=)") + bucket));
  }
}

TEST_F(WebTest, AStuckLoopIsNotTakenForAHealthyOne) {
  auto web = serve("a");
  wait_for_livez("200");
  stuck = true;
  wait_for_livez("503");
  EXPECT_THAT(get("/readyz"), StartsWith("HTTP/1.1 503"));
  EXPECT_THAT(get("/metrics"), HasSubstr(R"(abreast_live{machine="a"} 0)"));
  EXPECT_THAT(get("/metrics"), Not(HasSubstr("abreast_serving")));
}

TEST_F(WebTest, StrangersFromManyAddressesKeepNobodyOut) {
  auto web = serve("a");
  wait_for_livez("200");
  for (const char* words : {"", "GET /met", "GET /metrics HTTP/1.1\r\n\r\n"}) {
    io::Strangers strangers({io::kLoopback, 7480}, words);
    // Counted in strangers and not in seconds, so that a busy machine slows both alike.
    int prompt = 0;
    for (int request = 0; request < 5; ++request) {
      uint64_t before = strangers.calls();
      bool answered = get("/livez").starts_with("HTTP/1.1 200");
      prompt += answered && strangers.calls() - before < 2000 ? 1 : 0;
    }
    EXPECT_GE(prompt, 3) << words;
  }
}

TEST_F(WebTest, RequestsDoNotReachTheLoop) {
  Time began = Clock::now();
  auto web = serve("a");
  for (int request = 0; request < 100; ++request) get("/page.json");
  int times = asked;
  EXPECT_LE(times, 2 + (Clock::now() - began) / 250ms);
}

TEST(TrendTest, APointTellsOnlyOfItsOwnSecond) {
  Trend trend;
  replica::Status status{.role = "primary"};
  Time now{};
  auto add_second = [&](Duration held, int responses) {
    while (responses-- > 0) status.waits.held.add(held);
    trend.add(nlohmann::json::parse(measures_json(status, {})), now += 1s, {});
  };
  add_second(100ms, 1000);
  add_second(1500us, 10);
  status.waits.held = {};  // it has become the primary anew
  add_second(3ms, 20);
  auto points = nlohmann::json::parse(trend.json());
  ASSERT_EQ(points.size(), 2U);
  EXPECT_EQ(points[0]["responses_per_s"], 10);
  EXPECT_EQ(points[0]["output_hold_p50_ms"], 1.5);
  EXPECT_EQ(points[0]["backup_lag_p50_ms"], nullptr);
  EXPECT_EQ(points[1]["responses_per_s"], 20);
}

}  // namespace
}  // namespace abreast::admin
