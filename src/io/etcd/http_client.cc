#include "io/etcd/http_client.h"

#include <arpa/inet.h>
#include <curl/curl.h>
#include <sys/socket.h>

#include <utility>

#include "base/check.h"

namespace abreast::io {
namespace {

constexpr size_t kMaxResponseBytes = 16 << 20;  // a fleet's listing takes 2 KiB a pair
constexpr long kMaxIdleConnections = 16;
constexpr int kLongestSleepMs = 60'000;  // libcurl shortens it to its next deadline
constexpr int kLookForAddressEveryMs = 2;
constexpr Duration kLongestLookUp = 12s;  // two name servers of three are down

long whole_milliseconds(Duration duration) {
  return std::chrono::ceil<std::chrono::milliseconds>(duration).count();
}

size_t keep_body(char* data, size_t, size_t size, void* target) {
  auto& body = *static_cast<std::string*>(target);
  if (body.size() + size > kMaxResponseBytes) return 0;
  body.append(data, size);
  return size;
}

// When a kept-alive connection dies without an answer, libcurl quietly sends the request again. A
// swap that had been applied would then be reported as refused.
int allow_only_once(void* already_sent, char*, char*, int, int) {
  bool again = std::exchange(*static_cast<bool*>(already_sent), true);
  return again ? CURL_PREREQFUNC_ABORT : CURL_PREREQFUNC_OK;
}

// The guest must not inherit a connection to the arbiter.
curl_socket_t open_private_socket(void*, curlsocktype, curl_sockaddr* address) {
  return socket(address->family, address->socktype | SOCK_CLOEXEC, address->protocol);
}

void set_transport(CURL* easy) {
  curl_easy_setopt(easy, CURLOPT_PROTOCOLS_STR, "http,https");
  curl_easy_setopt(easy, CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});
  curl_easy_setopt(easy, CURLOPT_PROXY, "");
  curl_easy_setopt(easy, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(easy, CURLOPT_OPENSOCKETFUNCTION, open_private_socket);
}

struct NamedHost {
  std::string name;  // empty if it needs no look-up
  std::string port;
};

NamedHost host_in(const std::string& url) {
  const std::unique_ptr<CURLU, decltype(&curl_url_cleanup)> parsed(curl_url(), curl_url_cleanup);
  if (curl_url_set(parsed.get(), CURLUPART_URL, url.c_str(), 0) != CURLUE_OK) return {};
  auto part = [&](CURLUPart which) {
    char* text = nullptr;
    curl_url_get(parsed.get(), which, &text, CURLU_DEFAULT_PORT);
    const std::unique_ptr<char, decltype(&curl_free)> owner(text, curl_free);
    return std::string(text != nullptr ? text : "");
  };
  const std::string host = part(CURLUPART_HOST);
  in_addr unused{};
  if (host.starts_with('[') || inet_pton(AF_INET, host.c_str(), &unused) == 1) return {};
  return {host, part(CURLUPART_PORT)};
}

}  // namespace

struct HttpClient::Transfer {
  ~Transfer() {
    curl_easy_cleanup(easy);
    curl_slist_free_all(headers);
    curl_slist_free_all(addresses);
  }

  void conclude(CURLcode result) {
    if (result == CURLE_OK) {
      curl_easy_getinfo(easy, CURLINFO_RESPONSE_CODE, &response.status);
    } else if (result == CURLE_ABORTED_BY_CALLBACK) {
      response.error = "the connection was lost";
    } else {
      response.error = detail[0] != '\0' ? detail : curl_easy_strerror(result);
    }
    done(response);
  }

