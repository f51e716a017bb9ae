#include "io/link/link_broker.h"

#include <gmock/gmock.h>
#include <netinet/tcp.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>

#include "io/link/link_reception.h"
#include "io/socket/test_network.h"
#include "io/socket/test_strangers.h"

namespace abreast::io {
namespace {

using testing::HasSubstr;

class Links : public testing::Test {
 protected:
  static void SetUpTestSuite() { enter_private_network(); }

  template <typename Expected>
  static Expected next(LinkBroker& broker) {
    return std::get<Expected>(*eventually([&] { return broker.poll(); }));
  }

  std::string failure_to_dial(config::SocketAddress address) {
    a_.dial(address, 9);
    auto failed = next<DialFailed>(a_);
    EXPECT_EQ(failed.attempt_id, 9U);
    return failed.reason;
  }

  TlsStream greet_b(const TlsContext& context, uint8_t channel) {
    TlsStream stream(context, connect_to(b_.address()), TlsStream::Side::kDialler);
    eventually([&] { return stream.handshake(); });
    stream.send({bytes_of(Greeting{.channel = channel})});
    stream.flush();
    return stream;
  }

  TestAuthority authority_;
  Doorbell doorbell_;
  LinkBroker a_{authority_.issue("a"), &doorbell_};
  LinkBroker b_{authority_.issue("b"), &doorbell_};
};

std::string pass(TlsStream& from, TlsStream& to, const std::string& message) {
  from.send({text_bytes(message)});
  from.flush();
  return as_text(*eventually([&] { return to.receive(); }));
}

TEST_F(Links, SimultaneousDialsEachGetTheirOwnChannels) {
  constexpr uint64_t kDials = 5;
  for (uint64_t attempt = 0; attempt < kDials; ++attempt) a_.dial(b_.address(), attempt);
  eventually([&] { return is_ready(doorbell_.fd(), POLLIN); });

  std::map<std::string, PeerLink> dialled;
  for (uint64_t count = 0; count < kDials; ++count) {
    auto [attempt, link] = next<Dialled>(a_);
    link.control.send({text_bytes(std::to_string(attempt))});
    link.control.flush();
    dialled.emplace(std::to_string(attempt), std::move(link));
  }
  for (uint64_t count = 0; count < kDials; ++count) {
    PeerLink link = next<Accepted>(b_).link;
    PeerLink& other = dialled.at(as_text(*eventually([&] { return link.control.receive(); })));
    EXPECT_EQ(pass(other.stream, link.stream, "stream"), "stream");
    EXPECT_EQ(pass(link.bulk, other.bulk, "bulk"), "bulk");
    for (size_t stream = 0; stream < kParallelStreams; ++stream) {
      EXPECT_EQ(pass(link.parallel[stream], other.parallel[stream], "stream"), "stream");
    }
  }
}

TEST_F(Links, EveryDialThatFailsSaysWhy) {
  EXPECT_EQ(failure_to_dial({kLoopback, 1}), "Connection refused");
  EXPECT_EQ(failure_to_dial(*config::SocketAddress::parse("198.18.9.1:1")),
            "Network is unreachable");
  shell(
      "ip link add void type veth peer name unheard && ip link set void up && "
      "ip link set unheard up && ip address add 198.18.9.2/24 dev void");
  EXPECT_EQ(failure_to_dial(*config::SocketAddress::parse("198.18.9.1:1")), "there was no answer");

  Descriptor frozen = listen_on({kLoopback, 0});
  EXPECT_EQ(failure_to_dial(local_address(frozen)), "the handshake timed out");
  LinkBroker stranger(TestAuthority().issue("b"), nullptr);
  EXPECT_THAT(failure_to_dial(stranger.address()), HasSubstr("certificate was refused"));
  EXPECT_FALSE(stranger.poll());
}

TEST_F(Links, SilentCallersKeepNobodyOutAndAreAllDropped) {
  std::vector<Descriptor> silent(2 * LinkReception::kMaxInLobby);
  for (Descriptor& caller : silent) caller = connect_to(b_.address());
  a_.dial(b_.address(), 1);
  EXPECT_EQ(next<Dialled>(a_).attempt_id, 1U);
  for (Descriptor& caller : silent) eventually([&] { return is_ready(caller.get(), POLLRDHUP); });
}

// What a dialler sends first.
std::string hello_of(const TlsContext& context) {
  Descriptor listener = listen_on({kLoopback, 0});
  TlsStream stream(context, connect_to(local_address(listener)), TlsStream::Side::kDialler);
  stream.handshake();
  Descriptor heard = accept_from(listener);
  eventually([&] { return is_ready(heard.get(), POLLIN); });
  return drain(heard);
}

TEST_F(Links, StrangersFromManyAddressesKeepNobodyOut) {
  std::string foreign = hello_of(TlsContext(TestAuthority().issue("x")));
  std::string overheard = hello_of(TlsContext(authority_.issue("c")));
  uint64_t attempt = 0;
  for (const std::string& words : {std::string(), foreign.substr(0, 9), foreign, overheard}) {
    SCOPED_TRACE(words.size());
    Strangers strangers(b_.address(), words);
    // As a spare does. One dial may be unlucky, if its thread is kept from running.
    int made = 0;
    for (int dial = 0; dial < 10; ++dial) {
      a_.dial(b_.address(), ++attempt);
      made += std::holds_alternative<Dialled>(*eventually([&] { return a_.poll(); })) ? 1 : 0;
    }
    EXPECT_GE(made, 5);
  }
}

Descriptor say_to(const Descriptor& listener, const std::string& words) {
  Descriptor caller = connect_to(local_address(listener));
  send(caller.get(), words.data(), words.size(), 0);
  return caller;
}

bool is_answered(const Descriptor& caller) {
  char first = 0;
  return recv(caller.get(), &first, 1, MSG_PEEK) == 1;
}

TEST_F(Links, StrangersAreAnsweredOnlyOnceTheKernelsQueueIsEmptyAndThenOneATurn) {
  TlsContext context(authority_.issue("c"));
  Descriptor listener = listen_on({kLoopback, 0});
  Descriptor peer = say_to(listener, hello_of(context));
  std::string foreign = hello_of(TlsContext(TestAuthority().issue("x")));
  std::vector<Descriptor> strangers(LinkReception::kMaxStrangers);
  for (Descriptor& stranger : strangers) stranger = say_to(listener, foreign);

  LinkReception reception(&context, &listener);
  Time now = Clock::now();
  reception.advance(now);
  ASSERT_TRUE(is_ready(listener.get(), POLLIN));
  eventually([&] { return is_answered(peer); });
  EXPECT_EQ(std::ranges::count_if(strangers, is_answered), 0);

  int turns = 0;
  eventually([&] {
    reception.advance(now);
    EXPECT_LE(std::ranges::count_if(strangers, is_answered), ++turns);
    return std::ranges::all_of(strangers, is_answered);
  });
}

TEST_F(Links, AStrangerWhoTricklesHoldsUpNoOther) {
  TlsContext context(authority_.issue("c"));
  Descriptor listener = listen_on({kLoopback, 0});
  std::string foreign = hello_of(TlsContext(TestAuthority().issue("x")));
  Descriptor trickler = say_to(listener, foreign.substr(0, 1));
  Descriptor other = say_to(listener, foreign);

  LinkReception reception(&context, &listener);
  Time now = Clock::now();
  for (size_t sent = 1; sent + 1 < foreign.size() && !is_ready(other.get(), POLLIN); ++sent) {
    send(trickler.get(), &foreign[sent], 1, MSG_NOSIGNAL);
    reception.advance(now);
  }
  EXPECT_TRUE(is_answered(other));
}

TEST_F(Links, AStrangerWhoIsCostlyToHearUsesUpATurnEvenUnanswered) {
  TlsContext context(authority_.issue("c"));
  Descriptor listener = listen_on({kLoopback, 0});
  // The start of a hello of 64 KiB, in records of one byte each.
  std::string records;
  for (char byte : std::string("\x01\x01\x00\x00", 4) + std::string(1000, 'x')) {
    records += std::string("\x16\x03\x01\x00\x01", 5) + byte;
  }
  Descriptor costly = say_to(listener, records);
  Descriptor other = say_to(listener, hello_of(TlsContext(TestAuthority().issue("x"))));

  LinkReception reception(&context, &listener);
  reception.advance(Clock::now());
  EXPECT_FALSE(is_ready(costly.get(), POLLIN));
  EXPECT_FALSE(is_ready(other.get(), POLLIN));
  reception.advance(Clock::now());
  eventually([&] { return is_answered(other); });
}

// A stranger chooses what these cost to read, and OpenSSL reads them before it asks who signed
// them.
TEST_F(Links, ACurveGivenInFullOrALongChainIsRefusedUnread) {
  TlsContext listeners(authority_.issue("c"));
  auto refusal_of = [&](const std::string& curves_form, int copies) {
    TemporaryFolder folder;
    shell(fmt::format(
        "cd {} && openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -pkeyopt "
        "ec_param_enc:{} -noenc -subj /CN=x -keyout key -out extra 2>log",
        folder.path().string(), curves_form));
    TlsContext diallers(authority_.issue("d"));
    std::unique_ptr<BIO, int (*)(BIO*)> file(BIO_new_file((folder.path() / "extra").c_str(), "r"),
                                             BIO_free);
    std::unique_ptr<X509, void (*)(X509*)> extra(
        PEM_read_bio_X509(file.get(), nullptr, nullptr, nullptr), X509_free);
    for (int copy = 0; copy < copies; ++copy) SSL_CTX_add1_chain_cert(diallers.get(), extra.get());
    Descriptor listener = listen_on({kLoopback, 0});
    TlsStream near(diallers, connect_to(local_address(listener)), TlsStream::Side::kDialler);
    TlsStream far(listeners, accept_from(listener), TlsStream::Side::kListener);
    eventually([&] { return near.handshake(), far.handshake() || far.broken(); });
    return far.broken_reason();
  };
  EXPECT_EQ(refusal_of("named_curve", 4), "");
  EXPECT_THAT(refusal_of("explicit", 1), HasSubstr("curve is not named"));
  EXPECT_THAT(refusal_of("named_curve", 10), HasSubstr("too many"));
}

// OpenSSL looks for each of its key shares among all of its groups.
TEST_F(Links, ALongHelloIsRefusedUnread) {
  TlsContext c(authority_.issue("c"));
  const std::vector<uint8_t> protocols(20 << 10, 255);  // each is its length, and so many letters
  Descriptor socket = connect_to(b_.address());
  std::unique_ptr<SSL, void (*)(SSL*)> ssl(SSL_new(c.get()), SSL_free);
  ASSERT_EQ(SSL_set_alpn_protos(ssl.get(), protocols.data(), protocols.size()), 0);
  SSL_set_fd(ssl.get(), socket.get());
  int result = 0;
  eventually([&] {
    return SSL_get_error(ssl.get(), result = SSL_connect(ssl.get())) != SSL_ERROR_WANT_READ;
  });
  take_tls_error();
  EXPECT_NE(result, 1);
}

TEST_F(Links, AKeyExchangeThatIsSlowToComputeIsRefused) {
  TlsContext c(authority_.issue("c"));
  SSL_CTX_set1_groups_list(c.get(), "ffdhe8192:P-521:P-256");
  Descriptor socket = connect_to(b_.address());
  std::unique_ptr<SSL, void (*)(SSL*)> ssl(SSL_new(c.get()), SSL_free);
  SSL_set_fd(ssl.get(), socket.get());
  eventually([&] { return SSL_connect(ssl.get()) == 1; });
  EXPECT_EQ(SSL_get_negotiated_group(ssl.get()), NID_X9_62_prime256v1);
}

class Revocation : public Links {
 protected:
  // Adds a list that names it to the authority's file, with those options of `openssl ca -gencrl`.
  void revoke(const config::Link& link, const std::string& options) {
    shell("cd " + link.authority.parent_path().string() +
          " && : >index && printf "
          "'[ca]\\ndefault_ca=x\\n[x]\\ndatabase=index\\ndefault_md=sha256\\n' >ca.cnf"
          " && ca='openssl ca -config ca.cnf -cert authority.pem -keyfile authority.key'"
          " && $ca -revoke " +
          link.certificate.string() + " 2>log && $ca -gencrl " + options +
          " -out list 2>log && cat list >>authority.pem");
  }
  std::string listeners_objection_to(const TlsContext& dialler) {
    Descriptor listener = listen_on({kLoopback, 0});
    TlsStream near(dialler, connect_to(local_address(listener)), TlsStream::Side::kDialler);
    TlsStream far(TlsContext(listeners_), accept_from(listener), TlsStream::Side::kListener);
    eventually([&] { return near.handshake(), far.handshake() || far.broken(); });
    return far.broken() ? far.broken_reason() : "";
  }

