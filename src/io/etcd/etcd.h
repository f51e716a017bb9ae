// A client of etcd 3.4.
#pragma once

#include <list>
#include <memory>
#include <utility>
#include <vector>

#include "base/time.h"
#include "config/config.h"
#include "io/etcd/etcd_messages.h"
#include "io/etcd/http_client.h"

namespace abreast::io {

// A write is sent once, to one member, and never again: the caller settles an unknown outcome.
// That can come at once, so the caller also paces its retries. The next request avoids members that
// are busy or have failed. For one thread, except for interrupt().
class Etcd {
 public:
  using Request = EtcdRequest;
  using Reply = EtcdReply;
  using Finished = std::pair<uint64_t, Reply>;

  static constexpr size_t kMaxInFlight = 32;  // any more are answered "unknown" at once

  // `timeout` is for each request; a login that has to come first gets a second more. Throws Error
  // if a configured file can't be read.
  Etcd(const config::Arbiter& arbiter, Duration timeout) : Etcd(EtcdAccess(arbiter), timeout) {}
  Etcd(const EtcdAccess& access, Duration timeout);

  // For the requests that start from now on.
  void take_up(const EtcdAccess& access);

  // Blocks. Not to be mixed with start().
  Reply execute(Request request);

  // Several requests at a time, in no order. wait() gives those that have finished, and may give
  // none if interrupt() was called.
  void start(uint64_t id, Request request);
  std::vector<Finished> wait();
  void interrupt() { http_.interrupt(); }

 private:
  struct Member {
    std::string url;
    Time failed_at = Time::min();  // unless it has answered since
  };

  struct Call {
    uint64_t id = 0;
    Request request;
    std::shared_ptr<Member> member;  // which may leave the list meanwhile
    Time started_at;
    bool logged_in = false;  // for this very call
  };
  using CallPosition = std::list<Call>::iterator;

  std::shared_ptr<Member> choose_member();
  void log_in(CallPosition call);
  void ask(CallPosition call);
  void fail(CallPosition call, const HttpClient::Response& response);
  void finish(CallPosition call, Reply reply);

  const Duration timeout_;
  std::optional<GatewayCall> login_;
  std::string token_;
  Time failing_since_ = Time::max();  // no member has answered since
  std::vector<std::shared_ptr<Member>> members_;
  std::list<Call> calls_;
  std::vector<Finished> finished_;
  HttpClient http_;
};

}  // namespace abreast::io
