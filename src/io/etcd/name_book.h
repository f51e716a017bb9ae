// The addresses of hosts' names, looked up on threads of their own.
//
// A look-up takes seconds while one name server is down, which no request to etcd can wait for. So
// it outlives the request that began it, and its answer stands until a later one has come.
#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "base/time.h"

namespace abreast::io {

// For any thread.
class NameBook : public std::enable_shared_from_this<NameBook> {
 public:
  struct Entry {
    std::string addresses;  // with commas between, and IPv6 in brackets. Empty if none is known
    bool is_looking = false;
    Time found_at = Time::min();  // when the last look-up ended
  };
  // Blocks, and gives Entry::addresses.
  using LookUp = std::function<std::string(const std::string& host)>;

  explicit NameBook(LookUp look_up) : look_up_(std::move(look_up)) {}
  // By the C library. A command's several clients share it, so that only the first waits.
  static std::shared_ptr<NameBook> of_process();

  // Begins a look-up if one is due.
  Entry find(const std::string& host);
  // Until the first look-up of that host has ended.
  void await(const std::string& host, Time deadline);

 private:
  const LookUp look_up_;
  std::mutex mutex_;
  std::condition_variable has_found_;
  std::map<std::string, Entry> entries_;
};

}  // namespace abreast::io
