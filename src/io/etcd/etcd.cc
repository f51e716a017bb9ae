#include "io/etcd/etcd.h"

#include <algorithm>
#include <tuple>

namespace abreast::io {
namespace {

constexpr long kSuccess = 200;
constexpr long kUnauthorized = 401;
constexpr long kNotFound = 404;
constexpr long kBadGateway = 502;

// etcd checks passwords with bcrypt, which is slow on purpose.
constexpr Duration kLoginAllowance = 1s;
// A token names a place in etcd's log, and an etcd that was restored waits for that place, where it
// should refuse the token. A login takes too long to follow each failure, such as in an election.
constexpr Duration kDoubtTokenAfter = 1500ms;
constexpr Duration kSlownessIsRememberedFor = 5s;
// A healthy member answers in a few milliseconds.
constexpr Duration kSuspiciouslySlow = 25ms;

// A recall waits for no disk and no other member, and those that hang must not crowd out the rest.
constexpr Duration kLongestRecall = 1s;

constexpr Duration kCallRollEvery = 5s;
constexpr Duration kCallFirstRollEvery = 500ms;
constexpr Duration kAskProgressEvery = 10s;
constexpr Duration kLearnLogEvery = 1s;
constexpr Duration kProgressIsToldWithin = 400ms;

// A member that has no leader then says so at once, where it would otherwise wait for one.
constexpr char kNeedsLeader[] = "Grpc-Metadata-Hasleader: true";

bool token_was_refused(const HttpClient::Response& response) {
  return response.status == kUnauthorized ||
         (response.status != kSuccess &&
          (response.body.find("auth") != std::string::npos ||
           response.body.find("user name is empty") != std::string::npos));
}

// An etcd whose authentication is off refuses every login, and takes requests without a token.
std::optional<std::string> token_in(const HttpClient::Response& response) {
  if (response.status == kSuccess) return decode_token(response.body);
  if (response.body.find("authentication is not enabled") != std::string::npos) return "";
  return std::nullopt;
}

bool password_was_refused(const HttpClient::Response& response) {
  return response.status != kSuccess &&
         response.body.find("authentication failed") != std::string::npos;
}

// As against an answer, or a refusal to give one.
bool is_unavailable(const HttpClient::Response& response) {
  return response.status == 0 || response.status >= kBadGateway;
}

// They need no login. The first request after a member's restart finds its connection dead.
HttpClient::Post get_metrics(const std::string& url, const GatewayCall& call, Duration timeout) {
  return {url + call.path, {}, call.body, timeout, /*wants_compression=*/true, /*may_repeat=*/true};
}

}  // namespace

Etcd::Etcd(const EtcdAccess& access, Duration timeout) : timeout_(timeout), http_(timeout) {
  take_up(access);
}

void Etcd::take_up(const EtcdAccess& access) {
  const auto known = std::exchange(members_, {});
  for (const std::string& url : access.endpoints) {
    auto same = std::ranges::find(known, url, [](const auto& member) { return member->url; });
    members_.push_back(same != known.end() ? *same : std::make_shared<Member>(Member{.url = url}));
  }
  if (members_ != known && roll_) {
    roll_is_outdated_ = true;
    roll_is_due_at_ = Time::min();
  }
  http_.set_tls(access.tls);
  const std::optional<GatewayCall> earlier = std::exchange(login_, std::nullopt);
  if (!access.user.empty()) login_ = encode_login(access.user, access.password);
  if (!login_ || !earlier || login_->body != earlier->body) token_.reset();
}

void Etcd::await_names() {
  std::vector<std::string> urls;
  urls.reserve(members_.size());
  for (const auto& member : members_) urls.push_back(member->url);
  http_.await_names(urls);
}

Etcd::Reply Etcd::execute(Request request) {
  await_names();
  start(0, std::move(request));
  while (true) {
    for (auto& [id, reply] : wait()) {
      if (id == 0) return std::move(reply);
    }
  }
}

void Etcd::start_recalls(const std::string& key) {
  await_names();
  for (size_t member = 0; member < members_.size(); ++member)
    start(1 + member, {.key = key, .kind = Request::Kind::kRecall, .member = member});
}

std::vector<Etcd::Reply> Etcd::recall_everywhere(const std::string& key) {
  start_recalls(key);
  std::vector<Reply> replies(members_.size());
  while (!calls_.empty()) {
    for (auto& [id, reply] : wait()) replies.at(id - 1) = std::move(reply);
  }
  return replies;
}

void Etcd::identify_cluster(const std::string& key) {
  start_recalls(key);
  while (!calls_.empty() && !is_of_most_members(cluster_)) wait();
}

void Etcd::survey() {
  renew_roll();
  while (roll_calls_ > 0 && advertised_.empty()) http_.advance();
  bool is_told = false;
  ask_progress(choose_member()->url, [&](bool) { is_told = true; });
  while (!is_told) http_.advance();
}

std::string_view Etcd::shortcoming() const {
  if (hides_members_) {
    return "arbiter.endpoints hides some of etcd's members, so a takeover that etcd delays by a "
           "second and a half would wait for an operator. Name every member there, or let this "
           "machine reach their --advertise-client-urls.";
  }
  if (hides_log_) {
    return "etcd gives this machine neither /v3/maintenance/status nor /metrics, so a restoration "
           "from a snapshot could go unnoticed. Let one of them through.";
  }
  return {};
}

void Etcd::start(uint64_t id, Request request) {
  if (calls_.size() == kMaxInFlight) {
    finished_.emplace_back(
        id, Reply{.error = "too many requests are waiting for etcd", .members = voters().size()});
    return;
  }
  if (Clock::now() > request.send_by) {
    finished_.emplace_back(id,
                           Reply{.error = "this process was held up", .members = voters().size()});
    return;
  }
  const bool inspects = request.kind == Request::Kind::kInspect;
  const bool names_member = request.is_about_process() || request.kind == Request::Kind::kRecall;
  if (names_member && request.member >= voters().size()) {
    finished_.emplace_back(id, Reply{.error = "no such member", .members = voters().size()});
    return;
  }
  std::shared_ptr<Member> member = names_member ? voters()[request.member] : choose_member();
  auto call = calls_.insert(calls_.end(), {id, std::move(request), member, Clock::now()});
  if (call->request.kind == Request::Kind::kPing) return ping(call);
  if (inspects || roll_is_outdated_ || (call->request.most_tally && !roll_)) renew_roll();
  if (inspects) return inspect(call);
  login_ && !token_ && may_log_in(call) ? log_in(call) : ask(call);
}

// It says nothing of the member's health.
void Etcd::inspect(CallPosition call) {
  http_.start(get_metrics(call->member->url, encode_request(call->request), kLongestRecall),
              [this, call](const HttpClient::Response& response) {
                Reply reply = decode_reply(call->request.kind, response.body);
                reply.members = voters().size();
                finished_.emplace_back(call->id, std::move(reply));
                calls_.erase(call);
              });
}

// Nor does this. A proxy's refusal will do for an answer.
void Etcd::ping(CallPosition call) {
  http_.start(
      {.url = call->member->url + encode_request(call->request).path, .timeout = patience()},
      [this, call](const HttpClient::Response& response) {
        finished_.emplace_back(
            call->id, Reply{.members = voters().size(), .is_complaint = !is_unavailable(response)});
        calls_.erase(call);
      });
}

void Etcd::renew_roll() {
  if (Clock::now() < roll_is_due_at_) return;
  roll_is_due_at_ = Clock::now() + (roll_ ? kCallRollEvery : kCallFirstRollEvery);
  call_roll(choose_member()->url, [this](const std::optional<EtcdRoll>& roll) {
    if (roll) look_for_unnamed_members(*roll);
  });
}

HttpClient::Post Etcd::post_to(const std::string& url, const GatewayCall& call,
                               Duration timeout) const {
  HttpClient::Post post{url + call.path, {}, call.body, timeout};
  if (token_ && !token_->empty()) post.headers.push_back("Authorization: " + *token_);
  return post;
}

void Etcd::turn_from(ProgressSource source) {
  progress_source_ =
      source == ProgressSource::kStatus ? ProgressSource::kMetrics : ProgressSource::kStatus;
}

// `done` is told whether the member answered, if only to refuse. If it won't tell in one way it is
// asked in the other, and the way that has worked is tried first from then on.
void Etcd::ask_progress(const std::string& url, const std::function<void(bool)>& done,
                        bool may_retry) {
  const ProgressSource source = progress_source_;
  const GatewayCall call = encode_progress_call(source);
  // It runs beside another request, and so may have to connect first.
  const Duration timeout = std::max(kProgressIsToldWithin, 2 * patience());
  http_.start(source == ProgressSource::kStatus ? post_to(url, call, timeout)
                                                : get_metrics(url, call, timeout),
              [=, this](const HttpClient::Response& response) {
                if (const auto progress = decode_progress(source, response.body)) {
                  hides_log_ = false;
                  if (is_of_cluster(*progress)) log_.note(*progress);
                } else if (!is_unavailable(response)) {
                  turn_from(source);
                  if (may_retry) return ask_progress(url, done, false);
                  hides_log_ = true;
                }
                done(!is_unavailable(response));
              });
}

bool Etcd::is_of_cluster(const EtcdProgress& progress) const {
  if (progress.cluster) return progress.cluster == cluster_;
  return roll_ && roll_->urls.contains(progress.member_id);
}

void Etcd::check_log(Call& call) {
  if (!call.request.checks_log || !call.request.most_tally || !log_.is_known()) return;
  call.check = std::make_shared<LogCheck>();
  ask_progress(call.member->url, [check = call.check](bool was_answered) {
    check->is_over = true;
    check->was_answered = was_answered;
    if (check->then) std::exchange(check->then, nullptr)();
  });
}

// Passes `reply` on. Only a writer with a tally, which is a replica of a pair, needs the log.
void Etcd::follow_log(const Call& call, Reply reply) {
  const bool is_done = reply.outcome == Reply::Outcome::kDone;
  if (is_done && call.request.kind == Request::Kind::kRecall && log_.is_known()) {
    return ask_progress(call.member->url, [this, id = call.id, reply](bool) mutable {
      reply.is_restored = log_.has_begun_again();
      finished_.emplace_back(id, std::move(reply));
    });
  }
  const Request& request = call.request;
  // So a pair learns of a restoration at once, and can repair it while it is still a pair.
  if (request.most_tally && reply.outcome == Reply::Outcome::kUnknown)
    progress_is_due_at_ = Time::min();
  // A refusal too can show that a swap has been made.
  if (request.most_tally && reply.value == request.new_value) {
    if (call.check && !call.check->is_over) {
      call.check->then = [this, reply, id = call.id, request, member = call.member,
                          check = std::weak_ptr(call.check)] {
        follow_log({.id = id, .request = request, .member = member, .check = check.lock()}, reply);
      };
      return;
    }
    if (call.check && !call.check->was_answered) {
      call.member->failed_at = Clock::now();
      turn_from(progress_source_);
      finished_.emplace_back(call.id, Reply{.error = "it does not say how far its log has come",
                                            .members = voters().size()});
      return;
    }
    if (log_.has_begun_again() && log_.was_last_written(request.expected_value)) {
      finished_.emplace_back(call.id, Reply{.error = "it has been restored from a snapshot",
                                            .members = voters().size(),
                                            .is_restored = true});
      return;
    }
  }
  if (is_done && !call.request.tally_key.empty()) {
    if (log_.on_written(call.request.new_value)) progress_is_due_at_ = Time::min();
    if (call.request.most_tally && Clock::now() >= progress_is_due_at_) {
      progress_is_due_at_ = Clock::now() + (log_.is_known() ? kAskProgressEvery : kLearnLogEvery);
      ask_progress(call.member->url, [](bool) {});
    }
  }
  finished_.emplace_back(call.id, std::move(reply));
}

// `done` is given nothing unless the answer is of the cluster that is believed.
void Etcd::call_roll(const std::string& url,
                     const std::function<void(const std::optional<EtcdRoll>&)>& done) {
  const HttpClient::Post post = post_to(url, encode_roll_call(), kCallRollEvery);
  ++roll_calls_;
  http_.start(post, [this, done](const HttpClient::Response& response) {
    --roll_calls_;
    const std::optional<EtcdRoll> roll = decode_roll(response.body);
    if (!roll_ && !roll && !is_unavailable(response)) hides_members_ = true;
    done(roll && roll->cluster == cluster_ ? roll : std::nullopt);
  });
}

// A member that is forced to be a cluster of its own keeps the ID, and lists only itself.
bool Etcd::can_follow(const EtcdRoll& roll) const {
  if (!roll_ || roll.urls.size() >= roll_->urls.size()) return true;
  if (roll_is_outdated_ && roll.urls.size() >= members_.size()) return true;
  const size_t kept = std::ranges::count_if(
      roll.urls, [&](const auto& listed) { return roll_->urls.contains(listed.first); });
  return 2 * kept > roll_->urls.size();
}

void Etcd::forget_roll() {
  roll_.reset();
  roll_is_outdated_ = false;
  advertised_.clear();
  roll_is_due_at_ = Time::min();
}

void Etcd::look_for_unnamed_members(const EtcdRoll& roll) {
  if (!can_follow(roll)) return;
  if (roll_ && roll_is_outdated_ && roll.urls != roll_->urls) advertised_.clear();
  roll_is_outdated_ = false;
  roll_ = roll;
  const size_t size = roll.urls.size();
  const auto is_named = [&](const auto& listed) {
    return std::ranges::any_of(members_, [&](const auto& member) {
      return std::ranges::count(listed.second, member->url) != 0;
    });
  };
  const bool are_all_named = std::ranges::all_of(roll.urls, is_named);
  if (are_all_named) advertised_.clear();
  if (size <= voters().size()) hides_members_ = false;
  if (are_all_named) return;
  // Endpoints that are as many as the members may lead to each of them, by other addresses.
  const size_t needed = size > members_.size() ? size / 2 + 1 : size;
  // A token must not travel in the clear where the endpoints have TLS.
  const std::string scheme = members_.front()->url.starts_with("https:") ? "https:" : "http:";
  auto found = std::make_shared<Members>();
  auto reached = std::make_shared<size_t>(0);
  auto unanswered = std::make_shared<size_t>(size);
  for (const auto& [id, urls] : roll.urls) {
    auto url = std::ranges::find_if(urls, [&](auto& each) { return each.starts_with(scheme); });
    found->push_back(std::make_shared<Member>(Member{.url = url == urls.end() ? "" : *url}));
    call_roll(found->back()->url, [=, this, expected = id](const std::optional<EtcdRoll>& its) {
      if (its && its->member_id == expected && ++*reached == needed) advertised_ = *found;
      if (--*unanswered == 0 || !advertised_.empty()) hides_members_ = voters().size() < size;
    });
  }
}

std::vector<Etcd::Finished> Etcd::wait() {
  if (finished_.empty()) http_.advance();
  for (Finished& each : finished_) each.second.cluster_size = roll_ ? roll_->urls.size() : SIZE_MAX;
  return std::exchange(finished_, {});
}

// Stays with a member for as long as it answers, and of those that have failed tries the one that
// has had longest to recover. But first it hears enough of them to know the cluster.
std::shared_ptr<Etcd::Member> Etcd::choose_member() {
  Time now = Clock::now();
  const bool knows_cluster = is_of_most_members(cluster_);
  return *std::ranges::min_element(members_, {}, [&](const auto& member) {
    size_t in_flight = 0;
    bool hanging = false;
    for (const Call& call : calls_) {
      if (call.member != member || call.request.is_about_process()) continue;
      ++in_flight;
      hanging |= now - call.started_at > kSuspiciouslySlow;
    }
    const bool tells_nothing_new = knows_cluster || !member->cluster.empty();
    return std::tuple(hanging, member->failed_at, tells_nothing_new, in_flight);
  });
}

bool Etcd::is_of_most_members(const std::string& cluster) const {
  auto count = std::ranges::count(members_, cluster, [](auto& member) { return member->cluster; });
  return !cluster.empty() && 2 * static_cast<size_t>(count) > members_.size();
}

// A member that was rebuilt as a cluster of its own would be a second arbiter.
bool Etcd::believes(Member& member, const std::string& cluster) {
  member.cluster = cluster;
  if (cluster != cluster_ && (cluster_.empty() || is_of_most_members(cluster))) {
    cluster_ = cluster;
    forget_roll();
  }
  return cluster == cluster_;
}

// A login takes a leader. A recall that can't have one should at least show that the member is up.
bool Etcd::may_log_in(CallPosition call) const {
  return call->request.kind != Request::Kind::kRecall || failing_since_ == Time::max();
}

// etcd goes on hashing for a client that has given up, so clients that all try again at a steady
// pace can keep it too busy to answer any. Once two have run out, only one waits, for longer.
void Etcd::log_in(CallPosition call) {
  constexpr int kMostDoublings = 4;
  if (logins_run_out_ > 1 && logins_in_flight_ > 0) {
    finished_.emplace_back(call->id, Reply{.error = "etcd is slow to check the password"});
    calls_.erase(call);
    return;
  }
  const int doublings = std::clamp(logins_run_out_ - 1, 0, kMostDoublings);
  const Duration allowed = timeout_ + kLoginAllowance * (1 << doublings);
  ++logins_in_flight_;
  http_.start({call->member->url + login_->path, {kNeedsLeader}, login_->body, allowed},
              [this, call, nearly_over = Clock::now() + allowed - timeout_ / 2](
                  const HttpClient::Response& response) {
                --logins_in_flight_;
                if (response.status != 0) logins_run_out_ = 0;
                if (response.status == 0 && Clock::now() >= nearly_over) ++logins_run_out_;
                std::optional<std::string> token = token_in(response);
                if (!token) return fail(call, response);
                token_ = std::move(token);
                call->logged_in = true;
                ask(call);
              });
}

// A takeover needs several answers in a row, so it can't afford to lose those that are a little
// late. But where etcd is prompt, one that is overdue is lost, and waiting would only delay the
// next try.
Duration Etcd::patience() const {
  return Clock::now() < slow_at_ + kSlownessIsRememberedFor ? 2 * timeout_ : timeout_;
}

void Etcd::ask(CallPosition call) {
  const bool recalls = call->request.kind == Request::Kind::kRecall;
  HttpClient::Post post = post_to(call->member->url, encode_request(call->request),
                                  recalls ? std::min(timeout_, kLongestRecall) : patience());
  if (!recalls) post.headers.emplace(post.headers.begin(), kNeedsLeader);
  http_.start(post, [this, call, token = token_](const HttpClient::Response& response) {
    if (login_ && token_was_refused(response)) {
      if (token_ == token) token_.reset();
      if (call->request.only_reads() && !call->logged_in && may_log_in(call)) return log_in(call);
    }
    if (response.status != kSuccess) return fail(call, response);
    finish(call, decode_reply(call->request.kind, response.body));
  });
  check_log(*call);
}

void Etcd::fail(CallPosition call, const HttpClient::Response& response) {
  if (response.status == 0) return finish(call, {.error = response.error});
  if (response.status == kNotFound) {
    return finish(call, {.error = "it has no JSON gateway (HTTP 404). Give etcd "
                                  "--enable-grpc-gateway=true, which is off by default if it reads "
                                  "a --config-file"});
  }
  finish(call,
         {.error = decode_error(response.body) + " (HTTP " + std::to_string(response.status) + ")",
          .is_complaint = is_members_complaint(response.body),
          .is_bad_password = password_was_refused(response)});
}

void Etcd::finish(CallPosition call, Reply reply) {
  if (reply.outcome != Reply::Outcome::kUnknown && !believes(*call->member, reply.cluster))
    reply = {.error = "it is of another cluster than the one that most endpoints were last of"};
  const bool failed = reply.outcome == Reply::Outcome::kUnknown;
  // A member that can't write may still recall.
  if (call->request.kind != Request::Kind::kRecall) {
    note_health(*call->member, failed);
    const bool timed_out = !reply.is_complaint && Clock::now() >= call->started_at + timeout_;
    if (!failed || !timed_out) is_locked_out_ = failed;
  }
  if (failed) reply.error = call->member->url + ": " + reply.error;
  if (const Time now = Clock::now(); !failed && !call->logged_in) {
    if (now > call->started_at + timeout_ / 2) slow_at_ = now;
    reply.is_late = now > call->started_at + timeout_;
  }
  reply.members = voters().size();
  follow_log(*call, std::move(reply));
  calls_.erase(call);
}

void Etcd::note_health(Member& member, bool failed) {
  const Time now = Clock::now();
  member.failed_at = failed ? now : Time::min();
  failing_since_ = failed ? std::min(failing_since_, now) : Time::max();
  if (now - kDoubtTokenAfter > failing_since_) {
    token_.reset();
    failing_since_ = now;
  }
}

}  // namespace abreast::io
