#include "io/etcd/etcd.h"

#include <gmock/gmock.h>

#include <future>
#include <thread>

#include "io/etcd/etcd_worker.h"
#include "io/etcd/test_etcd.h"

namespace abreast::io {
namespace {

using testing::HasSubstr;
using Kind = EtcdRequest::Kind;
using Outcome = EtcdReply::Outcome;

// For tests in which nothing is meant to time out.
constexpr Duration kPatient = 10min;

EtcdRequest read() { return {.key = "pair"}; }

EtcdRequest write(Kind kind, const std::string& value) {
  return {.key = "pair", .kind = kind, .new_value = value};
}

EtcdRequest swap(const std::string& from, int64_t least_version, const std::string& to) {
  return {"pair", Kind::kSwap, from, least_version, to};
}

std::string describe(const EtcdReply& reply) {
  if (reply.outcome == Outcome::kUnknown) return "unknown: " + reply.error;
  return fmt::format("{} {} {}", reply.outcome == Outcome::kDone ? "done" : "refused",
                     reply.value.value_or("(absent)"), reply.version);
}

void await_answer(Etcd& etcd) {
  eventually([&] { return etcd.execute(read()).outcome == Outcome::kDone; });
}

void await_member(const TestEtcd& member) {
  Etcd etcd({.endpoints = {member.url()}}, 1s);
  await_answer(etcd);
}

class Arbiter : public testing::Test {
 protected:
  Arbiter() { enter_private_network(); }
};

TEST_F(Arbiter, WritesOnlyWhenTheConditionHoldsAndAlwaysSaysWhatIsThere) {
  TestEtcd member;
  setenv("http_proxy", "http://127.0.0.1:1", 1);
  Etcd etcd({.endpoints = {member.url() + "/"}}, kPatient);
  await_answer(etcd);
  unsetenv("http_proxy");
  const std::string binary("\0\xff\"", 3);
  const std::pair<EtcdRequest, std::string> transcript[] = {
      {read(), "done (absent) 0"},
      {swap("", 0, "x"), "refused (absent) 0"},
      {write(Kind::kCreate, "a"), "done a 1"},
      {write(Kind::kCreate, "x"), "refused a 1"},
      {swap("a", 1, "bb"), "done bb 2"},
      {swap("a", 1, "x"), "refused bb 2"},
      {swap("bb", 3, "x"), "refused bb 2"},
      {swap("bb", 1, "bb"), "done bb 3"},
      {write(Kind::kOverwrite, ""), "done  4"},
      {swap("", 4, binary), "done " + binary + " 5"},
      {read(), "done " + binary + " 5"},
      {{"pair", Kind::kRemove, "x"}, "refused " + binary + " 5"},
      {{"pair", Kind::kRemove, binary}, "done (absent) 0"},
  };
  for (const auto& [request, reply] : transcript) EXPECT_EQ(describe(etcd.execute(request)), reply);
}

TEST_F(Arbiter, ListsOneFolderAndNotItsNeighbours) {
  TestEtcd member;
  Etcd etcd({.endpoints = {member.url()}}, kPatient);
  await_answer(etcd);
  for (const char* key : {"a.", "a/1", "a/2/x", "a0", "ab/1"}) {
    etcd.execute({.key = key, .kind = Kind::kOverwrite, .new_value = "v"});
  }
  std::map<std::string, std::string> expected{{"a/1", "v"}, {"a/2/x", "v"}};
  EXPECT_EQ(etcd.execute({"a/", Kind::kList}).listing, expected);
}

TEST_F(Arbiter, AWriteThatTimesOutIsUnknown) {
  TestEtcd member;
  Etcd etcd({.endpoints = {member.url()}}, 250ms);
  await_answer(etcd);
  member.pause();
  EXPECT_THAT(describe(etcd.execute(write(Kind::kOverwrite, "a"))), HasSubstr("timed out"));
  member.resume();
  await_answer(etcd);
}

TEST_F(Arbiter, AWriteIsNotSentAgainWhenAKeptAliveConnectionDiesUnderIt) {
  TestEtcd member;
  await_member(member);
  Descriptor listener = listen_on({kLoopback, 2600});
  EtcdWorker worker({.endpoints = {"http://127.0.0.1:2600"}}, kPatient, nullptr);
  worker.submit(1, read());
  Descriptor egress = accept_from(listener);
  Descriptor etcd_side = connect_to({kLoopback, 2400});
  auto relay = [](const Descriptor& from, const Descriptor& to) {
    std::string bytes = drain(from);
    send(to.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  };
  eventually([&] {
    relay(egress, etcd_side);
    relay(etcd_side, egress);
    return worker.poll();
  });

  worker.submit(2, write(Kind::kCreate, "a"));
  eventually([&] {
    relay(egress, etcd_side);
    return !drain(etcd_side).empty();
  });
  egress = Descriptor();
  EXPECT_THAT(describe(eventually([&] { return worker.poll(); })->second),
              HasSubstr("the connection was lost"));
  Etcd direct({.endpoints = {member.url()}}, kPatient);
  EXPECT_EQ(describe(direct.execute(read())), "done a 1");
}

TEST_F(Arbiter, LeavesADeadEndpointAfterOneFailure) {
  TestEtcd member;
  await_member(member);
  Etcd etcd({.endpoints = {"http://127.0.0.1:1", member.url()}}, kPatient);
  EXPECT_THAT(describe(etcd.execute(write(Kind::kCreate, "a"))),
              HasSubstr("unknown: http://127.0.0.1:1: "));
  EXPECT_EQ(describe(etcd.execute(write(Kind::kCreate, "b"))), "done b 1");
  EXPECT_EQ(describe(etcd.execute(read())), "done b 1");
}

TEST_F(Arbiter, CarriesOnThroughTheLossOfEachMemberOfThree) {
  std::array<TestEtcd, 3> members{TestEtcd(0, 3), TestEtcd(1, 3), TestEtcd(2, 3)};
  Etcd etcd({.endpoints = {members[0].url(), members[1].url(), members[2].url()}}, 250ms);
  for (TestEtcd& lost : members) {
    for (const TestEtcd& member : members) await_member(member);
    lost.pause();
    eventually(
        [&] { return etcd.execute(write(Kind::kOverwrite, "a")).outcome == Outcome::kDone; });
    lost.resume();
  }
}

TEST(EtcdMessages, AComplaintIsKnownByItsMessageAlone) {
  const std::string_view body = R"({"code":14,"message":"etcdserver: no leader"})";
  EXPECT_TRUE(is_members_complaint(body));
  EXPECT_EQ(decode_error(body), "etcdserver: no leader");
}

TEST_F(Arbiter, AProxysErrorDoesNotShowThatAMemberIsUp) {
  TestEtcd member;
  await_member(member);
  EXPECT_TRUE(Etcd({.endpoints = {member.url()}}, kPatient).execute({.key = ""}).is_complaint);
  Descriptor listener = listen_on({kLoopback, 2600});
  EtcdWorker worker({.endpoints = {"http://127.0.0.1:2600"}}, kPatient, nullptr);
  worker.submit(1, {"pair", Kind::kRecall});
  Descriptor proxy = accept_from(listener);
  eventually([&] { return !drain(proxy).empty(); });
  const std::string_view answer = "HTTP/1.1 502 Bad Gateway\r\nContent-Length: 4\r\n\r\ndown";
  send(proxy.get(), answer.data(), answer.size(), MSG_NOSIGNAL);
  const EtcdReply reply = eventually([&] { return worker.poll(); })->second;
  EXPECT_THAT(reply.error, HasSubstr("502"));
  EXPECT_FALSE(reply.is_complaint);
}

TEST_F(Arbiter, SaysSoIfItsGatewayIsOff) {  // bug 1214
  Descriptor listener = listen_on({kLoopback, 2600});
  EtcdWorker worker({.endpoints = {"http://127.0.0.1:2600"}}, kPatient, nullptr);
  worker.submit(1, {"pair", Kind::kRecall});
  Descriptor member = accept_from(listener);
  eventually([&] { return !drain(member).empty(); });
  const std::string_view answer = "HTTP/1.1 404 Not Found\r\nContent-Length: 0\r\n\r\n";
  send(member.get(), answer.data(), answer.size(), MSG_NOSIGNAL);
  EXPECT_THAT(eventually([&] { return worker.poll(); })->second.error,
              HasSubstr("--enable-grpc-gateway"));
}

TEST_F(Arbiter, ALookUpOutlivesTheRequestThatBeganIt) {  // bug 1205
  TestEtcd member;
  await_member(member);
  std::promise<void> name_server;
  const auto names = std::make_shared<NameBook>(
      [answers = name_server.get_future().share()](const std::string& host) {
        answers.wait();
        return host == "etcd.test" ? "127.0.0.1" : "";
      });
  HttpClient client(kPatient, names);
  auto ask = [&](const std::string& host, Duration timeout) {
    const std::string url = "http://" + host + member.url().substr(member.url().rfind(':'));
    std::optional<HttpClient::Response> response;
    client.start({.url = url + "/v3/maintenance/status", .body = "{}", .timeout = timeout},
                 [&](const HttpClient::Response& given) { response = given; });
    while (!response) client.advance();
    return *response;
  };
  EXPECT_EQ(ask("etcd.test", 20ms).error, "etcd.test is still being looked up");
  name_server.set_value();
  eventually([&] { return !names->find("etcd.test").addresses.empty(); });
  EXPECT_EQ(ask("etcd.test", kPatient).status, 200);
  EXPECT_EQ(ask("other.test", kPatient).error, "other.test has no address");
}

TEST_F(Arbiter, ARequestThatHangsDelaysNeitherTheNextNorDestruction) {
  TestEtcd member;
  await_member(member);
  Descriptor frozen = listen_on({kLoopback, 2600});
  Doorbell doorbell;
  Time started_at = Clock::now();
  {
    EtcdWorker worker({.endpoints = {"http://127.0.0.1:2600", member.url()}}, 2min, &doorbell);
    worker.submit(1, read());
    worker.submit(2, write(Kind::kCreate, "a"));
    eventually([&] { return is_ready(doorbell.fd(), POLLIN); });
    auto [id, reply] = worker.poll().value();
    EXPECT_EQ(id, 2U);
    EXPECT_EQ(describe(reply), "done a 1");
  }
  EXPECT_LT(Clock::now() - started_at, 50s);
}

TEST_F(Arbiter, WorkerThatFallsFarBehindDoesNotEndTheProcess) {
  EtcdWorker worker({.endpoints = {"http://127.0.0.1:2600"}}, kPatient, nullptr);
  std::vector<EtcdRequest> requests(4 * EtcdWorker::kMaxUnanswered, read());
  for (EtcdRequest& request : requests) worker.submit(1, std::move(request));
  eventually([&] { return worker.poll().has_value(); });
}

TEST_F(Arbiter, UsesTlsAndCredentialsAndRenewsItsToken) {
  TestAuthority authority;
  config::Link server = authority.issue("etcd");
  // With authentication on, the gateway refuses a client's certificate that has a common name.
  config::Link client = authority.issue("abreast", "O");
  TestEtcd member(
      0, 1, "https",
      fmt::format("--client-cert-auth --bcrypt-cost 4 --trusted-ca-file {} "
                  "--cert-file {} --key-file {}",
                  server.authority.string(), server.certificate.string(), server.key.string()));
  config::Arbiter settings{{member.url()}, client.authority, client.certificate, client.key};
  Etcd anonymous(settings, kPatient);
  await_answer(anonymous);
  std::string control = fmt::format(
      "ETCDCTL_API=3 etcdctl --command-timeout 60s --endpoints {} --cacert {} --cert {} --key {}",
      member.url(), client.authority.string(), client.certificate.string(), client.key.string());
  shell(fmt::format("({0} user add root:secret && {0} auth enable) >/dev/null 2>&1", control));
  EXPECT_EQ(anonymous.execute(read()).outcome, Outcome::kUnknown);

  TemporaryFolder folder;
  settings.user = "root";
  settings.password_file = folder.path() / "password";
  EXPECT_THAT(error_from([&] { Etcd(settings, kPatient); }), HasSubstr("password file"));
  std::ofstream(settings.password_file) << "wrong\n";
  EXPECT_THAT(Etcd(settings, kPatient).execute(read()).error, HasSubstr("authentication failed"));
  std::ofstream(settings.password_file) << "secret\n";
  Etcd etcd(settings, kPatient);
  EXPECT_EQ(describe(etcd.execute(write(Kind::kCreate, "a"))), "done a 1");

  std::string revoke_tokens = fmt::format(
      "echo secret | {} --user root:secret user passwd root --interactive=false >/dev/null",
      control);
  shell(revoke_tokens);
  EXPECT_EQ(describe(etcd.execute(read())), "done a 1");
  shell(revoke_tokens);
  EXPECT_EQ(etcd.execute(swap("a", 1, "b")).outcome, Outcome::kUnknown);
  EXPECT_EQ(describe(etcd.execute(swap("a", 1, "b"))), "done b 2");

  config::Arbiter uncertified = settings;
  uncertified.certificate.clear();
  EXPECT_EQ(Etcd(uncertified, kPatient).execute(read()).outcome, Outcome::kUnknown);
  TestAuthority other;
  settings.authority = other.issue("other").authority;
  EXPECT_THAT(Etcd(settings, kPatient).execute(read()).error, HasSubstr("certificate"));
}

TEST_F(Arbiter, LoginsThatRunOutAreAwaitedForLongerAndOneAtATime) {
  TemporaryFolder folder;
  std::ofstream(folder.path() / "slow.py") << R"(
import http.server, time
class Member(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        time.sleep(1.5 * self.path.endswith("authenticate"))
        self.wfile.write(b'HTTP/1.0 200 OK\r\n\r\n{"token": "t", "header": {"revision": "1"}}')
http.server.ThreadingHTTPServer(("127.0.0.1", 2601), Member).serve_forever()
)";
  const pid_t member =
      start_child(fmt::format("exec python3 {} 2>/dev/null", (folder.path() / "slow.py").string()));
  config::Arbiter settings{.endpoints = {"http://127.0.0.1:2601"}};
  Etcd anonymous(settings, kPatient);
  await_answer(anonymous);
  settings.user = "root";
  std::ofstream(settings.password_file = folder.path() / "password") << "secret\n";
  Etcd etcd(settings, 300ms);
  for (int tries = 0; tries < 2; ++tries)
    EXPECT_THAT(etcd.execute(read()).error, HasSubstr("timed out"));

  etcd.start(1, read());
  EXPECT_THAT(etcd.execute(read()).error, HasSubstr("slow to check the password"));
  std::vector<Etcd::Finished> finished;
  while (finished.empty()) finished = etcd.wait();
  EXPECT_EQ(finished.front().second.error, "");
  kill(member, SIGKILL);
  waitpid(member, nullptr, 0);
}

TEST(EtcdMessages, AnythingButEtcdsOwnAnswerIsUnknown) {
  for (const char* body :
       {"", "{}", "[]", "<html>", R"({"header":{}})", R"({"header":{"revision":"1"},"kvs":[]})",
        R"({"header":{"revision":"1"},"kvs":[{"version":"1","value":"!"}]})"}) {
    EXPECT_EQ(decode_reply(Kind::kRead, body).outcome, Outcome::kUnknown) << body;
    EXPECT_EQ(decode_reply(Kind::kSwap, body).outcome, Outcome::kUnknown) << body;
  }
}

}  // namespace
}  // namespace abreast::io
