#include "io/etcd/etcd.h"

#include <algorithm>
#include <tuple>

namespace abreast::io {
namespace {

constexpr long kSuccess = 200;
constexpr long kUnauthorized = 401;
constexpr long kNotFound = 404;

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

void Etcd::start(uint64_t id, Request request) {
  if (calls_.size() == kMaxInFlight) {
    finished_.emplace_back(id, Reply{.error = "too many requests are waiting for etcd"});
    return;
  }
  auto member =
      request.kind == Request::Kind::kRecall ? members_.at(request.member) : choose_member();
  auto call =
      calls_.insert(calls_.end(), {id, std::move(request), std::move(member), Clock::now()});
  login_ && !token_ && may_log_in(call) ? log_in(call) : ask(call);
}

std::vector<Etcd::Finished> Etcd::wait() {
  if (finished_.empty()) http_.advance();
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
      if (call.member != member) continue;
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
  if (cluster != cluster_ && (cluster_.empty() || is_of_most_members(cluster))) cluster_ = cluster;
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
  const GatewayCall asked = encode_request(call->request);
  HttpClient::Post post{call->member->url + asked.path,
                        {},
                        asked.body,
                        recalls ? std::min(timeout_, kLongestRecall) : patience()};
  if (!recalls) post.headers.emplace_back(kNeedsLeader);
  if (token_ && !token_->empty()) post.headers.push_back("Authorization: " + *token_);
  http_.start(post, [this, call, token = token_](const HttpClient::Response& response) {
    if (login_ && token_was_refused(response)) {
      if (token_ == token) token_.reset();
      if (call->request.only_reads() && !call->logged_in && may_log_in(call)) return log_in(call);
    }
    if (response.status != kSuccess) return fail(call, response);
    finish(call, decode_reply(call->request.kind, response.body));
  });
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
  finished_.emplace_back(call->id, std::move(reply));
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
