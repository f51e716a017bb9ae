#include "io/etcd/http_client.h"

#include <curl/curl.h>
#include <sys/socket.h>

#include <utility>

#include "base/check.h"

namespace abreast::io {
namespace {

constexpr size_t kMaxResponseBytes = 16 << 20;  // a fleet's listing takes 2 KiB a pair
constexpr long kMaxIdleConnections = 16;
constexpr int kLongestSleepMs = 60'000;  // libcurl shortens it to its next deadline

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
  // Otherwise a timeout waits for a name server that doesn't answer.
  curl_easy_setopt(easy, CURLOPT_QUICK_EXIT, 1L);
}

}  // namespace

struct HttpClient::Transfer {
  ~Transfer() {
    curl_easy_cleanup(easy);
    curl_slist_free_all(headers);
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
  bool already_sent = false;
  char detail[CURL_ERROR_SIZE] = "";
  Response response;
  Callback done;
};

HttpClient::HttpClient(Duration connect_timeout) : connect_timeout_(connect_timeout) {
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
  if (post.wants_compression) curl_easy_setopt(easy, CURLOPT_ACCEPT_ENCODING, "gzip");
  curl_easy_setopt(easy, CURLOPT_TIMEOUT_MS, whole_milliseconds(post.timeout));
  curl_easy_setopt(easy, CURLOPT_CONNECTTIMEOUT_MS, whole_milliseconds(connect_timeout_));
  curl_easy_setopt(easy, CURLOPT_ERRORBUFFER, transfer->detail);
  curl_easy_setopt(easy, CURLOPT_WRITEFUNCTION, keep_body);
  curl_easy_setopt(easy, CURLOPT_WRITEDATA, &transfer->response.body);
  if (!post.may_repeat) {
    curl_easy_setopt(easy, CURLOPT_PREREQDATA, &transfer->already_sent);
    ABREAST_CHECK(curl_easy_setopt(easy, CURLOPT_PREREQFUNCTION, allow_only_once) == CURLE_OK);
  }
  ABREAST_CHECK(curl_multi_add_handle(multi_, easy) == CURLM_OK);
  transfers_.emplace(easy, std::move(transfer));
}

void HttpClient::advance() {
  int unused = 0;
  curl_multi_perform(multi_, &unused);
  bool any_ended = false;
  while (const CURLMsg* message = curl_multi_info_read(multi_, &unused)) {
    CURLcode result = message->data.result;
    auto ended = transfers_.extract(message->easy_handle);
    curl_multi_remove_handle(multi_, ended.key());
    ended.mapped()->conclude(result);
    any_ended = true;
  }
  if (!any_ended) curl_multi_poll(multi_, nullptr, 0, kLongestSleepMs, nullptr);
}

void HttpClient::interrupt() { curl_multi_wakeup(multi_); }

}  // namespace abreast::io
