#include "io/etcd/name_book.h"

#include <netdb.h>

#include <array>
#include <thread>

namespace abreast::io {
namespace {

constexpr Duration kLookAgainAfter = 10s;
constexpr Duration kLookAgainAfterFailure = 200ms;

std::string ask_libc(const std::string& host) {
  const addrinfo wanted{.ai_socktype = SOCK_STREAM};
  addrinfo* first = nullptr;
  if (getaddrinfo(host.c_str(), nullptr, &wanted, &first) != 0) return "";
  std::string addresses;
  for (const addrinfo* each = first; each != nullptr; each = each->ai_next) {
    std::array<char, NI_MAXHOST> text{};
    if (getnameinfo(each->ai_addr, each->ai_addrlen, text.data(), text.size(), nullptr, 0,
                    NI_NUMERICHOST) != 0) {
      continue;
    }
    if (!addresses.empty()) addresses += ',';
    addresses += each->ai_family == AF_INET6 ? "[" + std::string(text.data()) + "]" : text.data();
  }
  freeaddrinfo(first);
  return addresses;
}

}  // namespace

std::shared_ptr<NameBook> NameBook::of_process() {
  static const auto book = std::make_shared<NameBook>(ask_libc);
  return book;
}

NameBook::Entry NameBook::find(const std::string& host) {
  const std::lock_guard lock(mutex_);
  Entry& entry = entries_[host];
  const Duration lasts = entry.addresses.empty() ? kLookAgainAfterFailure : kLookAgainAfter;
  if (entry.is_looking || Clock::now() < entry.found_at + lasts) return entry;
  entry.is_looking = true;
  std::thread([self = shared_from_this(), host, &entry] {
    pthread_setname_np(pthread_self(), "abreast-names");
    std::string addresses = self->look_up_(host);
    const std::lock_guard held(self->mutex_);
    if (!addresses.empty()) entry.addresses = std::move(addresses);
    entry.is_looking = false;
    entry.found_at = Clock::now();
    self->has_found_.notify_all();
  }).detach();
  return entry;
}

void NameBook::await(const std::string& host, Time deadline) {
  find(host);
  std::unique_lock lock(mutex_);
  has_found_.wait_until(lock, deadline, [&] { return entries_[host].found_at != Time::min(); });
}

}  // namespace abreast::io
