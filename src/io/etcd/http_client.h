// Concurrent POSTs to the arbiter's members over kept-alive connections, with libcurl.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/time.h"
#include "io/etcd/etcd_access.h"
#include "io/etcd/name_book.h"

namespace abreast::io {

// Uses no proxy, follows no redirect and sends nothing twice. For one thread, except
// interrupt().
class HttpClient {
 public:
  struct Post {
    std::string url;
    std::vector<std::string> headers;
    std::string body;
    Duration timeout{};
  };

  struct Response {
    long status = 0;  // 0 if there was no whole answer, and then `error` says why
    std::string body;
    std::string error;
  };
  using Callback = std::function<void(const Response&)>;

  explicit HttpClient(Duration connect_timeout,
                      std::shared_ptr<NameBook> names = NameBook::of_process());
  ~HttpClient();

  // For the transfers that start from now on.
  void set_tls(EtcdAccess::Tls tls) { tls_ = std::move(tls); }

  // For a caller that may block: waits for the first look-ups of their hosts, which takes as long
  // as libc needs to pass over a name server that is down.
  void await_names(const std::vector<std::string>& urls);

  void start(const Post& post, Callback done);

  // Moves all transfers on, and calls back for those that end, which may start others. If none
  // ends, sleeps until there is more to do or interrupt() is called.
  void advance();
  void interrupt();

 private:
  struct Transfer;

  void set_credentials(void* easy);
  // Begins or ends those whose hosts have been looked up. Says whether any has ended.
  bool advance_waiting();
  void begin(std::unique_ptr<Transfer> transfer, const std::string& addresses);

  EtcdAccess::Tls tls_;
  const Duration connect_timeout_;
  const std::shared_ptr<NameBook> names_;
  void* multi_ = nullptr;
  std::list<std::unique_ptr<Transfer>> waiting_;  // for an address
  std::map<void*, std::unique_ptr<Transfer>> transfers_;
};

}  // namespace abreast::io
