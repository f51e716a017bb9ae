// Concurrent POSTs to the arbiter's members over kept-alive connections, with libcurl.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/time.h"
#include "io/etcd/etcd_access.h"

namespace abreast::io {

// Uses no proxy, follows no redirect and sends nothing twice unasked. For one thread, except
// interrupt().
class HttpClient {
 public:
  struct Post {
    std::string url;
    std::vector<std::string> headers;
    std::string body;
    Duration timeout{};
    bool wants_compression = false;  // of the answer
    bool may_repeat = false;         // if a kept-alive connection turns out to be dead
  };

  struct Response {
    long status = 0;  // 0 if there was no whole answer, and then `error` says why
    std::string body;
    std::string error;
  };
  using Callback = std::function<void(const Response&)>;

  explicit HttpClient(Duration connect_timeout);
  ~HttpClient();

  // For the transfers that start from now on.
  void set_tls(EtcdAccess::Tls tls) { tls_ = std::move(tls); }

  void start(const Post& post, Callback done);

  // Moves all transfers on, and calls back for those that end, which may start others. If none
  // ends, sleeps until there is more to do or interrupt() is called.
  void advance();
  void interrupt();

 private:
  struct Transfer;

  void set_credentials(void* easy);

  EtcdAccess::Tls tls_;
  const Duration connect_timeout_;
  void* multi_ = nullptr;
  std::map<void*, std::unique_ptr<Transfer>> transfers_;
};

}  // namespace abreast::io
