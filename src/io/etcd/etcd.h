// A client of etcd 3.4.
#pragma once

#include <atomic>
#include <list>
#include <memory>
#include <utility>
#include <vector>

#include "base/time.h"
#include "config/config.h"
#include "io/etcd/etcd_log.h"
#include "io/etcd/etcd_messages.h"
#include "io/etcd/http_client.h"

namespace abreast::io {

// A write is sent once, to one member, and never again: the caller settles an unknown outcome.
// That can come at once, so the caller also paces its retries. The next request avoids members that
// are busy or have failed. For one thread, except for interrupt().
//
// Only one cluster is believed: the last to which most of the endpoints were found to belong, or
// until then the first to answer. What any other says is an unknown outcome.
//
// Recalls and inspections are for each member. So if the endpoints don't name them all, as behind a
// load balancer, those go to the addresses that the members advertise. That begins after an
// inspection, and only if those addresses work from here. If they don't, shortcoming() says so.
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
  // After a request that was answered: asks all that shortcoming() needs.
  void survey();

  // Several requests at a time, in no order. wait() gives those that have finished, and may give
  // none if interrupt() was called.
  void start(uint64_t id, Request request);
  std::vector<Finished> wait();
  void interrupt() { http_.interrupt(); }

  // For any thread: the last request was turned away, for whatever reason. One that merely timed
  // out doesn't count, since further logins would only add to etcd's load.
  bool is_locked_out() const { return is_locked_out_; }
  // For any thread: a sentence on what etcd has been found to hide from a replica, or nothing.
  std::string_view shortcoming() const;

 private:
  struct Member {
    std::string url;
    Time failed_at = Time::min();  // unless it has answered since
    std::string cluster;           // as it last said
  };

  // It runs beside a write, so that a takeover waits for no further round trip.
  struct LogCheck {
    bool is_over = false;
    bool was_answered = false;
    std::function<void()> then;
  };

  struct Call {
    uint64_t id = 0;
    Request request;
    std::shared_ptr<Member> member;  // which may leave the list meanwhile
    Time started_at;
    bool logged_in = false;  // for this very call
    std::shared_ptr<LogCheck> check;
  };
  using CallPosition = std::list<Call>::iterator;

  using Members = std::vector<std::shared_ptr<Member>>;

  const Members& voters() const { return advertised_.empty() ? members_ : advertised_; }
  HttpClient::Post post_to(const std::string& url, const GatewayCall& call, Duration timeout) const;
  void ask_progress(const std::string& url, const std::function<void(bool)>& done,
                    bool may_retry = true);
  void turn_from(ProgressSource source);
  bool is_of_cluster(const EtcdProgress& progress) const;
  void check_log(Call& call);
  void follow_log(const Call& call, Reply reply);
  void call_roll(const std::string& url,
                 const std::function<void(const std::optional<EtcdRoll>&)>& done);
  void renew_roll();
  bool can_follow(const EtcdRoll& roll) const;
  void forget_roll();
  void look_for_unnamed_members(const EtcdRoll& roll);
  void inspect(CallPosition call);
  void ping(CallPosition call);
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
  Members members_;                   // the endpoints
  Members advertised_;                // empty unless they stand in for those
  std::optional<EtcdRoll> roll_;
  bool roll_is_outdated_ = false;  // the endpoints have changed, and it stands until the next
  Time roll_is_due_at_ = Time::min();
  size_t roll_calls_ = 0;  // that are unanswered
  std::atomic<bool> hides_members_ = false;
  EtcdLog log_;
  ProgressSource progress_source_ = ProgressSource::kStatus;
  std::atomic<bool> hides_log_ = false;
  Time progress_is_due_at_ = Time::min();
  std::list<Call> calls_;
  std::vector<Finished> finished_;
  HttpClient http_;
};

}  // namespace abreast::io
