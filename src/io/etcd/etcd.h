// A client of etcd 3.4.
#pragma once

#include <atomic>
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
//
// Only one cluster is believed: the last to which most of the endpoints were found to belong, or
// until then the first to answer. What any other says is an unknown outcome.
class Etcd {
 public:
  using Request = EtcdRequest;
  using Reply = EtcdReply;
  using Finished = std::pair<uint64_t, Reply>;

  static constexpr size_t kMaxInFlight = 32;  // any more are answered "unknown" at once

  // `timeout` is for each request; a login that has to come first gets a second more. While
  // etcd is slow an answer is awaited for twice as long, and then marked as late. Throws Error
  // if a configured file can't be read.
  Etcd(const config::Arbiter& arbiter, Duration timeout) : Etcd(EtcdAccess(arbiter), timeout) {}
  Etcd(const EtcdAccess& access, Duration timeout);

  // For the requests that start from now on.
  void take_up(const EtcdAccess& access);

  // These block, and are not to be mixed with start().
  Reply execute(Request request);
  // What each member remembers of `key`: see Kind::kRecall.
  std::vector<Reply> recall_everywhere(const std::string& key);
  // Asks as many members as it takes to learn which cluster is to be believed.
  void identify_cluster(const std::string& key);

  // Several requests at a time, in no order. wait() gives those that have finished, and may give
  // none if interrupt() was called.
  void start(uint64_t id, Request request);
  std::vector<Finished> wait();
  void interrupt() { http_.interrupt(); }

  // For any thread: the last request was turned away, for whatever reason. One that merely timed
  // out doesn't count, since further logins would only add to etcd's load.
  bool is_locked_out() const { return is_locked_out_; }

 private:
  struct Member {
    std::string url;
    Time failed_at = Time::min();  // unless it has answered since
    std::string cluster;           // as it last said
  };

  struct Call {
    uint64_t id = 0;
    Request request;
    std::shared_ptr<Member> member;  // which may leave the list meanwhile
    Time started_at;
    bool logged_in = false;  // for this very call
  };
  using CallPosition = std::list<Call>::iterator;

  void await_names();
  void start_recalls(const std::string& key);
  std::shared_ptr<Member> choose_member();
  bool is_of_most_members(const std::string& cluster) const;
  bool believes(Member& member, const std::string& cluster);
  bool may_log_in(CallPosition call) const;
  void log_in(CallPosition call);
  Duration patience() const;
  void ask(CallPosition call);
  void fail(CallPosition call, const HttpClient::Response& response);
  void finish(CallPosition call, Reply reply);
  void note_health(Member& member, bool failed);

  const Duration timeout_;
  std::optional<GatewayCall> login_;
  std::optional<std::string> token_;  // empty if etcd has said that it wants no login
  int logins_in_flight_ = 0;
  int logins_run_out_ = 0;  // since the last that was answered
  std::atomic<bool> is_locked_out_ = false;
  std::string cluster_;
  Time slow_at_ = Time::min();        // when an answer last took over half of the timeout
  Time failing_since_ = Time::max();  // no member has answered since
  std::vector<std::shared_ptr<Member>> members_;  // the endpoints
  std::list<Call> calls_;
  std::vector<Finished> finished_;
  HttpClient http_;
};

}  // namespace abreast::io