  CURL* easy = curl_easy_init();
  curl_slist* headers = curl_slist_append(nullptr, "Expect:");
  curl_slist* addresses = nullptr;
  NamedHost host;
  Time connects_by;
  Time ends_by;
  bool already_sent = false;
  char detail[CURL_ERROR_SIZE] = "";
  Response response;
  Callback done;
};

HttpClient::HttpClient(Duration connect_timeout, std::shared_ptr<NameBook> names)
    : connect_timeout_(connect_timeout), names_(std::move(names)) {
  static const CURLcode initialised = curl_global_init(CURL_GLOBAL_DEFAULT);
  multi_ = curl_multi_init();
  ABREAST_CHECK(initialised == CURLE_OK && multi_ != nullptr);
  curl_multi_setopt(multi_, CURLMOPT_MAXCONNECTS, kMaxIdleConnections);
}

HttpClient::~HttpClient() {
  for (const auto& [easy, transfer] : transfers_) curl_multi_remove_handle(multi_, easy);
  transfers_.clear();
  curl_multi_cleanup(multi_);
}

void HttpClient::set_credentials(CURL* easy) {
  auto give = [&](CURLoption option, std::string& pem) {
    curl_blob blob{pem.data(), pem.size(), CURL_BLOB_COPY};
    curl_easy_setopt(easy, option, &blob);
  };
  if (!tls_.authority.empty()) {
    give(CURLOPT_CAINFO_BLOB, tls_.authority);
    curl_easy_setopt(easy, CURLOPT_CAINFO, nullptr);
    curl_easy_setopt(easy, CURLOPT_CAPATH, nullptr);
  }
  if (!tls_.certificate.empty()) {
    give(CURLOPT_SSLCERT_BLOB, tls_.certificate);
    give(CURLOPT_SSLKEY_BLOB, tls_.key);
    curl_easy_setopt(easy, CURLOPT_KEYPASSWD, "");  // or any encrypted block of PEM crashes it
  }
}

void HttpClient::start(const Post& post, Callback done) {
  auto transfer = std::make_unique<Transfer>();
  transfer->done = std::move(done);
  for (const std::string& header : post.headers) {
    transfer->headers = curl_slist_append(transfer->headers, header.c_str());
  }
  CURL* easy = transfer->easy;
  set_transport(easy);
  set_credentials(easy);
  curl_easy_setopt(easy, CURLOPT_URL, post.url.c_str());
  curl_easy_setopt(easy, CURLOPT_HTTPHEADER, transfer->headers);
  curl_easy_setopt(easy, CURLOPT_COPYPOSTFIELDS, post.body.c_str());
  curl_easy_setopt(easy, CURLOPT_ERRORBUFFER, transfer->detail);
  curl_easy_setopt(easy, CURLOPT_WRITEFUNCTION, keep_body);
  curl_easy_setopt(easy, CURLOPT_WRITEDATA, &transfer->response.body);
  curl_easy_setopt(easy, CURLOPT_PREREQDATA, &transfer->already_sent);
  ABREAST_CHECK(curl_easy_setopt(easy, CURLOPT_PREREQFUNCTION, allow_only_once) == CURLE_OK);
  transfer->host = host_in(post.url);
  transfer->connects_by = Clock::now() + std::min(connect_timeout_, post.timeout);
  transfer->ends_by = Clock::now() + post.timeout;
  if (transfer->host.name.empty()) return begin(std::move(transfer), "");
  waiting_.push_back(std::move(transfer));
}

void HttpClient::await_names(const std::vector<std::string>& urls) {
  std::vector<std::string> hosts;
  for (const std::string& url : urls) {
    if (NamedHost host = host_in(url); !host.name.empty()) hosts.push_back(std::move(host.name));
  }
  for (const std::string& host : hosts) names_->find(host);
  const Time deadline = Clock::now() + kLongestLookUp;
  for (const std::string& host : hosts) names_->await(host, deadline);
}

bool HttpClient::advance_waiting() {
  bool any_ended = false;
  for (std::unique_ptr<Transfer>& transfer : std::exchange(waiting_, {})) {
    const NameBook::Entry entry = names_->find(transfer->host.name);
    const bool has_time = Clock::now() < transfer->connects_by;
    if (has_time && !entry.addresses.empty()) {
      begin(std::move(transfer), entry.addresses);
    } else if (has_time && entry.is_looking) {
      waiting_.push_back(std::move(transfer));
    } else {
      any_ended = true;
      transfer->done({.error = transfer->host.name + (entry.is_looking ? " is still being looked up"
                                                                       : " has no address")});
    }
  }
  return any_ended;
}

void HttpClient::begin(std::unique_ptr<Transfer> transfer, const std::string& addresses) {
  CURL* easy = transfer->easy;
  if (!addresses.empty()) {
    const std::string entry = transfer->host.name + ':' + transfer->host.port + ':' + addresses;
    transfer->addresses = curl_slist_append(nullptr, entry.c_str());
    curl_easy_setopt(easy, CURLOPT_RESOLVE, transfer->addresses);
  }
  auto left_until = [](Time end) { return std::max(whole_milliseconds(end - Clock::now()), 1L); };
  curl_easy_setopt(easy, CURLOPT_TIMEOUT_MS, left_until(transfer->ends_by));
  curl_easy_setopt(easy, CURLOPT_CONNECTTIMEOUT_MS, left_until(transfer->connects_by));
  ABREAST_CHECK(curl_multi_add_handle(multi_, easy) == CURLM_OK);
  transfers_.emplace(easy, std::move(transfer));
}

void HttpClient::advance() {
  int unused = 0;
  bool any_ended = advance_waiting();
  curl_multi_perform(multi_, &unused);
  while (const CURLMsg* message = curl_multi_info_read(multi_, &unused)) {
    CURLcode result = message->data.result;
    auto ended = transfers_.extract(message->easy_handle);
    curl_multi_remove_handle(multi_, ended.key());
    ended.mapped()->conclude(result);
    any_ended = true;
  }
  if (any_ended) return;
  curl_multi_poll(multi_, nullptr, 0, waiting_.empty() ? kLongestSleepMs : kLookForAddressEveryMs,
                  nullptr);
}

void HttpClient::interrupt() { curl_multi_wakeup(multi_); }

}  // namespace abreast::io