  const config::Link listeners_ = authority_.issue("c");
  const config::Link leaked_ = authority_.issue("d");
  const TlsContext thief_{leaked_};
};

TEST_F(Revocation, ACertificateThatTheAuthoritysFileRevokesIsRefused) {
  revoke(leaked_, "-crldays 1");
  EXPECT_THAT(listeners_objection_to(thief_), HasSubstr("revoked"));
  EXPECT_EQ(listeners_objection_to(TlsContext(listeners_)), "");
  EXPECT_THROW(TlsContext{leaked_}, Error);
}

TEST_F(Revocation, EndsTheLinksOfThatCertificateAndNoOthers) {  // bug 740
  TlsContext context(listeners_);
  const Descriptor listener = listen_on({kLoopback, 0});
  auto connect = [&](const TlsContext& dialler) {
    TlsStream near(dialler, connect_to(local_address(listener)), TlsStream::Side::kDialler);
    TlsStream far(context, accept_from(listener), TlsStream::Side::kListener);
    eventually([&] { return near.handshake(), far.handshake(); });
    return std::pair(std::move(near), std::move(far));
  };
  auto [thiefs, to_thief] = connect(thief_);
  auto [friends, to_friend] = connect(TlsContext(authority_.issue("e")));
  revoke(leaked_, "-crldays 1");
  context.take_up(TlsContext(listeners_));
  const uint64_t sent = to_thief.sent_bytes();
  to_thief.send({text_bytes("4111")});
  to_thief.flush();
  EXPECT_THAT(to_thief.broken_reason(), HasSubstr("revoked"));
  EXPECT_EQ(to_thief.sent_bytes(), sent);
  EXPECT_EQ(pass(to_friend, friends, "4111"), "4111");
}

TEST_F(Revocation, AListThatIsOutOfDateStillBarsThoseThatItNamesAndNoOthers) {
  revoke(leaked_, "-crl_lastupdate 20200101000000Z -crl_nextupdate 20200102000000Z");
  EXPECT_THAT(listeners_objection_to(thief_), HasSubstr("revoked"));
  EXPECT_EQ(listeners_objection_to(TlsContext(listeners_)), "");
}

TEST_F(Links, AHandshakeDoesNotGiveAwayTheAuthority) {
  TlsContext c(authority_.issue("c"));
  Descriptor socket = connect_to(b_.address());
  std::unique_ptr<SSL, void (*)(SSL*)> ssl(SSL_new(c.get()), SSL_free);
  SSL_set_fd(ssl.get(), socket.get());
  eventually([&] { return SSL_connect(ssl.get()) == 1; });  // and with no pass
  EXPECT_EQ(sk_X509_num(SSL_get_peer_cert_chain(ssl.get())), 1);
}

TEST_F(Links, EveryConnectionUsesRenoWhateverTheMachinePrefers) {
  // A namespace may prefer only what the machine allows, which may be no more than Reno.
  std::ifstream allowed("/proc/sys/net/ipv4/tcp_allowed_congestion_control");
  for (std::string name; allowed >> name;) {
    if (name != "reno") std::ofstream("/proc/sys/net/ipv4/tcp_congestion_control") << name;
  }
  LinkBroker c(authority_.issue("c"), nullptr);
  EXPECT_EQ(c.warning(), std::nullopt);
  a_.dial(c.address(), 1);
  auto check = [](const TlsStream& stream) {
    std::array<char, 17> name{};
    socklen_t size = name.size() - 1;
    getsockopt(stream.fd(), IPPROTO_TCP, TCP_CONGESTION, name.data(), &size);
    EXPECT_STREQ(name.data(), "reno");
  };
  for (const PeerLink& link : std::array{next<Dialled>(a_).link, next<Accepted>(c).link}) {
    for (const TlsStream* stream : {&link.control, &link.stream, &link.bulk}) check(*stream);
    std::ranges::for_each(link.parallel, check);
  }
}

TEST_F(Links, ASessionCannotBeCompletedWithAnotherCertificate) {
  TlsContext c(authority_.issue("c"));
  TlsContext d(authority_.issue("d"));
  TlsStream control = greet_b(c, 0);
  TlsStream stream = greet_b(c, 1);
  std::vector<TlsStream> streams;
  for (size_t channel = 3; channel < kChannels; ++channel) streams.push_back(greet_b(c, channel));
  TlsStream intruder = greet_b(d, 2);
  TlsStream bulk = greet_b(c, 2);
  PeerLink link = next<Accepted>(b_).link;
  EXPECT_EQ(link.bulk.peer_fingerprint(), link.control.peer_fingerprint());
  EXPECT_EQ(pass(bulk, link.bulk, "bulk"), "bulk");
}

TEST_F(Links, AnAddressInUseGetsOneSentence) {
  config::Link link = authority_.issue("c");
  link.address = a_.address();
  EXPECT_EQ(
      error_from([&] { LinkBroker broker(link, nullptr); }),
      "Cannot listen for other replicas on " + link.address.text() + ": Address already in use.");
}

}  // namespace
}  // namespace abreast::io
